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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void overloadDeposesNoLeader(SimulatedCluster cluster) {
    runStarved(cluster, Duration.ofNanos(500_000));
    assertThat(cluster.getCounters().getOrDefault("replication.leader_timeouts", 0L))
        .as("leader timeouts")
        .isZero();
  }

  @Test
  void overloadLeavesNoOutcomeUnknown(SimulatedCluster cluster) {
    List<Outcome<Integer>> outcomes = runStarved(cluster, Duration.ofMillis(2));
    assertThat(outcomes.stream().filter(Outcome.Unknown.class::isInstance).count())
        .as("unknown outcomes")
        .isZero();
  }

  /** The requests alone, if all were refused, would take two thirds or twice the nodes' time. */
  @ParameterizedTest
  @CsvSource({"4, 1000", "2, 6000"})
  void clientRefusesWhatTheNodesHaveNoTimeToRefuse(
      int messageCostMs, int rate, SimulatedCluster cluster) {
    List<Outcome<Integer>> outcomes = runStarved(cluster, Duration.ofMillis(messageCostMs), rate);

    assertThat(outcomes.stream().filter(Outcome.Unknown.class::isInstance).count())
        .as("unknown outcomes")
        .isZero();
    assertThat(cluster.getCounters().getOrDefault("replication.leader_timeouts", 0L)).isZero();
    assertThat(outcomes.stream().filter(Outcome.Committed.class::isInstance).count())
        .isGreaterThan(4_000);
    assertThat(cluster.getCounters()).doesNotContainKey("placement.avoidances");
  }

  @Test
  void nodesThatHandle100MessagesASecondLeaveNoOutcomeUnknown(SimulatedCluster cluster) {
    List<Outcome<Integer>> outcomes = runStarved(cluster, Duration.ofMillis(10));

    assertThat(outcomes.stream().filter(Outcome.Unknown.class::isInstance).count())
        .as("unknown outcomes")
        .isZero();
  }

  /** The requests take a third of the nodes' time, and no client sends enough to be limited. */
  @Test
  void hundredClientsDoNotSpendTheNodesTimeOnSuspicion(SimulatedCluster cluster) {
    List<Outcome<Integer>> outcomes =
        runStarved(cluster, Duration.ofMillis(2), 1_000, 100, /* hasKeys= */ false);

    assertThat(outcomes.stream().filter(Outcome.Unknown.class::isInstance).count())
        .as("unknown outcomes")
        .isZero();
    assertThat(outcomes.stream().filter(Outcome.Committed.class::isInstance).count())
        .isGreaterThan(10_000);
  }

  /** Only a shard can refuse a key, and the nodes have no time to read all of these calls. */
  @Test
  @ExpectedFailure(message = "unknown outcomes")
  void keyedCallsThatTheNodesHaveNoTimeToRefuseAreNotUnknown(SimulatedCluster cluster) {
    List<Outcome<Integer>> outcomes =
        runStarved(
            cluster, Duration.ofMillis(10), 1_000, /* clientCount= */ 1, /* hasKeys= */ true);

    assertThat(outcomes.stream().filter(Outcome.Unknown.class::isInstance).count())
        .as("unknown outcomes")
        .isZero();
  }

  @Test
  void loadWithinTheCapacityCommits(SimulatedCluster cluster) {
    assertThat(runStarved(cluster, Duration.ZERO)).allMatch(Outcome.Committed.class::isInstance);
    assertThat(cluster.getCounters().getOrDefault("replication.leader_timeouts", 0L)).isZero();
  }

  private static List<Outcome<Integer>> runStarved(SimulatedCluster cluster, Duration messageCost) {
    return runStarved(cluster, messageCost, 1_000);
  }

  private static List<Outcome<Integer>> runStarved(
      SimulatedCluster cluster, Duration messageCost, int rate) {
    return runStarved(cluster, messageCost, rate, /* clientCount= */ 1, /* hasKeys= */ false);
  }

  /** Sends {@code rate} requests/s for 20 s to nodes that are paused for 80 ms of every 100. */
  private static List<Outcome<Integer>> runStarved(
      SimulatedCluster cluster, Duration messageCost, int rate, int clientCount, boolean hasKeys) {
    TenureClient client = cluster.getClient();
    List<TenureClient> clients = new ArrayList<>(List.of(client));
    IntStream.range(1, clientCount)
        .forEach(_ -> clients.add(new TenureClient(cluster.addClient())));
    List<Ref<Tally>> tallies =
        IntStream.range(0, 200).mapToObj(index -> client.create(Tally::new, "t" + index)).toList();
    cluster.runFor(Duration.ofSeconds(3));
    for (SimulatedNode node : cluster.getNodes()) {
      node.setMessageCost(messageCost);
      node.throttle(Duration.ofMillis(20), Duration.ofMillis(80));
      cluster.runFor(Duration.ofMillis(26));
    }
    List<CompletableFuture<Outcome<Integer>>> outcomes = new ArrayList<>();
    for (int index = 0; index < 20 * rate; index++) {
      TenureClient sender = clients.get(index / 7 % clientCount);
      sender = hasKeys ? sender.withIdempotencyKey("key" + index) : sender;
      outcomes.add(sender.submit(tallies.get(index % tallies.size()), Tally::incrementCount));
      cluster.runFor(Duration.ofSeconds(1).dividedBy(rate));
    }
    cluster.runFor(Duration.ofSeconds(10));
    return outcomes.stream().map(CompletableFuture::resultNow).toList();
  }
}
