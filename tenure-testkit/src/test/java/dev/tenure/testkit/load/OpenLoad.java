package dev.tenure.testkit.load;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Sends events to a {@link CounterGroup} at fixed rates, whether or not they are answered. */
final class OpenLoad {
  static final Ref<CounterGroup> GROUP = Ref.of(CounterGroup.class, "group");
  static final int COUNTER_COUNT = 500;

  /** The outcomes of the requests that were sent at one rate. */
  static final class Phase {
    final List<String> failureReasons = new ArrayList<>();

    /** How many requests, of any phase, committed during this one. */
    int commitCount;

    long maxLatencyMs;
    private final List<Long> latenciesMs = new ArrayList<>();

    long getP99LatencyMs() {
      return latenciesMs.stream().sorted().toList().get(latenciesMs.size() * 99 / 100);
    }
  }

  private final SimulatedCluster cluster;
  private final IntFunction<CompletableFuture<? extends Outcome<?>>> event;
  private Phase currentPhase = new Phase();
  private int requestCount;
  private int pendingCount;
  private int maxPendingCount;

  /** Creates the group. {@code event} submits the request with a given index. */
  OpenLoad(SimulatedCluster cluster, IntFunction<CompletableFuture<? extends Outcome<?>>> event) {
    this(cluster, COUNTER_COUNT, event);
  }

  OpenLoad(
      SimulatedCluster cluster,
      int counterCount,
      IntFunction<CompletableFuture<? extends Outcome<?>>> event) {
    this.cluster = cluster;
    this.event = event;
    cluster.getClient().create(CounterGroup::new, GROUP.getId(), counterCount);
  }

  static Ref<CounterGroup.Counter> getCounterRef(int index) {
    return Ref.of(CounterGroup.Counter.class, "counter" + index);
  }

  static CounterGroup.Counter getCounter(int index) {
    return TenureClient.asContext(getCounterRef(index));
  }

  Phase runPhase(int rate, int durationMs) {
    return runPhase(rate, durationMs, 0);
  }

  /** Retries each refused request at once, up to {@code retryCount} times. */
  Phase runPhase(int rate, int durationMs, int retryCount) {
    Phase phase = new Phase();
    currentPhase = phase;
    for (int count = 0; count < rate * durationMs / 1_000; count++) {
      sendRequest(requestCount++, phase, retryCount);
      cluster.runFor(Duration.ofSeconds(1).dividedBy(rate));
    }
    currentPhase = new Phase();
    return phase;
  }

  void awaitOutcomes() {
    cluster.runUntil(() -> pendingCount == 0, "every request has an outcome");
  }

  int getRequestCount() {
    return requestCount;
  }

  int getMaxPendingCount() {
    return maxPendingCount;
  }

  private void sendRequest(int index, Phase phase, int retryCount) {
    long sentNs = cluster.getSimulation().getNowNs();
    maxPendingCount = Math.max(maxPendingCount, ++pendingCount);
    var _ =
        event
            .apply(index)
            .thenAccept(outcome -> {
              pendingCount--;
              long latencyMs = (cluster.getSimulation().getNowNs() - sentNs) / 1_000_000;
              phase.maxLatencyMs = Math.max(phase.maxLatencyMs, latencyMs);
              phase.latenciesMs.add(latencyMs);
              if (outcome instanceof Outcome.Committed) {
                currentPhase.commitCount++;
              } else if (outcome instanceof Outcome.Refused<?> refused) {
                phase.failureReasons.add(refused.reason());
                if (retryCount > 0) {
                  sendRequest(index, phase, retryCount - 1);
                }
              } else {
                phase.failureReasons.add(outcome.toString());
              }
            });
  }
}
