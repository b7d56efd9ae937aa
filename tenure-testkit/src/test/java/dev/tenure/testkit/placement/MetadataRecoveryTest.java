package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The metadata group is recovered from a replica that has missed the move of a whole shard. */
class MetadataRecoveryTest {
  private static final int SHARD = 1;

  /**
   * @param lateCount how many of the shard's hosts are down until its outdated assignment has a
   *     version above that in their logs
   * @param areHostsNew whether they joined after the survivor's last map
   */
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "3, false", "0, true", "1, true", "3, true"})
  void shardThatLostNoNodeKeepsItsData(int lateCount, boolean areHostsNew) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(Clusters.APPLICATION)
            .setNodeCount(9)
            .configureNodes(config -> config.setShardCount(9).setBalancerEnabled(false))
            .start();
    cluster.runFor(Duration.ofSeconds(3));
    Ref<TreeNode> counter = Clusters.createOnShard(cluster, SHARD);
    cluster.getClient().call(counter, TreeNode::incrementCount);
    List<SimulatedNode> metadataNodes = Clusters.getReplicas(cluster, ClusterMap.METADATA_SHARD);
    List<SimulatedNode> sources = Clusters.getReplicas(cluster, SHARD);
    SimulatedNode survivor = metadataNodes.getLast();
    survivor.crash();
    List<SimulatedNode> destinations =
        areHostsNew
            ? Stream.generate(cluster::addNode).limit(sources.size()).toList()
            : Clusters.getReplicas(cluster, 2);
    cluster.runFor(Duration.ofSeconds(2));
    for (int index = 0; index < sources.size(); index++) {
      moveReplica(cluster, sources.get(index).getAddress(), destinations.get(index).getAddress());
    }
    cluster.runFor(Duration.ofSeconds(1));
    metadataNodes.forEach(SimulatedNode::crash);
    // No peer may tell the survivor of the newer map.
    survivor.isolate();
    survivor.restart();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(Clusters.recoverShard(cluster, survivor, ClusterMap.METADATA_SHARD).getText())
        .isEmpty();
    cluster.runFor(Duration.ofSeconds(1));
    List<SimulatedNode> lateNodes = destinations.subList(0, lateCount);
    lateNodes.forEach(SimulatedNode::crash);
    cluster.healPartitions();
    cluster.runFor(Duration.ofSeconds(5));
    Clusters.editMap(cluster, new MapEditRequest.MoveLeader(SHARD, sources.getLast().getAddress()));
    lateNodes.forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getClient().call(counter, TreeNode::getCount)).isEqualTo(1);
    Clusters.waitUntil(
        cluster,
        "only the assigned nodes store the shard",
        () ->
            Clusters.getMap(cluster).getAssignment(SHARD).retiring().isEmpty()
                && cluster.getNodes().stream()
                    .filter(node -> node.isRunning() && node.getReplicaStatus(SHARD) != null)
                    .allMatch(sources::contains));
    assertThat(cluster.getClient().call(counter, TreeNode::getCount)).isEqualTo(1);
    assertThat(Clusters.getMap(cluster).getActiveMembers())
        .extracting(member -> member.address())
        .containsAll(destinations.stream().map(SimulatedNode::getAddress).toList());
  }

  @Test
  void lostNodesThatWereDrainedLeaveAgainWhenTheyReturn() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    cluster.runUntilSettled();
    SimulatedNode survivor = cluster.getNodes().getFirst();
    List<SimulatedNode> lostNodes = List.copyOf(cluster.getNodes().subList(1, 3));
    List<Address> lostAddresses = lostNodes.stream().map(SimulatedNode::getAddress).toList();
    lostNodes.forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(3));
    for (int shard : survivor.getNode().getReplicationHost().getGroups()) {
      assertThat(Clusters.recoverShard(cluster, survivor, shard).getText()).isEmpty();
    }
    new AdminConnection(cluster).reconcileShards();
    cluster.addNode();
    cluster.addNode();
    cluster.runFor(Duration.ofSeconds(10));
    Clusters.editMap(cluster, new MapEditRequest.SetDraining(lostAddresses, true));
    Clusters.waitUntil(
        cluster, "the drain has ended", () -> Clusters.getMap(cluster).members().size() == 3);

    lostNodes.forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(Clusters.getMap(cluster).getProcesses()).doesNotContainAnyElementsOf(lostAddresses);
    assertThat(lostNodes).allMatch(node -> node.getReplicaStatus(SHARD) == null);
  }

  private static void moveReplica(SimulatedCluster cluster, Address source, Address destination) {
    Clusters.editMap(cluster, new MapEditRequest.MoveReplica(SHARD, source, destination));
    Clusters.waitUntil(
        cluster,
        "the map has dropped " + source,
        () -> !Clusters.getMap(cluster).getAssignment(SHARD).isHostedBy(source));
  }
}
