package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.node.ClusterNetwork;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An idle node caches small classes before any event asks for them. */
class CacheWarmingTest {
  private static final int NODE_COUNT = 6;

  /** More than one page, if the children live with their owner. */
  private static final int CHILD_COUNT = 600;

  private static final Duration WARMING_DURATION = Duration.ofSeconds(3);
  private static final Ref<TreeNode> ROOT = Ref.of(TreeNode.class, "root");

  private SimulatedCluster cluster;

  @ParameterizedTest
  @EnumSource(PlacementPolicy.class)
  void firstEventsAfterAnImportNeedNoFetch(PlacementPolicy placement) {
    importTree(
        Clusters.createBuilder(NODE_COUNT).configureNodes(node -> node.setPlacement(placement)));
    cluster.runFor(WARMING_DURATION);

    assertThat(countFetchesOfReads()).isZero();
  }

  @Test
  void firstEventsAfterARestartOfEveryNodeNeedNoFetch() {
    importTree(Clusters.createBuilder(NODE_COUNT));
    cluster.runUntilSettled();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runUntilSettled();
    cluster.runFor(WARMING_DURATION);

    assertThat(countFetchesOfReads()).isZero();
  }

  @Test
  void firstEventsOnANodeThatLeadsAgainNeedNoFetch() {
    importTree(Clusters.createBuilder(NODE_COUNT));
    cluster.runFor(WARMING_DURATION);
    SimulatedNode node =
        cluster.getNodes().stream()
            .filter(candidate -> !candidate.equals(cluster.awaitLeader(ROOT)))
            .findFirst()
            .orElseThrow();
    node.losePower();
    cluster.runFor(WARMING_DURATION);
    node.restart();
    cluster.runUntilSettled();
    Clusters.waitUntil(cluster, "the node leads", () -> Clusters.getLedShards(node).size() == 2);
    cluster.runFor(WARMING_DURATION);

    assertThat(countFetchesOfReads()).isZero();
  }

  @Test
  void eventsRightAfterAHandoverNeedNoFetch() {
    importTree(
        Clusters.createBuilder(NODE_COUNT).configureNodes(node -> node.setBalancerEnabled(false)));
    cluster.runFor(WARMING_DURATION);
    int shard = cluster.findHomeShard(ROOT);
    SimulatedNode successor = Clusters.getFollowers(cluster, shard).getFirst();
    long warmedCount = getCounter("cache.warmed_contexts");
    Clusters.editMap(cluster, new MapEditRequest.MoveLeader(shard, successor.getAddress()));
    cluster.runUntil(
        () -> cluster.findLeader(shard).equals(Optional.of(successor)), "the handover");

    assertThat(countFetchesOfReads()).isZero();
    assertThat(getCounter("cache.warmed_contexts")).isEqualTo(warmedCount);
  }

  @Test
  void busyNodesAreNotWarmed() {
    importTree(Clusters.createBuilder(NODE_COUNT));
    PacketFilter traffic = copyWarmingMessages();
    long endNs = cluster.getSimulation().getNowNs() + WARMING_DURATION.toNanos();
    while (cluster.getSimulation().getNowNs() < endNs) {
      listShards().forEach(shard -> readChild(shard, 0));
    }

    assertThat(traffic.getPackets()).isEmpty();
  }

  @Test
  void warmingStopsUntilMuchHasChanged() {
    importTree(Clusters.createBuilder(NODE_COUNT));
    cluster.runFor(WARMING_DURATION);
    PacketFilter traffic = copyWarmingMessages();
    incrementChildren(10);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(traffic.getPackets()).isEmpty();

    incrementChildren(CHILD_COUNT);
    cluster.runFor(WARMING_DURATION);
    long stalePlanCount = getCounter("event.stale_plans");
    assertThat(countFetchesOfReads()).isZero();
    assertThat(getCounter("event.stale_plans")).isEqualTo(stalePlanCount);
  }

  @Test
  void nodesAskOnlyTheShardsThatHaveSelectedContexts() {
    int nodeCount = 24;
    cluster = Clusters.createBuilder(nodeCount).start();
    PacketFilter traffic = copyWarmingMessages();
    cluster.getClient().create(TreeNode::new, ROOT.getId());
    cluster.getClient().call(ROOT, TreeNode::addChildren, CHILD_COUNT);
    cluster.runFor(WARMING_DURATION);

    // Every shard has directory entries, and one has the contexts.
    assertThat(
            traffic.getPackets().stream()
                .map(packet -> List.of(packet.sender(), packet.destination()))
                .distinct())
        .hasSizeLessThanOrEqualTo(4 * nodeCount);
    assertThat(countFetchesOfReads()).isZero();
  }

  @Test
  void emptyClusterSendsNoCensus() {
    cluster = Clusters.createBuilder(NODE_COUNT).start();
    PacketFilter traffic = copyWarmingMessages();
    cluster.getNodes().getFirst().losePower();
    cluster.runFor(WARMING_DURATION);

    assertThat(traffic.getPackets()).isEmpty();
  }

  @Test
  void staleCopyCostsOneRunLikeAMiss() {
    importTree(Clusters.createBuilder(NODE_COUNT));
    cluster.runFor(WARMING_DURATION);
    incrementChildren(1);
    int homeShard = cluster.findHomeShard(ROOT);
    int remoteShard =
        listShards().stream()
            .filter(shard -> !cluster.awaitLeader(shard).equals(cluster.awaitLeader(homeShard)))
            .findFirst()
            .orElseThrow();
    long runCount = getCounter("event.runs");
    long fetchCount = getCounter("cache.fetches");

    assertThat(readChild(remoteShard, 0)).isEqualTo(1);
    assertThat(getCounter("event.runs")).isEqualTo(runCount + 2);
    assertThat(getCounter("cache.fetches")).isEqualTo(fetchCount);
  }

  @Test
  void classThatExceedsTheCacheIsNotWarmed() {
    ProtocolOptions defaults = ProtocolOptions.DEFAULT;
    ProtocolOptions options =
        new ProtocolOptions(
            defaults.disabledFeatures(),
            defaults.outcomeEpochNs(),
            defaults.standingReadThreshold(),
            /* cacheCapacityBytes= */ 256 << 10,
            defaults.heapBytes(),
            defaults.returnPeriodNs(),
            defaults.storeLayout(),
            defaults.onePhaseBusyPercent());
    importTree(
        Clusters.createBuilder(NODE_COUNT)
            .configureNodes(node -> node.setProtocolOptions(options)));
    cluster.runFor(WARMING_DURATION);

    assertThat(getCounter("cache.warmed_contexts")).isZero();
    assertThat(countFetchesOfReads()).isPositive();
  }

  private void importTree(SimulatedCluster.Builder builder) {
    cluster = builder.start();
    cluster.getClient().create(TreeNode::new, ROOT.getId());
    cluster.getClient().call(ROOT, TreeNode::addChildren, CHILD_COUNT);
  }

  private void incrementChildren(int childCount) {
    for (int index = 0; index < childCount; index++) {
      cluster
          .getClient()
          .withShard(cluster.findHomeShard(ROOT))
          .call(getChild(index), TreeNode::incrementCount);
    }
  }

  /** Reads every child once, from all shards in turn. */
  private long countFetchesOfReads() {
    long fetchCount = getCounter("cache.fetches");
    for (int index = 0; index < CHILD_COUNT; index++) {
      readChild(index % cluster.getShardCount(), index);
    }
    return getCounter("cache.fetches") - fetchCount;
  }

  private int readChild(int coordinatorShard, int index) {
    return cluster
        .getClient()
        .withShard(coordinatorShard)
        .call(getChild(index), TreeNode::getCount);
  }

  private static Ref<TreeNode> getChild(int index) {
    return Ref.of(TreeNode.class, ROOT.getId() + "." + index);
  }

  private List<Integer> listShards() {
    return IntStream.range(0, cluster.getShardCount()).boxed().toList();
  }

  private long getCounter(String name) {
    return cluster.getCounters().getOrDefault(name, 0L);
  }

  private PacketFilter copyWarmingMessages() {
    return cluster
        .getNetwork()
        .copyPackets(packet ->
            packet.channel() == Channel.COMMIT
                && ClusterNetwork.decodeCommitMessage(packet.payload()).message()
                    instanceof ShardMessage.Warming);
  }
}
