package dev.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.core.replication.ReplicationHost;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.system.issues.MapEditCommands;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovered map must distinguish a node that it has removed from one that it never had. */
class DrainedNodeRejoinTest {
  @Test
  void drainedNodeThatMissedAMetadataRecoveryStaysRemoved() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Vertex.class))
            .setNodeCount(6)
            .configureNodes(config -> config.setShardCount(2).setBalancerEnabled(false))
            .start();
    cluster.runFor(Duration.ofSeconds(3));
    List<SimulatedNode> metadataNodes =
        cluster.getNodes().stream()
            .filter(node -> node.getReplicaStatus(ClusterMap.METADATA_SHARD) != null)
            .toList();
    SimulatedNode survivor = metadataNodes.getLast();
    List<SimulatedNode> lostNodes = metadataNodes.subList(0, 2);
    SimulatedNode drainedNode =
        cluster.getNodes().stream()
            .filter(node -> !metadataNodes.contains(node))
            .findFirst()
            .orElseThrow();
    drainedNode.crash();
    lostNodes.forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(3));
    ReplicationHost replication = survivor.getNode().getReplicationHost();
    survivor.execute(() -> replication.getGroups().forEach(replication::forceSoleMembership));
    cluster.runFor(Duration.ofSeconds(3));
    lostNodes.forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(10));
    new AdminConnection(cluster).reconcileShards();
    MapEditCommands.commitEdit(
        cluster, new MapEditRequest.SetDraining(List.of(drainedNode.getAddress()), true));
    cluster.runUntil(
        () -> survivor.getNode().getMap().findMember(drainedNode.getAddress()) == null,
        "the drain has ended");

    drainedNode.restart();
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(survivor.getNode().getMap().getActiveMembers())
        .extracting(Member::address)
        .as("active members after the restart")
        .doesNotContain(drainedNode.getAddress());
  }
}
