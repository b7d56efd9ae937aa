package dev.tenure.server.http;

import dev.tenure.client.Connection;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Caller;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.server.http.JsonOutcomes.LookUpKey;
import dev.tenure.server.http.SchemaCache.PinnedSchema;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The routes that run events and look up outcomes. The node acts as an ordinary client of its own
 * cluster, so any node serves any context, with a client's retries and a client's permissions.
 *
 * <p>No answer depends on an application that the cluster has replaced. An event carries a {@link
 * VersionPin}, and is converted again if a shard refuses that. Any other answer that needs the
 * application first confirms it with a shard.
 */
public final class EventRoutes {
  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 256;

  /** Leaves a second of the 6 s in which a request can start to run. */
  private static final long REFRESH_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  /** Connects to the cluster, blocking until that succeeds or fails. */
  @FunctionalInterface
  public interface ConnectionOpener {
    Connection openConnection(Caller caller) throws IOException;
  }

  /**
   * An encoded request, and the method by which to decode its result.
   *
   * @param conversionError if not null, the request does not fit the application, and {@code
   *     submission} only asks for the outcome of its key
   */
  private record Call(
      Submission submission, int resultId, @Nullable RuntimeException conversionError) {}

  private final SchemaCache schemas;
  private final CallerConnections connection;
  private final SchemaConfirmer confirmer;

  private EventRoutes(SchemaCache schemas, CallerConnections connection) {
    this.schemas = schemas;
    this.connection = connection;
    this.confirmer = new SchemaConfirmer(schemas, connection);
  }

  /** Adds the routes. {@code opener} is called by a request that finds no open connection. */
  public static void addRoutes(
      HttpEndpoint endpoint, SchemaCache schemas, ConnectionOpener opener) {
    EventRoutes routes = new EventRoutes(schemas, new CallerConnections(opener));
    endpoint.addRoute("GET", "/v1/openapi.json", Access.CLIENT, routes::describeApplication);
    endpoint.addRoute("GET", "/v1/contexts", Access.CLIENT, routes::listClasses);
    endpoint.addRoute("GET", "/v1/contexts/{class}", Access.CLIENT, routes::listContexts);
    endpoint.addRoute("POST", "/v1/contexts/{class}", Access.CLIENT, routes::createContext);
    endpoint.addRoute(
        "POST", "/v1/contexts/{class}/{id}/{method}", Access.CLIENT, routes::callMethod);
    endpoint.addRoute(
        "GET", "/v1/contexts/{class}/{id}/{method}/watch", Access.CLIENT, routes::watchMethod);
    endpoint.addRoute("GET", "/v1/outcomes/{request_id}", Access.CLIENT, routes::lookUpOutcome);
    new TopicRoutes(routes.connection, routes.confirmer).addRoutes(endpoint);
  }

  private RouteResponse describeApplication(RouteRequest request) {
    return RouteResponse.ofJson(
        HttpStatus.OK,
        OpenApiDocument.describeApplication(confirmer.confirmSchema(request).schema()));
  }

  private RouteResponse listClasses(RouteRequest request) {
    return RouteResponse.ofJson(
        HttpStatus.OK,
        new JsonInvocations(confirmer.confirmSchema(request).schema()).describeClasses());
  }

  private RouteResponse listContexts(RouteRequest request) {
    JsonListing listing = new JsonListing(request);
    Class<?> type =
        new JsonInvocations(confirmer.confirmSchema(request).schema())
            .findClass(request.getPathParameter("class"))
            .getType();
    return listing.readPage(
        type,
        submission -> submitEvent(request, submission, UnaryOperator.identity()),
        connection.awaitConnection(request).getShardLayout());
  }

  private RouteResponse createContext(RouteRequest request) {
    return runEvent(
        request,
        (invocations, arguments) ->
            invocations.createCreation(request.getPathParameter("class"), arguments));
  }

  private RouteResponse callMethod(RouteRequest request) {
    return runEvent(
        request, (invocations, arguments) -> convertCall(request, invocations, arguments));
  }

  private RouteResponse watchMethod(RouteRequest request) throws IOException {
    request.checkQueryParameters(List.of("arguments", "id", "longs", "stack_trace"));
    request.reserveStream();
    JsonOutcomes outcomes = new JsonOutcomes(request);
    PinnedSchema pinned = confirmer.confirmSchema(request);
    Invocation call =
        JsonArguments.convertBody(
            Objects.toString(request.findQueryParameter("arguments"), "")
                .getBytes(StandardCharsets.UTF_8),
            arguments -> convertCall(request, new JsonInvocations(pinned.schema()), arguments));
    Function<Completion, RouteResponse> encoder =
        outcome -> outcomes.createResponse(pinned.schema(), call.computeResultId(), outcome);
    byte[] payload = pinned.pin().pinPayload(call.encodeWatched());
    return new WatchStream(
            request,
            connection,
            new Submission(call.findRoutingContext(), payload, false, null),
            encoder)
        .createResponse();
  }

  private static Invocation convertCall(
      RouteRequest request, JsonInvocations invocations, JsonArguments arguments) {
    return invocations.createCall(
        request.getPathParameter("class"),
        request.getContextId(),
        request.getPathParameter("method"),
        arguments);
  }

  private RouteResponse runEvent(
      RouteRequest request, BiFunction<JsonInvocations, JsonArguments, Invocation> converter) {
    JsonOutcomes outcomes = new JsonOutcomes(request);
    String idempotencyKey = findIdempotencyKey(request);
    PinnedSchema schema = schemas.getSchema();
    // Set once a copy may have committed before a deployment. No answer may then say otherwise.
    LookUpKey unknownKey = null;
    try {
      while (true) {
        Call call;
        try {
          call = convertRequest(request, schema, converter, idempotencyKey);
        } catch (IllegalArgumentException | HttpException e) {
          if (idempotencyKey == null) {
            PinnedSchema current = confirmer.confirmSchema(request);
            if (current.pin().equals(schema.pin())) {
              throw e;
            }
            schema = current;
            continue;
          }
          // An earlier version of the application may have run this request.
          byte[] query = schema.pin().pinPayload(new byte[0], request.computeSourceHash());
          call =
              new Call(
                  new Submission(SystemContexts.APPLICATION, query, false, idempotencyKey),
                  /* resultId= */ 0,
                  e);
        }
        request.reserveRequestBytes(call.submission().payload().length);
        Completion completion = submitEvent(request, call.submission(), outcomes::admitCompletion);
        RequestId id = completion.id();
        if (id == null && unknownKey != null) {
          // A delayed copy could commit after a rollback, unless a look-up stores its refusal.
          return resolveOvertakenCall(request, unknownKey, outcomes);
        } else if (id == null
            && call.conversionError() != null
            && completion.status() == Completion.Status.REFUSED) {
          throw call.conversionError();
        }
        VersionPin current = findCurrentPin(completion);
        if (current == null) {
          return outcomes.createResponse(schema.schema(), call.resultId(), completion);
        }
        LookUpKey key = new LookUpKey(Objects.requireNonNull(id), call.resultId());
        if (completion.status() == Completion.Status.UNKNOWN && call.conversionError() == null) {
          unknownKey = key;
        }
        try {
          schema = refreshSchema(request, current, id.shard());
          requireTimeToResend(request);
        } catch (HttpException e) {
          if (idempotencyKey != null) {
            return resolveOvertakenCall(request, unknownKey == null ? key : unknownKey, outcomes);
          }
          String reason = "a deployment overtook the request, and " + e.getMessage();
          return outcomes.createResponse(
              schema.schema(),
              call.resultId(),
              Completion.createRefusal(id, RefusalCause.ABORTED.createRefusal(reason)));
        }
      }
    } catch (IllegalArgumentException | HttpException e) {
      if (unknownKey == null) {
        throw e;
      }
      return resolveOvertakenCall(request, unknownKey, outcomes);
    }
  }

  /**
   * Ends a keyed call that a deployment overtook, and that cannot be sent again. The look-up finds
   * the outcome of {@code key}, or stores its refusal.
   */
  private RouteResponse resolveOvertakenCall(
      RouteRequest request, LookUpKey key, JsonOutcomes outcomes) {
    try {
      return runLookUp(request, key, outcomes);
    } catch (HttpException e) {
      return outcomes.createResponse(
          schemas.getSchema().schema(),
          key.resultId(),
          Completion.createUnknown(key.requestId(), String.valueOf(e.getMessage())));
    }
  }

  private static Call convertRequest(
      RouteRequest request,
      PinnedSchema schema,
      BiFunction<JsonInvocations, JsonArguments, Invocation> converter,
      @Nullable String idempotencyKey) {
    Invocation invocation =
        JsonArguments.convertBody(
            request.getBody(),
            arguments -> converter.apply(new JsonInvocations(schema.schema()), arguments));
    byte[] payload =
        schema
            .pin()
            .pinPayload(
                invocation.encode(), idempotencyKey == null ? 0 : request.computeSourceHash());
    return new Call(
        new Submission(invocation.findRoutingContext(), payload, false, idempotencyKey),
        invocation.computeResultId(),
        null);
  }

  private RouteResponse lookUpOutcome(RouteRequest request) {
    JsonOutcomes outcomes = new JsonOutcomes(request);
    return runLookUp(request, LookUpKey.parse(request.getPathParameter("request_id")), outcomes);
  }

  private RouteResponse runLookUp(RouteRequest request, LookUpKey key, JsonOutcomes outcomes) {
    Completion completion = submitLookUp(request, key.requestId(), outcomes);
    PinnedSchema schema = schemas.getSchema();
    if (JsonOutcomes.hasValue(completion)) {
      try {
        // Confirmed afterwards, so that the application is at least as new as the outcome.
        schema = confirmer.confirmSchema(request);
      } catch (HttpException e) {
        return outcomes.createUndecodedResponse(key.resultId(), completion, e.getMessage());
      }
    }
    return outcomes.createResponse(schema.schema(), key.resultId(), completion);
  }

  /** {@code filter} runs on the connection's thread, as soon as the outcome has arrived. */
  private Completion submitEvent(
      RouteRequest request, Submission submission, UnaryOperator<Completion> filter) {
    long startNs = request.getReceivedNs();
    CompletableFuture<Completion> future = new CompletableFuture<>();
    CompletableFuture<Completion> filtered = future.thenApply(filter);
    connection.runWhenOpen(request, open -> open.submit(submission, startNs, future::complete));
    return filtered.join();
  }

  private Completion submitLookUp(RouteRequest request, RequestId id, JsonOutcomes outcomes) {
    long startNs = request.getReceivedNs();
    CompletableFuture<Completion> future = new CompletableFuture<>();
    CompletableFuture<Completion> admitted = future.thenApply(outcomes::admitCompletion);
    connection.runWhenOpen(request, open -> open.lookUpOutcome(id, startNs, future::complete));
    return admitted.join();
  }

  /** Returns null unless {@code completion} was ended by the refusal of a stale pin. */
  static @Nullable VersionPin findCurrentPin(Completion completion) {
    return JsonOutcomes.hasValue(completion)
        ? null
        : VersionPin.findInRefusal(completion.getRefusal());
  }

  private PinnedSchema refreshSchema(RouteRequest request, VersionPin current, int shard) {
    return schemas.refreshSchema(current, shard, request.getReceivedNs() + REFRESH_TIMEOUT_NS);
  }

  /** The refusal of a late copy would hide an outcome that its idempotency key already has. */
  private static void requireTimeToResend(RouteRequest request) {
    if (System.nanoTime() - request.getReceivedNs() >= REFRESH_TIMEOUT_NS) {
      throw new HttpException(HttpStatus.BAD_GATEWAY, "too little time is left to send it again");
    }
  }

  private static @Nullable String findIdempotencyKey(RouteRequest request) {
    String key = request.findHeader("Idempotency-Key");
    if (key != null
        && (key.isBlank() || key.length() > MAX_IDEMPOTENCY_KEY_LENGTH || !key.matches("[ -~]*"))) {
      throw new IllegalArgumentException(
          "Idempotency-Key must have 1 to "
              + MAX_IDEMPOTENCY_KEY_LENGTH
              + " printable ASCII characters");
    }
    return key;
  }
}
