package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrowthTest {
  @Test
  void threeNodesGrowToTwelveUnderLoad() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    TenureClient client = cluster.getClient();
    List<Ref<TreeNode>> roots = createRoots(cluster, 480);
    IncrementLoad load = new IncrementLoad(cluster, roots, 500);

    IntStream.range(3, 12).forEach(_ -> cluster.addNode());
    waitUntilOpen(cluster, 24);
    cluster.runFor(Duration.ofSeconds(6));

    load.verifyAllCommitted(Clusters.HANDOVER_LATENCY);
    assertThat(cluster.getShardLayout()).isEqualTo(new ShardLayout(6, 24, 24));
    assertThat(Clusters.isBalanced(cluster.getNodes(), 24)).isTrue();
    assertThat(roots).allMatch(root -> cluster.findHomeShard(root) == client.getHashShard(root));
    assertThat(roots.stream().map(cluster::findHomeShard).distinct()).hasSize(24);
    // A client that has never seen a context sends its event to the right shard.
    TenureClient newClient = new TenureClient(cluster.addClient());
    assertThat(roots)
        .map(root -> cluster.await(newClient.submit(root, TreeNode::incrementCount)))
        .allMatch(
            outcome -> outcome instanceof Outcome.Committed<?> event && event.shardCount() == 1);
  }

  @Test
  void membersMoveWithTheirOwnerAlthoughLeadersCrash() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    List<Ref<TreeNode>> roots = createRoots(cluster, 12);
    roots.forEach(root -> cluster.getClient().call(root, TreeNode::addChildren, 300));

    Clusters.editMap(cluster, new MapEditRequest.AddShards(18));
    cluster.runUntil(() -> countRedistributed(cluster) > 0, "the first members have moved");
    SimulatedNode node = cluster.getNodes().getFirst();
    node.crash();
    assertThat(countRedistributed(cluster)).isLessThan(300);
    cluster.runFor(Duration.ofSeconds(2));
    node.restart();
    cluster.checkInvariants();

    assertThat(roots).anyMatch(root -> cluster.findHomeShard(root) >= 6);
    for (Ref<TreeNode> root : roots) {
      assertThat(IntStream.range(0, 300))
          .map(index -> cluster.findHomeShard(Ref.of(TreeNode.class, root.getId() + "." + index)))
          .containsOnly(cluster.getClient().getHashShard(root));
    }
  }

  @Test
  void idempotencyKeysAndListingsSpanTheGrowth() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    TenureClient client = cluster.getClient();
    List<Ref<TreeNode>> roots = createRoots(cluster, 40);
    roots.forEach(root -> incrementOnce(client, root));

    Clusters.editMap(cluster, new MapEditRequest.AddShards(18));
    waitUntilOpen(cluster, 18);
    cluster.runUntilSettled();
    TenureClient newClient = new TenureClient(cluster.addClient());
    roots.forEach(root -> incrementOnce(newClient, root));
    List<Ref<TreeNode>> laterRoots =
        IntStream.range(0, 40)
            .mapToObj(index -> newClient.create(TreeNode::new, "later" + index))
            .toList();

    assertThat(roots).map(root -> client.call(root, TreeNode::getCount)).containsOnly(1);
    assertThat(laterRoots)
        .allMatch(root -> cluster.findHomeShard(root) == newClient.getHashShard(root));
    assertThat(newClient.listContexts(TreeNode.class)).hasSize(80).doesNotHaveDuplicates();
  }

  /** Its store, and the messages that it receives, name shards that its map lacks. */
  @Test
  void nodeWithAMapFromBeforeTheGrowthLeadsCorrectly() {
    SimulatedCluster cluster = Clusters.startCluster(6);
    List<Ref<TreeNode>> roots = createRoots(cluster, 120);
    SimulatedNode staleNode = cluster.getNodes().getLast();
    Clusters.editMap(cluster, new MapEditRequest.AddShards(13));
    PacketFilter maps =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.channel() == Channel.CLUSTER
                    && packet.destination().equals(staleNode.getAddress()));
    IncrementLoad load = new IncrementLoad(cluster, roots, 200);

    cluster.runUntil(() -> countRedistributed(cluster) > 0, "a context has moved");
    assertThat(staleNode.getNode().getMap().shardLayout().openShardCount()).isEqualTo(12);
    cluster.runFor(Duration.ofSeconds(2));
    maps.releasePackets();
    cluster.runFor(Duration.ofSeconds(3));

    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
  }

  @Test
  void refusesToAddShardsOnASilentNode() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    cluster.getNodes().getLast().crash();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(Clusters.editMap(cluster, new MapEditRequest.AddShards(9)).getText())
        .contains("node2:7000 does not answer");
    assertThat(Clusters.editMap(cluster, new MapEditRequest.AddShards(5)).getText())
        .contains("must be from 6");
  }

  private static List<Ref<TreeNode>> createRoots(SimulatedCluster cluster, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> cluster.getClient().create(TreeNode::new, "root" + index))
        .toList();
  }

  private static void incrementOnce(TenureClient client, Ref<TreeNode> root) {
    client.withIdempotencyKey(root.getId()).call(root, TreeNode::incrementCount);
  }

  private static void waitUntilOpen(SimulatedCluster cluster, int shardCount) {
    cluster.runUntil(
        () -> cluster.getShardLayout().openShardCount() == shardCount, "the shards are open");
  }

  private static long countRedistributed(SimulatedCluster cluster) {
    return cluster.getNodes().stream()
        .mapToLong(
            node -> node.getCounters().getCounter("placement.contexts_redistributed").getValue())
        .sum();
  }
}
