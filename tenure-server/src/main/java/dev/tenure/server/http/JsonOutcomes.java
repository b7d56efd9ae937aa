package dev.tenure.server.http;

import dev.tenure.core.client.Completion;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.value.ExceptionCodec;
import dev.tenure.core.value.TreeDecoder;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns the outcome of an event into an HTTP response. */
final class JsonOutcomes {
  /** A request id as HTTP shows it. The method's id lets a later look-up decode the result. */
  record LookUpKey(RequestId requestId, int methodId) {
    /** Also accepts the id of a Java client's request, which names no method. */
    static LookUpKey parse(String text) {
      String[] parts = text.split("-", 2);
      return new LookUpKey(
          RequestId.parse(parts[0]), parts.length == 2 ? HexFormat.fromHexDigits(parts[1]) : 0);
    }

    @Override
    public String toString() {
      return requestId + "-" + HexFormat.of().toHexDigits(methodId);
    }
  }

  private JsonOutcomes() {}

  static RouteResponse createResponse(Schema schema, int methodId, Completion completion) {
    Map<String, @Nullable Object> body = new LinkedHashMap<>();
    body.put("outcome", completion.status().name().toLowerCase(Locale.ROOT));
    try {
      switch (completion.status()) {
        case COMMITTED -> body.put("result", decodeResult(schema, methodId, completion.body()));
        case REJECTED -> body.put("exception", decodeException(schema, completion.body()));
        case REFUSED, UNKNOWN -> body.put("reason", completion.getReason());
      }
    } catch (MalformedDataException e) {
      // The outcome stands, although its idempotency key was first used with another method, or
      // the application has changed since.
      body.put("decoding_error", e.getMessage());
    }
    if (completion.id() != null) {
      body.put("request_id", new LookUpKey(completion.id(), methodId).toString());
    }
    return RouteResponse.ofJson(getHttpStatus(completion.status()), body);
  }

  private static HttpStatus getHttpStatus(Completion.Status status) {
    return switch (status) {
      case COMMITTED -> HttpStatus.OK;
      case REJECTED -> HttpStatus.CONFLICT;
      case REFUSED -> HttpStatus.SERVICE_UNAVAILABLE;
      case UNKNOWN -> HttpStatus.GATEWAY_TIMEOUT;
    };
  }

  private static @Nullable Object decodeResult(Schema schema, int methodId, byte[] bytes) {
    MethodModel method = schema.findMethod(methodId);
    if (method == null) {
      throw new MalformedDataException("the request id names no method of the application");
    }
    return TreeDecoder.decodeResult(schema.getCodecs(), method.getResultType(), bytes);
  }

  private static Map<String, @Nullable Object> decodeException(Schema schema, byte[] bytes) {
    ExceptionCodec.Summary summary = ExceptionCodec.readSummary(bytes);
    Map<String, @Nullable Object> exception = new LinkedHashMap<>();
    exception.put("type", summary.classNames().getFirst());
    exception.put("message", summary.message());
    exception.put("fields", TreeDecoder.decodeExceptionFields(schema.getCodecs(), bytes));
    return exception;
  }
}
