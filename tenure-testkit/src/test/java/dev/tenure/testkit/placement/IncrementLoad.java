package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Increments counters at a steady rate in the background, and checks them against the outcomes. */
final class IncrementLoad {
  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final List<Ref<TreeNode>> targets;
  private final List<CompletableFuture<Outcome<Void>>> outcomes = new ArrayList<>();
  private final long intervalNs;
  private long maxLatencyNs;
  private boolean isStopped;

  IncrementLoad(SimulatedCluster cluster, List<Ref<TreeNode>> targets) {
    this(cluster, targets, 100);
  }

  IncrementLoad(SimulatedCluster cluster, List<Ref<TreeNode>> targets, int eventsPerSecond) {
    this.intervalNs = TimeUnit.SECONDS.toNanos(1) / eventsPerSecond;
    this.cluster = cluster;
    this.client = cluster.getClient();
    this.targets = targets;
    submitIncrement();
  }

  /** Creates one counter on each of {@code shards}, and starts to increment them. */
  static IncrementLoad startOnShards(SimulatedCluster cluster, IntStream shards) {
    return new IncrementLoad(
        cluster, shards.mapToObj(shard -> Clusters.createOnShard(cluster, shard)).toList());
  }

  static IncrementLoad startOnAllShards(SimulatedCluster cluster) {
    return startOnShards(cluster, IntStream.range(0, cluster.getShardCount()));
  }

  void stop() {
    isStopped = true;
  }

  /**
   * Stops, and requires that every increment committed, once, within {@code maxLatency} of
   * simulated time.
   */
  void verifyAllCommitted(Duration maxLatency) {
    stop();
    outcomes.forEach(outcome -> cluster.await(outcome).getOrThrow());
    assertThat(Duration.ofNanos(maxLatencyNs)).isLessThanOrEqualTo(maxLatency);
    verifyCounts();
  }

  /** Stops, and requires that each counter equals the number of its increments that committed. */
  void verifyCounts() {
    stop();
    int[] expectedCounts = new int[targets.size()];
    for (int index = 0; index < outcomes.size(); index++) {
      Outcome<Void> outcome = cluster.await(outcomes.get(index));
      if (outcome instanceof Outcome.Unknown<Void> unknown) {
        outcome = cluster.await(client.lookUpOutcome(unknown));
      }
      assertThat(outcome).isNotInstanceOf(Outcome.Unknown.class);
      expectedCounts[index % targets.size()] += outcome instanceof Outcome.Committed ? 1 : 0;
    }
    assertThat(
            targets.stream().mapToInt(target -> client.call(target, TreeNode::getCount)).toArray())
        .isEqualTo(expectedCounts);
    cluster.checkInvariants();
  }

  private void submitIncrement() {
    if (isStopped) {
      return;
    }
    Simulation simulation = cluster.getSimulation();
    long startNs = simulation.getNowNs();
    Ref<TreeNode> target = targets.get(outcomes.size() % targets.size());
    outcomes.add(
        client
            .submit(target, TreeNode::incrementCount)
            .whenComplete(
                (_, _) -> maxLatencyNs = Math.max(maxLatencyNs, simulation.getNowNs() - startNs)));
    simulation.schedule(intervalNs, this::submitIncrement);
  }
}
