package dev.tenure.server.http;

import dev.tenure.RefusalCode;
import dev.tenure.core.client.Completion;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.value.ExceptionCodec;
import dev.tenure.core.value.StackTraces;
import dev.tenure.core.value.TreeDecoder;
import dev.tenure.core.value.TreeWriter;
import dev.tenure.core.value.ValueType;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the outcome of one request's event into an HTTP response.
 *
 * <p>A value is replaced by a {@code decoding_error} if it exceeds a limit, no longer fits the
 * deployed classes, or belongs to a Java client's request. That also happens if the node cannot
 * confirm the deployed version in time, and a repetition then gets the value. In a result, a
 * context has the name of its topmost context class.
 */
final class JsonOutcomes {
  static final String NO_ROOM_REASON =
      "overloaded: this node has too many large results that clients have yet to read";

  /** A request id as HTTP shows it. The result id lets a later look-up decode the result. */
  record LookUpKey(RequestId requestId, int resultId) {
    /** Also accepts the id of a Java client's request, which names no method. */
    static LookUpKey parse(String text) {
      String[] parts = text.split("-", 2);
      return new LookUpKey(
          RequestId.parse(parts[0]), parts.length == 2 ? HexFormat.fromHexDigits(parts[1]) : 0);
    }

    @Override
    public String toString() {
      return requestId + "-" + HexFormat.of().toHexDigits(resultId);
    }
  }

  private final RouteRequest request;
  private final boolean quotesLongs;

  /** Off unless requested, since services often pass a response on to their own users. */
  private final boolean showsStackTrace;

  private volatile boolean isValueDropped;

  /** What remains of a rejection whose value was dropped. Its message has a bounded length. */
  private volatile ExceptionCodec.@Nullable Summary droppedException;

  /** Throws {@link IllegalArgumentException} if {@code request} asks for an unknown format. */
  JsonOutcomes(RouteRequest request) {
    this.showsStackTrace = request.isQueryFlagSet("stack_trace");
    this.request = request;
    this.quotesLongs = shouldQuoteLongs(request);
  }

  static boolean shouldQuoteLongs(RouteRequest request) {
    String longs = request.findQueryParameter("longs");
    if (longs != null && !longs.equals("string") && !longs.equals("number")) {
      throw new IllegalArgumentException("expected longs=string or longs=number, got " + longs);
    }
    return "string".equals(longs);
  }

  static boolean isForbidden(Completion completion) {
    return completion.status() == Completion.Status.REFUSED
        && completion.getRefusal().getCode() == RefusalCode.FORBIDDEN;
  }

  /** Returns whether {@code completion} has a result or an exception. */
  static boolean hasValue(Completion completion) {
    return completion.status() == Completion.Status.COMMITTED
        || completion.status() == Completion.Status.REJECTED;
  }

  /**
   * Returns {@code completion}, or a small substitute if the node has no room for its value. An
   * event that stored nothing can still be refused. Any other keeps its outcome, and loses its
   * result or its exception's fields.
   */
  Completion admitCompletion(Completion completion) {
    if (!hasValue(completion) || request.tryReserveResultBytes(completion.body().length)) {
      return completion;
    } else if (!completion.isStored()) {
      return Completion.createRefusal(
          completion.id(), RefusalCause.MEMORY.createRefusal(NO_ROOM_REASON));
    }
    droppedException = findException(completion);
    isValueDropped = true;
    return new Completion(
        completion.status(), completion.id(), completion.shardCount(), new byte[0], true);
  }

  RouteResponse createResponse(Schema schema, int resultId, Completion completion) {
    if (completion.status() == Completion.Status.REFUSED) {
      return createRefusedResponse(resultId, completion);
    } else if (!hasValue(completion)) {
      return createSummary(
          resultId, completion, output -> writeMember(output, "reason", completion.getReason()));
    } else if (isValueDropped) {
      return createUndecodedResponse(resultId, completion, NO_ROOM_REASON);
    }
    try {
      return encodeResponse(
          resultId, completion, output -> writeValue(schema, resultId, completion, output));
    } catch (MalformedDataException | IllegalArgumentException | IOException e) {
      return createUndecodedResponse(resultId, completion, e.getMessage());
    }
  }

  /**
   * Returns the outcome of {@code completion}, with {@code reason} in place of its result or its
   * exception's fields. An exception's type and message need no schema.
   */
  RouteResponse createUndecodedResponse(
      int resultId, Completion completion, @Nullable String reason) {
    ExceptionCodec.Summary exception = findException(completion);
    return createSummary(
        resultId,
        completion,
        output -> {
          if (exception != null) {
            beginException(exception, output);
            output.endMap();
          }
          writeMember(output, "decoding_error", reason);
        });
  }

  /** Returns null unless {@code completion} is a rejection. */
  private ExceptionCodec.@Nullable Summary findException(Completion completion) {
    if (completion.status() != Completion.Status.REJECTED) {
      return null;
    }
    return completion.body().length == 0
        ? droppedException
        : ExceptionCodec.readSummary(completion.body());
  }

  private RouteResponse createRefusedResponse(int resultId, Completion completion) {
    Refusal refusal = completion.getRefusal();
    RouteResponse response =
        createSummary(
            resultId,
            completion,
            output -> {
              writeMember(output, "reason", refusal.reason());
              writeMember(output, "code", refusal.getCode().name().toLowerCase(Locale.ROOT));
            });
    // The header has whole seconds.
    return refusal.getCode().isRetryable()
        ? response.withHeaders(
            Map.of("Retry-After", Integer.toString(Math.ceilDiv(refusal.retryAfterMs(), 1_000))))
        : response;
  }

  private RouteResponse createSummary(
      int resultId, Completion completion, Consumer<TreeWriter> details) {
    try {
      return encodeResponse(resultId, completion, details);
    } catch (IOException e) {
      throw new IllegalStateException("cannot encode the outcome of " + completion.id(), e);
    }
  }

  private RouteResponse encodeResponse(
      int resultId, Completion completion, Consumer<TreeWriter> details) throws IOException {
    RequestId id = completion.findLookUpId();
    Consumer<TreeWriter> content =
        output -> {
          output.beginMap();
          writeMember(output, "outcome", completion.status().name().toLowerCase(Locale.ROOT));
          details.accept(output);
          if (id != null) {
            writeMember(output, "request_id", new LookUpKey(id, resultId).toString());
          }
          output.endMap();
        };
    RouteResponse.Producer producer =
        output -> JsonTreeWriter.writeLine(output, quotesLongs, content);
    return new RouteResponse(
        isForbidden(completion) ? HttpStatus.FORBIDDEN : getHttpStatus(completion.status()),
        RouteResponse.JSON_CONTENT_TYPE,
        JsonBuffer.createBody(request, producer),
        Map.of());
  }

  private static HttpStatus getHttpStatus(Completion.Status status) {
    return switch (status) {
      case COMMITTED -> HttpStatus.OK;
      case REJECTED -> HttpStatus.CONFLICT;
      case REFUSED -> HttpStatus.SERVICE_UNAVAILABLE;
      case UNKNOWN -> HttpStatus.GATEWAY_TIMEOUT;
      case EXPIRED -> HttpStatus.GONE;
      case KEY_MISMATCH -> HttpStatus.UNPROCESSABLE_CONTENT;
    };
  }

  private void writeValue(Schema schema, int resultId, Completion completion, TreeWriter output) {
    if (completion.status() == Completion.Status.REJECTED) {
      writeException(schema, completion.body(), output);
      return;
    }
    ValueType resultType = schema.findResultType(resultId);
    if (resultType == null) {
      throw new MalformedDataException(
          "the request id names no method of the application, or one whose result type has changed");
    } else if (completion.body().length == 0) {
      throw new MalformedDataException(
          "the event committed, but its result did not arrive before the deadline, or its type has changed; repeat the request with its idempotency key, or look up request_id");
    }
    output.writeName("result");
    TreeDecoder.decodeResult(
        schema.getCodecs(), JacksonAnnotations::getMembers, resultType, completion.body(), output);
  }

  private void writeException(Schema schema, byte[] bytes, TreeWriter output) {
    beginException(ExceptionCodec.readSummary(bytes), output);
    if (showsStackTrace) {
      writeMember(output, "stack_trace", StackTraces.formatEncodedChain(bytes));
    }
    output.writeName("fields");
    TreeDecoder.decodeExceptionFields(
        schema.getCodecs(), JacksonAnnotations::getMembers, bytes, output);
    output.endMap();
  }

  /** Writes the members of {@code exception} that need no schema, and leaves its map open. */
  private static void beginException(ExceptionCodec.Summary exception, TreeWriter output) {
    output.writeName("exception");
    output.beginMap();
    writeMember(output, "type", exception.classNames().getFirst());
    writeMember(output, "message", exception.message());
  }

  static void writeMember(TreeWriter output, String name, @Nullable String text) {
    output.writeName(name);
    output.writeScalar(text);
  }
}
