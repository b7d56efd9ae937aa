package dev.tenure.server.http;

import dev.tenure.client.Connection;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.Schema;
import dev.tenure.server.http.JsonOutcomes.LookUpKey;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The routes that run events and look up outcomes. The node acts as an ordinary client of its own
 * cluster, so any node serves any context, with a client's retries and a client's permissions.
 */
public final class EventRoutes {
  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 256;

  /** Connects to the cluster, blocking until that succeeds or fails. */
  @FunctionalInterface
  public interface ConnectionOpener {
    Connection openConnection() throws IOException;
  }

  private final Supplier<Schema> currentSchema;
  private final LazyConnection connection;

  private EventRoutes(Supplier<Schema> currentSchema, LazyConnection connection) {
    this.currentSchema = currentSchema;
    this.connection = connection;
  }

  /** Adds the routes. {@code opener} is first called by a request, and never after it succeeds. */
  public static void addRoutes(
      HttpEndpoint endpoint, Supplier<Schema> currentSchema, ConnectionOpener opener) {
    EventRoutes routes = new EventRoutes(currentSchema, new LazyConnection(opener));
    endpoint.addRoute("GET", "/v1/contexts", Access.CLIENT, _ -> routes.listClasses());
    endpoint.addRoute("POST", "/v1/contexts/{class}", Access.CLIENT, routes::createContext);
    endpoint.addRoute(
        "POST", "/v1/contexts/{class}/{id}/{method}", Access.CLIENT, routes::callMethod);
    endpoint.addRoute("GET", "/v1/outcomes/{request_id}", Access.CLIENT, routes::lookUpOutcome);
  }

  private RouteResponse listClasses() {
    return RouteResponse.ofJson(
        HttpStatus.OK, new JsonInvocations(currentSchema.get()).describeClasses());
  }

  private RouteResponse createContext(RouteRequest request) throws IOException {
    JsonInvocations invocations = new JsonInvocations(currentSchema.get());
    return runEvent(
        request,
        invocations.createCreation(
            request.getPathParameter("class"), new JsonArguments(request.readBody())));
  }

  private RouteResponse callMethod(RouteRequest request) throws IOException {
    JsonInvocations invocations = new JsonInvocations(currentSchema.get());
    return runEvent(
        request,
        invocations.createCall(
            request.getPathParameter("class"),
            request.getPathParameter("id"),
            request.getPathParameter("method"),
            new JsonArguments(request.readBody())));
  }

  private RouteResponse runEvent(RouteRequest request, Invocation invocation) {
    Submission submission =
        new Submission(
            invocation.findRoutingContext(),
            invocation.encode(),
            false,
            findIdempotencyKey(request));
    CompletableFuture<Completion> completion = new CompletableFuture<>();
    long startNs = request.getReceivedNs();
    connection.runWhenOpen(startNs, open -> open.submit(submission, startNs, completion::complete));
    return awaitResponse(invocation.methodId(), completion);
  }

  private RouteResponse lookUpOutcome(RouteRequest request) {
    LookUpKey key = LookUpKey.parse(request.getPathParameter("request_id"));
    CompletableFuture<Completion> completion = new CompletableFuture<>();
    long startNs = request.getReceivedNs();
    connection.runWhenOpen(
        startNs, open -> open.lookUpOutcome(key.requestId(), startNs, completion::complete));
    return awaitResponse(key.methodId(), completion);
  }

  private RouteResponse awaitResponse(int methodId, CompletableFuture<Completion> completion) {
    try {
      return JsonOutcomes.createResponse(currentSchema.get(), methodId, completion.join());
    } catch (IllegalArgumentException e) {
      // Status 400 would tell the caller that no event was sent.
      throw new IllegalStateException("cannot encode the outcome of " + completion.join().id(), e);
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
