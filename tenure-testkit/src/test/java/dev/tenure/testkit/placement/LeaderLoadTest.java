package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.placement.PlacementService;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loops hand over shards by their load and capacity, and get them back only if they have room. */
class LeaderLoadTest {
  private static final int HOT_RATE = 3_000;

  private final List<IncrementLoad> loads = new ArrayList<>();
  private SimulatedCluster cluster;

  /** The lost zone has a third of the nodes, among them the leader of the metadata group. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void lossOfAZoneLeavesTheOthersEvenAndItsShardsReturnOneAtATime(long seed) {
    cluster =
        SimulatedCluster.builder(Clusters.APPLICATION)
            .setSeed(seed)
            .setNodeCount(9)
            .configureNodes(config -> config.setShardCount(36))
            .start();
    cluster.runFor(Duration.ofSeconds(3));
    List<SimulatedNode> zone = cluster.getNodes().subList(0, 3);
    List<SimulatedNode> others = cluster.getNodes().subList(3, 9);
    List<Ref<TreeNode>> targets =
        IntStream.range(0, 36).mapToObj(shard -> Clusters.createOnShard(cluster, shard)).toList();
    IncrementLoad outageLoad = new IncrementLoad(cluster, targets, 720);

    zone.forEach(SimulatedNode::isolate);
    cluster.runFor(Duration.ofSeconds(7));
    assertThat(countLedShards(others)).containsOnly(6);

    outageLoad.stop();
    List<Ref<TreeNode>> children = createChildren(targets);
    cluster.healPartitions();
    loads.add(new IncrementLoad(cluster, children, 720));
    for (int step = 0; step < 25; step++) {
      List<Integer> previousCounts = countLedShards(zone);
      cluster.runFor(Duration.ofMillis(900));
      for (int index = 0; index < zone.size(); index++) {
        assertThat(countLedShards(zone).get(index) - previousCounts.get(index)).isBetween(0, 1);
      }
    }
    assertThat(countLedShards(cluster.getNodes())).containsOnly(4);
    verifyLoads();
    outageLoad.verifyCounts();
  }

  @Test
  void starvedNodeGetsNoShardBackUntilItHasItsCpuAgain() {
    startCluster(_ -> 50);
    SimulatedNode node = cluster.awaitLeader(1);
    node.execute(() -> node.getNode().handOverLeadership(node::crash));
    cluster.runFor(Duration.ofSeconds(3));

    node.restart();
    node.setWorkerCpuShare(0.33);
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(Clusters.getLedShards(node)).isEmpty();

    node.setWorkerCpuShare(1);
    assertShardsReturnOneAtATime(node);
    verifyLoads();
  }

  @Test
  void nodeGetsNoShardBackUntilItHasWarmedUp() {
    startCluster(_ -> 50);
    SimulatedNode node = cluster.awaitLeader(1);
    node.execute(() -> node.getNode().handOverLeadership(node::crash));
    cluster.runFor(Duration.ofSeconds(3));

    node.restart();
    node.setWarmingUp(true);
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(Clusters.getLedShards(node)).isEmpty();
    assertThat(countAwaitedShards(node)).isEqualTo(2);

    node.setWarmingUp(false);
    assertShardsReturnOneAtATime(node);
    assertThat(countAwaitedShards(node)).isZero();
    verifyLoads();
  }

  @Test
  void restartedNodeStopsAwaitingAHotShardThatStaysAway() {
    startCluster(shard -> shard == 1 ? HOT_RATE : 50);
    SimulatedNode node = cluster.awaitLeader(1);
    node.execute(() -> node.getNode().handOverLeadership(node::crash));
    cluster.runFor(Duration.ofSeconds(3));

    node.restart();
    cluster.runFor(Duration.ofSeconds(22));

    assertThat(Clusters.getLedShards(node)).doesNotContain(1);
    assertThat(countAwaitedShards(node)).isZero();
  }

  @Test
  void shardsReturnIfAllNodesAreEquallyStarved() {
    startCluster(_ -> 50);
    SimulatedNode node = cluster.awaitLeader(1);
    node.execute(() -> node.getNode().handOverLeadership(node::crash));
    cluster.runFor(Duration.ofSeconds(3));

    node.restart();
    cluster.getNodes().forEach(each -> each.setWorkerCpuShare(0.33));
    cluster.runFor(Duration.ofSeconds(22));

    assertThat(Clusters.getLedShards(node)).containsExactly(1, 4);
    verifyLoads();
  }

  @Test
  void saturatedSlowNodeShedsOneShardAndDoesNotGetItBack() {
    startCluster(_ -> 200);
    SimulatedNode slowNode = cluster.awaitLeader(1);
    cluster.getNodes().forEach(node -> node.setMessageCost(Duration.ofNanos(50_000)));

    slowNode.setMessageCost(Duration.ofNanos(450_000));
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(Clusters.getLedShards(slowNode)).hasSize(1);
    assertThat(countHandovers()).isEqualTo(1);
    verifyLoads();
  }

  /** Its links to its followers carry one of its two shards, and no loop uses any CPU time. */
  @Test
  void nodeThatRefusesWithIdleCoresShedsOneShardAndDoesNotGetItBack() {
    startCluster(shard -> shard % 3 == 1 ? 600 : 20);
    SimulatedNode slowNode = cluster.awaitLeader(1);

    cluster.getNetwork().limitBandwidth(90_000);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getCounters().get("admission.overload_refusals")).isPositive();
    assertThat(Clusters.getLedShards(slowNode)).hasSize(1);
    assertThat(countHandovers()).isEqualTo(1);
    loads.forEach(IncrementLoad::stop);
    loads.forEach(IncrementLoad::verifyCounts);
  }

  @Test
  void equallySaturatedNodesKeepTheirShards() {
    startCluster(shard -> 180 + 10 * shard);

    cluster.getNodes().forEach(node -> node.setMessageCost(Duration.ofNanos(450_000)));
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(countHandovers()).isZero();
    verifyLoads();
  }

  @Test
  void unevenLoadThatSaturatesNoLoopMovesNothing() {
    startCluster(shard -> shard % 3 == 0 ? 600 : 20);

    cluster.runFor(Duration.ofSeconds(40));

    assertThat(countHandovers()).isZero();
    verifyLoads();
  }

  /** The preferred leader of shards 0 and 3 also leads the metadata group. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void hotShardGetsItsLoopToItselfAlsoAfterAFailover(int hotShard) {
    startCluster(shard -> shard == hotShard ? HOT_RATE : 90);
    SimulatedNode leader = cluster.awaitLeader(hotShard);
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(Clusters.getLedShards(leader)).containsExactly(hotShard);
    assertThat(countHandovers()).isEqualTo(1);

    leader.crash();
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNode successor = cluster.awaitLeader(hotShard);
    cluster.runFor(Duration.ofSeconds(7));

    assertThat(Clusters.getLedShards(successor)).containsExactly(hotShard);
    loads.forEach(IncrementLoad::stop);
    loads.forEach(load -> load.verifyAllCommitted(Clusters.FAILOVER_LATENCY));
  }

  /** Starts three nodes, and sends each of their six shards its {@code rates} events per second. */
  private void startCluster(IntUnaryOperator rates) {
    cluster = SimulatedCluster.builder(Clusters.APPLICATION).start();
    cluster.runFor(Duration.ofSeconds(3));
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      List<Ref<TreeNode>> targets = createChildren(List.of(Clusters.createOnShard(cluster, shard)));
      loads.add(new IncrementLoad(cluster, targets, rates.applyAsInt(shard)));
    }
  }

  private List<Ref<TreeNode>> createChildren(List<Ref<TreeNode>> roots) {
    roots.forEach(root -> cluster.getClient().call(root, TreeNode::addChildren, 1));
    return roots.stream().map(root -> Ref.of(TreeNode.class, root.getId() + ".0")).toList();
  }

  private void assertShardsReturnOneAtATime(SimulatedNode node) {
    for (int step = 0; step < 5; step++) {
      int previousCount = Clusters.getLedShards(node).size();
      cluster.runFor(Duration.ofSeconds(2));
      assertThat(Clusters.getLedShards(node).size() - previousCount).isBetween(0, 1);
    }
    assertThat(Clusters.getLedShards(node)).containsExactly(1, 4);
  }

  private static long countAwaitedShards(SimulatedNode node) {
    return node.getCounters().readGauges().get(PlacementService.AWAITED_SHARDS_GAUGE);
  }

  private void verifyLoads() {
    loads.forEach(IncrementLoad::stop);
    loads.forEach(load -> load.verifyAllCommitted(Clusters.HANDOVER_LATENCY));
  }

  private long countHandovers() {
    return cluster.getCounters().getOrDefault("replication.leadership_transfers", 0L);
  }

  private static List<Integer> countLedShards(List<SimulatedNode> nodes) {
    return nodes.stream().map(node -> Clusters.getLedShards(node).size()).toList();
  }
}
