package dev.tenure.server.monitor;

import dev.tenure.core.admission.TokenCheck;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.MethodMetrics;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.core.request.Caller;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.server.http.Access;
import dev.tenure.server.http.HttpEndpoint;
import dev.tenure.server.http.HttpStatus;
import dev.tenure.server.http.RouteResponse;
import dev.tenure.server.loop.Build;
import dev.tenure.server.loop.NodeLoop;
import dev.tenure.server.loop.NodeLoops;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The routes that machines poll: liveness, readiness and Prometheus metrics of one node. */
public final class MetricRoutes {
  private static final long LOOP_TIMEOUT_SECONDS = 5;

  private record LoopMetrics(
      NodeStatus status,
      Map<String, MethodMetrics.Snapshot> methods,
      boolean isSharedTokenRevoked) {
    static LoopMetrics readFrom(NodeLoop loop) {
      ShardHost shards = loop.node().getShardHost();
      return new LoopMetrics(
          loop.node().getStatus(),
          loop.node().getMethodMetrics().takeSnapshots(),
          shards != null
              && shards.getStores().values().stream().anyMatch(TokenCheck::isSharedTokenRevoked));
    }
  }

  private MetricRoutes() {}

  /**
   * Adds the routes to {@code endpoint}.
   *
   * @param isRecovering whether a loop is still reading its data. That blocks the loop for a time
   *     that grows with the data, so the health checks answer without it.
   */
  public static void addRoutes(
      HttpEndpoint endpoint, NodeLoops loops, Path dataDirectory, BooleanSupplier isRecovering) {
    endpoint.addPublicRoute(
        "/health",
        () ->
            awaitResponse(
                (isRecovering.getAsBoolean()
                        ? CompletableFuture.completedFuture(true)
                        : loops.runOnLoops(_ -> {}))
                    .thenApply(_ -> RouteResponse.ofText(HttpStatus.OK, "healthy\n"))));
    endpoint.addPublicRoute(
        "/ready",
        () ->
            awaitResponse(
                (isRecovering.getAsBoolean()
                        ? CompletableFuture.completedFuture(false)
                        : loops.checkReadiness())
                    .thenApply(isReady ->
                        isReady && !endpoint.isStopping()
                            ? RouteResponse.ofText(HttpStatus.OK, "ready\n")
                            : RouteResponse.ofText(
                                HttpStatus.SERVICE_UNAVAILABLE, "not ready\n"))));
    endpoint.addRoute(
        "GET",
        "/metrics",
        Access.METRICS,
        request -> {
          // Counters that lack a loop would seem to have been reset.
          List<LoopMetrics> metrics =
              limitWait(loops.callOnLoops(LoopMetrics::readFrom)).join().orElse(null);
          if (metrics == null) {
            return createTimeoutResponse();
          }
          return request.getCaller().equals(Caller.SHARED)
                  && metrics.stream().anyMatch(LoopMetrics::isSharedTokenRevoked)
              ? RouteResponse.ofError(
                  HttpStatus.FORBIDDEN, "the token client is revoked; use metrics.token")
              : encodeMetrics(metrics, dataDirectory.toFile());
        });
  }

  public static void registerHeapGauges(Counters counters) {
    Runtime runtime = Runtime.getRuntime();
    counters.registerGauge("heap.used_bytes", () -> runtime.totalMemory() - runtime.freeMemory());
    counters.registerGauge("heap.max_bytes", runtime::maxMemory);
  }

  private static RouteResponse encodeMetrics(List<LoopMetrics> loops, File dataDirectory)
      throws IOException {
    SortedMap<String, MethodMetrics.Snapshot> methods = new TreeMap<>();
    for (LoopMetrics loop : loops) {
      loop.methods.forEach(
          (name, method) -> methods.merge(name, method, MethodMetrics.Snapshot::addSnapshot));
    }
    NodeStatus status =
        NodeStatus.mergeLoops(Build.VERSION, loops.stream().map(LoopMetrics::status).toList());
    // These calls can block on a stalled disk, so no loop makes them.
    status.gauges().put("disk.free_bytes", dataDirectory.getUsableSpace());
    status.gauges().put("disk.size_bytes", dataDirectory.getTotalSpace());
    return PrometheusEncoder.encodeStatus(status, methods);
  }

  private static CompletableFuture<RouteResponse> awaitResponse(
      CompletableFuture<RouteResponse> check) {
    return limitWait(check)
        .thenApply(response -> response.orElseGet(MetricRoutes::createTimeoutResponse));
  }

  /** The result is empty if a loop does not answer in time. */
  private static <T> CompletableFuture<Optional<T>> limitWait(CompletableFuture<T> result) {
    return result
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), LOOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private static RouteResponse createTimeoutResponse() {
    return RouteResponse.ofError(
        HttpStatus.SERVICE_UNAVAILABLE,
        "the event loop did not answer within " + LOOP_TIMEOUT_SECONDS + " s");
  }
}
