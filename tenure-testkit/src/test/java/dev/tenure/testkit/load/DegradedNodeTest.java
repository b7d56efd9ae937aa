package dev.tenure.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.core.placement.ReplicaReport;
import dev.tenure.core.replication.ReplicationOptions;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.load.OpenLoad.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every event adds to one hot counter and to one other, while a node is slow or hard to reach. */
class DegradedNodeTest {
  private static final ApplicationCode APPLICATION =
      ApplicationLoader.loadClasses(CounterGroup.class);
  private static final int RATE = 500;
  private static final Duration MESSAGE_COST = Duration.ofNanos(30_000);

  private SimulatedCluster cluster;
  private OpenLoad load;
  private SimulatedNode hotNode;

  @ParameterizedTest
  @CsvSource({"3, 10, 90", "12, 10, 90", "3, 20, 130"})
  void throttledNodeHandsOver(int nodeCount, int runningMs, int pausedMs) {
    startLoad(nodeCount);
    throttle(hotNode, runningMs, pausedMs);

    assertServiceRecovers();
    assertOnlyAvoidedNode(hotNode, "timers fire");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void lossyNodeHandsOver(int nodeCount) {
    startLoad(nodeCount);
    cluster.getNetwork().loseSegments(hotNode.getAddress(), 0.1);

    // The client's own link to the node is lossy too, but the node leads nothing.
    assertServiceRecovers();
    assertOnlyAvoidedNode(hotNode, "packets are lost");
  }

  @ParameterizedTest
  @CsvSource({
    "3, 1, true, true",
    "3, 2, true, true",
    "3, 1, true, false",
    "3, 1, false, true",
    "3, 2, true, false",
    "3, 2, false, true"
  })
  void oneEndOfACutLinkHandsOver(int nodeCount, int offset, boolean isOutbound, boolean isInbound) {
    startLoad(nodeCount);
    int index = (cluster.getNodes().indexOf(hotNode) + offset) % nodeCount;
    assertCutIsAvoided(cluster.getNodes().get(index), isOutbound, isInbound);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void cutBetweenNodesThatShareNoShardIsFound(boolean isOutbound, boolean isInbound) {
    startLoad(12);
    ClusterMap map = hotNode.getNode().getMap();
    SimulatedNode stranger =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(hotNode))
            .filter(node -> !map.getPeers(hotNode.getAddress()).contains(node.getAddress()))
            .findFirst()
            .orElseThrow();
    assertCutIsAvoided(stranger, isOutbound, isInbound);
  }

  /** Each side has the majority of some shard, so no handover can avoid the cut links. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, true", "3, true", "4, true", "2, false", "4, false"})
  void bridgeNodeRelaysBetweenTwoSides(int bridgeIndex, boolean isTwoWay) {
    startLoad(5);
    List<SimulatedNode> others = new ArrayList<>(cluster.getNodes());
    others.remove(bridgeIndex);
    for (SimulatedNode node : others.subList(0, 2)) {
      others.subList(2, 4).forEach(other -> cutLink(node, other, true, isTwoWay));
    }

    load.runPhase(RATE, 5_000);
    Phase relayed =
        load.runPhase(RATE / 5, 10_000 + (int) NodeConfig.DEFAULT_FAILURE_TIMEOUT.toMillis());
    load.awaitOutcomes();

    assertThat(relayed.failureReasons).isEmpty();
    assertThat(countEvents("placement.members_failed")).isZero();
    cluster.healPartitions();
    load.runPhase(RATE, 3_000);
    long relayedCount = countEvents("network.relayed_messages");
    load.runPhase(RATE, 1_000);
    assertThat(countEvents("network.relayed_messages")).isPositive().isEqualTo(relayedCount);
  }

  @Test
  void nodeThatAClientCannotReachHandsOver() {
    startLoad(3);
    cluster
        .getNetwork()
        .partition(
            List.of(cluster.getClients().getFirst().getAddress()), List.of(hotNode.getAddress()));

    load.runPhase(RATE, 3_000);
    Phase recovered = load.runPhase(RATE, 2_000);
    cluster.runFor(Duration.ofMillis(100));

    assertThat(recovered.failureReasons).isEmpty();
    assertThat(recovered.commitCount).isGreaterThan(RATE * 19 / 10);
    assertOnlyAvoidedNode(hotNode, "cannot connect");
  }

  @Test
  void mildlyStalledNodeHandsOverWithinSeconds() {
    startLoad(6);
    throttle(hotNode, 60, 40);
    load.runPhase(RATE, 15_000);

    assertOnlyAvoidedNode(hotNode, "timers fire");
  }

  /** Two other threads share each core with the node, and every stall is shorter than 10 ms. */
  @ParameterizedTest
  @CsvSource({"3, 3", "12, 3", "12, 1"})
  void nodeThatLosesTwoThirdsOfItsCpuHandsOver(int nodeCount, int sliceMs) {
    startLoad(nodeCount);
    cluster.getNodes().forEach(node -> node.setMessageCost(MESSAGE_COST));
    load.runPhase(RATE, 4_000);

    hotNode.setMessageCost(MESSAGE_COST.multipliedBy(3));
    throttle(hotNode, sliceMs, 2 * sliceMs);
    Phase onset = load.runPhase(RATE, 5_000);
    Phase recovered = load.runPhase(RATE, 20_000);
    load.awaitOutcomes();

    assertOnlyAvoidedNode(hotNode, "for a core");
    assertThat(List.of(onset, recovered)).flatMap(phase -> phase.failureReasons).isEmpty();
    // With one fast follower, no replica hides a slow sync of another, as after a crash.
    hotNode.crash();
    load.runPhase(RATE, 2_000);
    Phase withoutNode = load.runPhase(RATE, 10_000);
    assertThat(recovered.getP99LatencyMs()).isLessThanOrEqualTo(withoutNode.getP99LatencyMs());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void nodesThatAllWaitForCoresKeepTheirShards(int nodeCount) {
    startLoad(nodeCount);
    cluster.getNodes().forEach(node -> node.setMessageCost(MESSAGE_COST));

    for (int burst = 0; burst < 3; burst++) {
      List<Runnable> repairs = new ArrayList<>();
      for (SimulatedNode node : cluster.getNodes()) {
        repairs.add(throttle(node, 1, 4));
        load.runPhase(RATE, 600 / nodeCount);
      }
      load.runPhase(RATE, 5_000);
      repairs.forEach(Runnable::run);
      load.runPhase(RATE, 3_000);
    }

    assertThat(countEvents("placement.avoidances")).isZero();
  }

  @Test
  void nodeThatWaitsForCoresWithFewEventsIsNotDegraded() {
    startLoad(3);
    cluster.runFor(Duration.ofSeconds(3));

    hotNode.setMessageCost(MESSAGE_COST.multipliedBy(20));
    throttle(hotNode, 3, 6);
    load.runPhase(RATE / 25, 20_000);

    assertThat(countEvents("placement.avoidances")).isZero();
  }

  @Test
  void nodeThatStillWaitsForCoresLeadsAgainOnceTheLoadEnds() {
    startLoad(3);
    long ledShardCount = countLedShards(hotNode);
    hotNode.setMessageCost(MESSAGE_COST);
    hotNode.setWorkerCpuShare(0.33);
    throttle(hotNode, 3, 6);
    load.runPhase(RATE, 6_000);
    assertOnlyAvoidedNode(hotNode, "for a core");

    load.runPhase(RATE / 25, 30_000);

    assertThat(listDegradedNodes()).isEmpty();
    assertThat(countLedShards(hotNode)).isEqualTo(ledShardCount);
  }

  @Test
  void leadersDoNotFollowStallsThatWanderBetweenNodes() {
    startLoad(6);
    cluster.getNodes().forEach(node -> node.setMessageCost(MESSAGE_COST));
    for (SimulatedNode node : cluster.getNodes()) {
      Runnable repair = throttle(node, 2, 4);
      load.runPhase(RATE, 5_000);
      repair.run();
      load.runPhase(RATE, 8_000);
    }
    // The second and third may be far worse than the first, as their stalls are random.
    assertThat(countEvents("placement.avoidances")).isBetween(2L, 3L);

    SimulatedNode starvedNode = cluster.getNodes().getLast();
    throttle(starvedNode, 10, 90);
    load.runPhase(RATE, 3_000);
    assertThat(countLedShards(starvedNode)).isZero();
  }

  @Test
  void nodeThatHasLongWaitedForCoresStaysAvoidedThroughAnIdlePeriod() {
    startLoad(3);
    hotNode.setMessageCost(MESSAGE_COST);
    throttle(hotNode, 3, 6);
    load.runPhase(RATE, 30_000);

    cluster.runFor(Duration.ofSeconds(25));

    assertThat(listDegradedNodes()).isEmpty();
    assertThat(countLedShards(hotNode)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "true, 3"})
  void nodeThatWaitsForCoresSparesTheLastOtherOneAThreefoldShare(
      boolean isAvoidedFirst, long seed) {
    startLoad(12, seed);
    List<SimulatedNode> cell = listCellNodes();
    cluster.getNodes().forEach(node -> node.setMessageCost(MESSAGE_COST));
    List<Runnable> faults = List.of(() -> throttle(cell.getFirst(), 3, 6), cell.get(1)::crash);

    for (Runnable fault : isAvoidedFirst ? faults : faults.reversed()) {
      fault.run();
      load.runPhase(2 * RATE, 8_000);
    }
    long electionCount = countEvents("replication.elections_won");
    load.runPhase(2 * RATE, 5_000);

    assertThat(listAvoidedNodes()).containsExactly(cell.getFirst());
    assertThat(countLedShards(cell.getLast())).isEqualTo(4);
    assertThat(countEvents("replication.elections_won")).isEqualTo(electionCount);
  }

  @Test
  void nodeThatWaitsForCoresHandsNothingToANodeThatWarmsUp() {
    startLoad(12);
    SimulatedNode slowNode = listCellNodes().getFirst();
    SimulatedNode restarted = listCellNodes().get(1);
    cluster.getNodes().forEach(node -> node.setMessageCost(MESSAGE_COST));
    throttle(slowNode, 3, 6);
    load.runPhase(2 * RATE, 8_000);
    restarted.crash();
    load.runPhase(2 * RATE, 15_000);
    assertThat(listAvoidedNodes()).containsExactly(slowNode);
    assertThat(countLedShards(slowNode)).isPositive();

    restarted.restart();
    restarted.setWarmingUp(true);
    load.runPhase(2 * RATE, 15_000);
    assertThat(restarted.getNode().getLeaders()).isEmpty();

    restarted.setWarmingUp(false);
    load.runPhase(2 * RATE, 3_000);
    assertThat(countLedShards(slowNode)).isZero();
  }

  @Test
  void atMostAFifthOfTheNodesAreAvoidedAndAllAreReported() {
    startLoad(12);
    List<SimulatedNode> slowNodes =
        IntStream.of(0, 4, 7, 11).mapToObj(cluster.getNodes()::get).toList();
    slowNodes.forEach(node -> throttle(node, 10, 90));
    load.runPhase(RATE, 8_000);

    assertThat(listDegradedNodes()).isEqualTo(slowNodes);
    assertThat(listAvoidedNodes()).hasSize(2).isSubsetOf(slowNodes);
    assertThat(countEvents("placement.avoidances")).isEqualTo(2);
  }

  /** With seed 4, the second node is diagnosed only after the first has handed it a shard. */
  @ParameterizedTest
  @ValueSource(longs = {1, 4})
  void twoSlowNodesDoNotLeaveTheirWholeCellToTheThird(long seed) {
    startLoad(12, seed);
    List<SimulatedNode> cell = listCellNodes();
    cell.subList(0, 2).forEach(node -> throttle(node, 10, 90));
    load.runPhase(RATE, 8_000);

    assertThat(listDegradedNodes()).isEqualTo(cell.subList(0, 2));
    assertThat(cell).map(DegradedNodeTest::countLedShards).containsExactlyInAnyOrder(0L, 2L, 4L);
    assertThat(countLedShards(cell.getLast())).isEqualTo(4);
  }

  @Test
  void cutLinkDisplacesASlowNode() {
    startLoad(6);
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(node -> !node.equals(hotNode)).toList();
    throttle(others.getFirst(), 60, 40);
    load.runPhase(RATE, 15_000);
    assertThat(listAvoidedNodes()).containsExactly(others.getFirst());

    cutLink(hotNode, others.getLast(), true, true);
    load.runPhase(RATE, 3_000);

    assertThat(listAvoidedNodes()).hasSize(1).isSubsetOf(hotNode, others.getLast());
  }

  /** The first node leads the metadata group, so each relapse also changes the arbiter. */
  @Test
  void nodeLeadsAgainAfterABackoffThatDoublesWithEachRelapse() {
    startLoad(3);
    SimulatedNode node = cluster.awaitLeader(ClusterMap.METADATA_SHARD);
    long[] backoffsMs = new long[3];
    for (int index = 0; index < backoffsMs.length; index++) {
      Runnable repair = throttle(node, 10, 90);
      cluster.runFor(Duration.ofSeconds(3));
      repair.run();
      assertThat(countLedShards(node)).isZero();
      cluster.runUntil(() -> listDegradedNodes().isEmpty(), "the node has recovered");
      long recoveryNs = cluster.getSimulation().getNowNs();
      cluster.runUntil(() -> listAvoidedNodes().isEmpty(), "the backoff has ended");
      backoffsMs[index] = (cluster.getSimulation().getNowNs() - recoveryNs) / 1_000_000;
      assertThat(countLedShards(node)).isZero();
      cluster.runUntil(() -> countLedShards(node) == 3, "the node leads its shards again");
    }

    // A node is reported as degraded for the first 2 s of its backoff.
    assertThat(backoffsMs[0]).isBetween(2_900L, 3_100L);
    assertThat(backoffsMs[1]).isBetween(7_900L, 8_100L);
    assertThat(backoffsMs[2]).isBetween(17_900L, 18_100L);
  }

  @ParameterizedTest
  @CsvSource({"3, 10, 90", "3, 50, 50", "3, 70, 30", "12, 10, 90", "12, 60, 40"})
  void equallyStarvedNodesKeepTheirShards(int nodeCount, int runningMs, int pausedMs) {
    startLoad(nodeCount);
    for (SimulatedNode node : cluster.getNodes()) {
      throttle(node, runningMs, pausedMs);
      cluster.runFor(Duration.ofMillis(7));
    }
    load.runPhase(RATE / 5, 30_000);

    assertThat(countEvents("placement.avoidances")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "3, 3", "3, 4", "3, 5", "12, 1"})
  void equallyLossyNodesKeepTheirShards(int nodeCount, long seed) {
    startLoad(nodeCount, seed);
    cluster.getNodes().forEach(node -> cluster.getNetwork().loseSegments(node.getAddress(), 0.05));
    load.runPhase(RATE / 5, 20_000);

    assertThat(countEvents("placement.avoidances")).isZero();
  }

  @Test
  void saturatedHotLeaderKeepsItsShard() {
    startLoad(6);
    hotNode.setMessageCost(Duration.ofMillis(1));
    Phase overload = load.runPhase(2 * RATE, 12_000);

    assertThat(overload.maxLatencyMs).isGreaterThan(100);
    assertThat(countEvents("placement.avoidances")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"20, 500", "50, 1000", "250, 2000", "1500, 4000"})
  void pausesAreNoDegradation(int pausedMs, int runningMs) {
    startLoad(3);
    throttle(hotNode, runningMs, pausedMs);
    load.runPhase(RATE / 5, 20_000);

    assertThat(countEvents("placement.avoidances")).isZero();
  }

  @Test
  void shortOutageAndCrashAreNoDegradation() {
    startLoad(3);
    hotNode.isolate();
    load.runPhase(RATE, 250);
    cluster.healPartitions();
    load.runPhase(RATE, 3_000);
    hotNode.crash();
    load.runPhase(RATE, 3_000);
    hotNode.restart();
    load.runPhase(RATE, 3_000);

    assertThat(countEvents("placement.avoidances")).isZero();
  }

  private void startLoad(int nodeCount) {
    startLoad(nodeCount, Long.getLong("degradation.seed", 1));
  }

  private void startLoad(int nodeCount, long seed) {
    cluster =
        SimulatedCluster.builder(APPLICATION)
            .setSeed(seed)
            .setNodeCount(nodeCount)
            .configureNodes(config ->
                config
                    .setPlacement(PlacementPolicy.SCATTER)
                    .setReplicationOptions(ReplicationOptions.DEFAULT))
            .start();
    load =
        new OpenLoad(
            cluster,
            index ->
                cluster
                    .getClient()
                    .submit(
                        OpenLoad.GROUP,
                        CounterGroup::incrementBoth,
                        OpenLoad.getCounter(1 + index % (OpenLoad.COUNTER_COUNT - 1)),
                        OpenLoad.getCounter(0)));
    cluster.runFor(Duration.ofSeconds(3));
    load.runPhase(RATE, 2_000);
    hotNode = cluster.awaitLeader(OpenLoad.getCounterRef(0));
  }

  private void assertCutIsAvoided(SimulatedNode other, boolean isOutbound, boolean isInbound) {
    cutLink(hotNode, other, isOutbound, isInbound);

    assertServiceRecovers();
    SimulatedNode avoided = listAvoidedNodes().contains(other) ? other : hotNode;
    Address farEnd = (avoided.equals(other) ? hotNode : other).getAddress();
    assertOnlyAvoidedNode(avoided, "cut off from " + farEnd);
    // Exclusive access shows that no counter is still held for an event from before the cut.
    List<CounterGroup.Counter> counters =
        IntStream.range(0, OpenLoad.COUNTER_COUNT).mapToObj(OpenLoad::getCounter).toList();
    assertThat(cluster.getClient().call(OpenLoad.GROUP, CounterGroup::takeNumbers, counters))
        .isEqualTo(2L * load.getRequestCount() + OpenLoad.COUNTER_COUNT);
  }

  private void cutLink(
      SimulatedNode node, SimulatedNode other, boolean isOutbound, boolean isInbound) {
    if (isOutbound) {
      cluster.getNetwork().partitionOneWay(List.of(node.getAddress()), List.of(other.getAddress()));
    }
    if (isInbound) {
      cluster.getNetwork().partitionOneWay(List.of(other.getAddress()), List.of(node.getAddress()));
    }
  }

  /** The last phase outlasts the backoff and the return delay. */
  private void assertServiceRecovers() {
    Phase onset = load.runPhase(RATE, 3_000);
    Phase recovered = load.runPhase(RATE, 2_000);
    Phase steady = load.runPhase(RATE / 5, 20_000);
    load.awaitOutcomes();

    assertThat(List.of(onset, recovered, steady)).flatMap(phase -> phase.failureReasons).isEmpty();
    assertThat(onset.maxLatencyMs).isLessThan(3_000);
    assertThat(List.of(recovered, steady))
        .allSatisfy(phase -> {
          assertThat(phase.getP99LatencyMs()).isLessThanOrEqualTo(25);
          // With one working follower, no replica hides a slow sync of another.
          assertThat(phase.maxLatencyMs).isLessThan(100);
        });
  }

  private void assertOnlyAvoidedNode(SimulatedNode node, String expectedCause) {
    assertThat(listAvoidedNodes()).containsExactly(node);
    assertThat(listDegradedNodes()).containsExactly(node);
    assertThat(node.getNode().getStatus().degradation()).contains(expectedCause);
    assertThat(countLedShards(node)).isZero();
    assertThat(countEvents("placement.avoidances")).isEqualTo(1);
  }

  private static Runnable throttle(SimulatedNode node, int runningMs, int pausedMs) {
    return node.throttle(Duration.ofMillis(runningMs), Duration.ofMillis(pausedMs));
  }

  private List<SimulatedNode> listCellNodes() {
    return cluster.getNodes().stream()
        .filter(node -> hotNode.getNode().getMap().getAssignment(3).isHostedBy(node.getAddress()))
        .toList();
  }

  private List<SimulatedNode> listAvoidedNodes() {
    return listNodesWithGauge("placement.avoided");
  }

  private List<SimulatedNode> listDegradedNodes() {
    return listNodesWithGauge("placement.degraded");
  }

  private List<SimulatedNode> listNodesWithGauge(String name) {
    return cluster.getNodes().stream()
        .filter(node -> node.getCounters().readGauges().get(name) == 1)
        .toList();
  }

  private static long countLedShards(SimulatedNode node) {
    return node.getNode().getStatus().replicas().stream().filter(ReplicaReport::isLeader).count();
  }

  private long countEvents(String counter) {
    return cluster.getCounters().getOrDefault(counter, 0L);
  }
}
