package dev.tenure.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.load.OpenLoad.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every event assigns three of 500 counters, so events contend as soon as many run at once. */
@TenureTest(value = CounterGroup.class, nodeCount = 5, placement = PlacementPolicy.SCATTER)
class SuddenOverloadTest {
  /** About the most that the nodes commit per second at 100 microseconds a message. */
  private static final int CAPACITY = 2_000;

  private SimulatedCluster cluster;
  private OpenLoad load;

  @BeforeEach
  void startLoad(SimulatedCluster cluster, Random random) {
    this.cluster = cluster;
    load =
        new OpenLoad(
            cluster,
            _ ->
                cluster
                    .getClient()
                    .submit(
                        OpenLoad.GROUP,
                        CounterGroup::takeNumbers,
                        random
                            .ints(3, 0, OpenLoad.COUNTER_COUNT)
                            .mapToObj(OpenLoad::getCounter)
                            .toList()));
    cluster.runFor(Duration.ofSeconds(3));
    cluster.getNodes().forEach(node -> node.setMessageCost(Duration.ofNanos(100_000)));
    load.runPhase(CAPACITY / 2, 1_000);
  }

  @Test
  void fourfoldLoadWithImmediateRetriesKeepsGoodputAndRecoversWithinTwoSeconds() {
    Phase overload = load.runPhase(4 * CAPACITY, 6_000, 5);
    load.runPhase(CAPACITY / 2, 2_000);
    Phase recovered = load.runPhase(CAPACITY / 2, 1_000);
    load.awaitOutcomes();

    assertThat(overload.commitCount / 6).isGreaterThan(CAPACITY * 8 / 10);
    assertThat(overload.failureReasons.stream().distinct())
        .isNotEmpty()
        .allMatch(reason -> reason.startsWith("overloaded"));
    assertThat(recovered.failureReasons).isEmpty();
    assertThat(recovered.maxLatencyMs).isLessThan(100);
    assertNoLeaderFailed();
  }

  @Test
  void leaderWhoseIterationLastsASecondKeepsItsShards() {
    delayInput(List.of(cluster.getNodes().getFirst()));

    assertNoLeaderFailed();
  }

  @Test
  void leaderWhoseFollowersHaveSuchIterationsKeepsItsMajority() {
    delayInput(cluster.getNodes().subList(1, 5));

    assertNoLeaderFailed();
  }

  /** Lets the input of 50 ms accumulate at {@code nodes}, and then take about a second. */
  private void delayInput(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::pause);
    load.runPhase(CAPACITY, 50);
    for (SimulatedNode node : nodes) {
      node.setMessageCost(Duration.ofMillis(10));
      node.resume();
    }
    cluster.runFor(Duration.ofMillis(900));
    nodes.forEach(node -> node.setMessageCost(Duration.ZERO));
    load.awaitOutcomes();
  }

  private void assertNoLeaderFailed() {
    assertThat(cluster.getCounters())
        .doesNotContainKeys("replication.leader_timeouts", "replication.majorities_lost");
  }
}
