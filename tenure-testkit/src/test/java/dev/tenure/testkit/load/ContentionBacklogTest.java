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
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Every event needs exclusive access to several of a few counters, which start on different shards.
 */
@TenureTest(value = CounterGroup.class, nodeCount = 5, placement = PlacementPolicy.SCATTER)
class ContentionBacklogTest {
  private static final long NORMAL_LATENCY_MS = 100;

  @Test
  void backlogOverManyCountersDrainsSoonAfterAnOutage(SimulatedCluster cluster, Random random) {
    OpenLoad load = createLoad(cluster, () -> random.ints(3, 0, 40));
    load.runPhase(400, 1_000);
    List<SimulatedNode> majority = cluster.getNodes().subList(0, 3);
    majority.forEach(SimulatedNode::pause);
    load.runPhase(400, 3_000);
    majority.forEach(SimulatedNode::resume);
    load.runPhase(400, 2_000);

    assertLatencyIsNormal(cluster, load, 400);
  }

  @Test
  void stepOnManyPairsSettlesWithinASecond(SimulatedCluster cluster, Random random) {
    OpenLoad load =
        createLoad(
            cluster, () -> random.ints(1, 0, 60).flatMap(pair -> IntStream.of(pair, pair + 60)));
    Phase step = load.runPhase(8_000, 1_000);

    assertLatencyIsNormal(cluster, load, 8_000);
    assertThat(step.failureReasons).isEmpty();
  }

  @Test
  void threefoldLoadOnAllCountersKeepsGoodputAndRecovers(SimulatedCluster cluster, Random random) {
    OpenLoad load = createLoad(cluster, () -> random.ints(3, 0, OpenLoad.COUNTER_COUNT));
    int rate = 2_000;
    assertLatencyIsNormal(cluster, load, rate);
    load.runPhase(3 * rate, 2_000);
    Phase overload = load.runPhase(3 * rate, 2_000);
    load.runPhase(rate, 2_000);

    assertLatencyIsNormal(cluster, load, rate);
    assertThat(overload.commitCount / 2).isGreaterThan(rate * 8 / 10);
    assertThat(overload.failureReasons).allMatch(reason -> reason.startsWith("overloaded"));
  }

  /**
   * Slow messages lengthen every hold, so almost all events wait and are handed down. {@code
   * capacity} is about the most that the nodes can commit per second at that cost.
   */
  @ParameterizedTest
  @CsvSource({"100, 2000", "300, 700"})
  void threefoldLoadOnSlowNodesKeepsGoodput(
      int messageCostUs, int capacity, SimulatedCluster cluster, Random random) {
    OpenLoad load = createLoad(cluster, () -> random.ints(3, 0, OpenLoad.COUNTER_COUNT));
    load.runPhase(capacity / 4, 3_000);
    cluster
        .getNodes()
        .forEach(node -> node.setMessageCost(Duration.ofNanos(messageCostUs * 1_000L)));
    Phase onset = load.runPhase(3 * capacity, 3_000);
    Phase overload = load.runPhase(3 * capacity, 2_000);
    load.runPhase(capacity / 4, 2_000);

    assertLatencyIsNormal(cluster, load, capacity / 4);
    assertThat(overload.commitCount / 2).isGreaterThan(capacity * 8 / 10);
    assertThat(List.of(onset, overload))
        .flatMap(phase -> phase.failureReasons.stream().distinct().toList())
        .isNotEmpty()
        .allMatch(reason -> reason.toString().startsWith("overloaded"));
  }

  /** At this cost, the copies and queries that timeouts cause could alone saturate the nodes. */
  @Test
  void slowNodesRecoverFromSixfoldLoad(SimulatedCluster cluster, Random random) {
    OpenLoad load = createLoad(cluster, () -> random.ints(3, 0, OpenLoad.COUNTER_COUNT));
    load.runPhase(40, 3_000);
    cluster.getNodes().forEach(node -> node.setMessageCost(Duration.ofMillis(1)));
    load.runPhase(1_000, 16_000);
    Phase overload = load.runPhase(1_000, 4_000);
    load.runPhase(40, 4_000);

    assertLatencyIsNormal(cluster, load, 40);
    assertThat(overload.failureReasons).allMatch(reason -> reason.startsWith("overloaded"));
    assertThat(overload.commitCount / 4).isGreaterThan(50);
  }

  private static OpenLoad createLoad(SimulatedCluster cluster, Supplier<IntStream> counterIndexes) {
    OpenLoad load =
        new OpenLoad(
            cluster,
            _ ->
                cluster
                    .getClient()
                    .submit(
                        OpenLoad.GROUP,
                        CounterGroup::takeNumbers,
                        counterIndexes.get().mapToObj(OpenLoad::getCounter).toList()));
    cluster.getNodes().forEach(node -> node.getDisk().setLatencyFactor(2));
    return load;
  }

  private static void assertLatencyIsNormal(SimulatedCluster cluster, OpenLoad load, int rate) {
    Phase phase = load.runPhase(rate, 1_000);
    load.awaitOutcomes();

    assertThat(phase.failureReasons).isEmpty();
    assertThat(phase.maxLatencyMs).isLessThan(NORMAL_LATENCY_MS);
    cluster.checkInvariants();
  }
}
