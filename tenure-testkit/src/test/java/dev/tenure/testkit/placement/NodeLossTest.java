package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeLossTest {
  private final SimulatedCluster cluster = Clusters.startCluster(6);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildsTheReplicasOfANodeThatIsGoneOrHasAFullDisk(boolean isDiskFull) {
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);
    SimulatedNode lostNode = cluster.awaitLeader(ClusterMap.METADATA_SHARD);
    SimulatedNode formerPeer = Clusters.getReplicas(cluster, ClusterMap.METADATA_SHARD).getLast();

    if (isDiskFull) {
      lostNode.getDisk().setHealth(SimulatedDisk.Health.FULL);
    } else {
      lostNode.crash();
    }
    Clusters.waitUntil(
        cluster,
        "the node has no replica",
        () -> Clusters.getMap(cluster).getHostedShards(lostNode.getAddress()).isEmpty());
    lostNode.crash();
    formerPeer.crash();
    cluster.runFor(Duration.ofSeconds(3));

    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
  }

  @Test
  void usesAFailedNodeAgainWhenItReturnsWithItsOldData() {
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);
    SimulatedNode node = cluster.getNodes().getLast();
    node.crash();
    Clusters.waitUntil(
        cluster,
        "the node has no replica",
        () -> Clusters.getMap(cluster).getHostedShards(node.getAddress()).isEmpty());

    node.restart();
    Clusters.waitUntil(
        cluster, "all nodes are balanced", () -> Clusters.isBalanced(cluster.getNodes(), 12));

    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
  }

  @Test
  void returnsLeadershipOnlyToANodeThatStaysUp() {
    SimulatedNode node = cluster.getNodes().getLast();
    for (int count = 0; count < 5; count++) {
      node.crash();
      cluster.runFor(Duration.ofSeconds(2));
      node.restart();
      cluster.runFor(Duration.ofSeconds(8));
      assertThat(Clusters.getLedShards(node)).isEmpty();
    }

    cluster.runFor(Duration.ofSeconds(5));

    assertThat(Clusters.getLedShards(node)).hasSize(2);
  }

  @Test
  void restartsNodesAndFailsOverWhileTheMetadataGroupIsDown() {
    IncrementLoad load = IncrementLoad.startOnShards(cluster, IntStream.of(1));
    Clusters.getReplicas(cluster, ClusterMap.METADATA_SHARD).forEach(SimulatedNode::crash);

    for (int count = 0; count < 3; count++) {
      SimulatedNode leader = cluster.awaitLeader(1);
      leader.crash();
      cluster.runFor(Duration.ofSeconds(2));
      leader.restart();
      cluster.runUntil(() -> leader.getNode().isReady(), leader + " is ready");
    }

    assertThat(cluster.findLeader(ClusterMap.METADATA_SHARD)).isEmpty();
    Clusters.getReplicas(cluster, ClusterMap.METADATA_SHARD).forEach(SimulatedNode::restart);
    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
  }

  @Test
  void doesNotRestartAShardEmptyAfterAllItsDisksAreLostUnlessForced() {
    List<SimulatedNode> replicas = Clusters.getReplicas(cluster, 1);
    replicas.forEach(Clusters::restartEmpty);

    cluster.runFor(Duration.ofSeconds(30));
    assertThat(cluster.findLeader(1)).isEmpty();

    Clusters.recoverShard(cluster, replicas.getFirst(), 1);
    assertThat(cluster.awaitLeader(1)).isEqualTo(replicas.getFirst());
  }

  @Test
  void recoversShardsAndTheMetadataGroupFromOneSurvivor() {
    Ref<TreeNode> counter = Clusters.createOnShard(cluster, 0);
    cluster.getClient().call(counter, TreeNode::incrementCount);
    cluster.runUntilSettled();
    List<SimulatedNode> replicas = Clusters.getReplicas(cluster, ClusterMap.METADATA_SHARD);
    SimulatedNode survivor = replicas.getLast();
    assertThat(Clusters.recoverShard(cluster, survivor, 0).getText()).contains("needs no recovery");
    replicas.subList(0, 2).forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(20));

    for (int shard : survivor.getNode().getReplicationHost().getGroups()) {
      assertThat(Clusters.recoverShard(cluster, survivor, shard).getText()).isEmpty();
    }
    new AdminConnection(cluster).reconcileShards();
    Clusters.waitUntil(
        cluster,
        "the other nodes hold every shard",
        () ->
            Clusters.isBalanced(
                cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList(), 12));

    assertThat(cluster.getClient().call(counter, TreeNode::getCount)).isEqualTo(1);
    cluster.checkInvariants();
  }
}
