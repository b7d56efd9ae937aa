package dev.tenure.server.monitor;

import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.node.Node;
import dev.tenure.server.http.Access;
import dev.tenure.server.http.HttpEndpoint;
import dev.tenure.server.http.HttpException;
import dev.tenure.server.http.HttpStatus;
import dev.tenure.server.http.RouteResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** The routes that machines poll: liveness, readiness and Prometheus metrics of one node. */
public final class MetricRoutes {
  private static final long LOOP_TIMEOUT_SECONDS = 5;

  private MetricRoutes() {}

  public static void addRoutes(HttpEndpoint endpoint, Scheduler loop, Node node) {
    endpoint.addRoute(
        "GET",
        "/health",
        Access.PUBLIC,
        _ -> callOnLoop(loop, () -> RouteResponse.ofText(HttpStatus.OK, "healthy\n")));
    endpoint.addRoute(
        "GET",
        "/ready",
        Access.PUBLIC,
        _ ->
            callOnLoop(loop, node::isReady)
                ? RouteResponse.ofText(HttpStatus.OK, "ready\n")
                : RouteResponse.ofText(HttpStatus.SERVICE_UNAVAILABLE, "not ready\n"));
    endpoint.addRoute(
        "GET",
        "/metrics",
        Access.CLIENT,
        _ -> PrometheusEncoder.encodeStatus(callOnLoop(loop, node::getStatus)));
  }

  public static void registerHeapGauges(Counters counters) {
    Runtime runtime = Runtime.getRuntime();
    counters.registerGauge("heap.used_bytes", () -> runtime.totalMemory() - runtime.freeMemory());
    counters.registerGauge("heap.max_bytes", runtime::maxMemory);
  }

  private static <T> T callOnLoop(Scheduler loop, Supplier<T> task) {
    try {
      return CompletableFuture.supplyAsync(task, loop::execute)
          .orTimeout(LOOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw new HttpException(
            HttpStatus.SERVICE_UNAVAILABLE,
            "the event loop did not answer within " + LOOP_TIMEOUT_SECONDS + " s");
      }
      throw e;
    }
  }
}
