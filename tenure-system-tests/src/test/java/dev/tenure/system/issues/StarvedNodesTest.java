package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every node is short of CPU, and nothing fails. */
@TenureTest(value = StarvedNodesTest.Tally.class, nodeCount = 6)
class StarvedNodesTest {
  @Context
  public static class Tally {
    @Id final String id;
    private int count;

    public Tally(String id) {
      this.id = id;
    }

    public int incrementCount() {
      return ++count;
    }
  }

  @Test
  @ExpectedFailure(message = "leader timeouts")
  void overloadDeposesNoLeader(SimulatedCluster cluster) {
    runStarved(cluster, Duration.ofNanos(500_000));
    assertThat(cluster.getCounters().getOrDefault("replication.leader_timeouts", 0L))
        .as("leader timeouts")
        .isZero();
  }

  @Test
  @ExpectedFailure(message = "unknown outcomes")
  void overloadLeavesNoOutcomeUnknown(SimulatedCluster cluster) {
    List<Outcome<Integer>> outcomes = runStarved(cluster, Duration.ofMillis(2));
    assertThat(outcomes.stream().filter(Outcome.Unknown.class::isInstance).count())
        .as("unknown outcomes")
        .isZero();
  }

  @Test
  void loadWithinTheCapacityCommits(SimulatedCluster cluster) {
    assertThat(runStarved(cluster, Duration.ZERO)).allMatch(Outcome.Committed.class::isInstance);
    assertThat(cluster.getCounters().getOrDefault("replication.leader_timeouts", 0L)).isZero();
  }

  /** Sends 1,000 requests/s for 20 s to nodes that each get a fifth of a core. */
  private static List<Outcome<Integer>> runStarved(SimulatedCluster cluster, Duration messageCost) {
    TenureClient client = cluster.getClient();
    List<Ref<Tally>> tallies =
        IntStream.range(0, 200).mapToObj(index -> client.create(Tally::new, "t" + index)).toList();
    cluster.runFor(Duration.ofSeconds(3));
    for (SimulatedNode node : cluster.getNodes()) {
      node.setMessageCost(messageCost);
      node.throttle(Duration.ofMillis(20), Duration.ofMillis(80));
      cluster.runFor(Duration.ofMillis(26));
    }
    List<CompletableFuture<Outcome<Integer>>> outcomes = new ArrayList<>();
    for (int index = 0; index < 20_000; index++) {
      outcomes.add(client.submit(tallies.get(index % tallies.size()), Tally::incrementCount));
      cluster.runFor(Duration.ofMillis(1));
    }
    cluster.runFor(Duration.ofSeconds(10));
    return outcomes.stream().map(CompletableFuture::resultNow).toList();
  }
}
