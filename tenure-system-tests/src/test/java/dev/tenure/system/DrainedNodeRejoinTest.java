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
import dev.tenure.testkit.SimulatedLoop;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovered map must distinguish a node that it has removed from one that it never had. */
class DrainedNodeRejoinTest {
  @Test
  void drainedNodeThatMissedAMetadataRecoveryStaysRemoved() {
    assertDrainedNodeStaysRemoved(/* seed= */ 1, /* isAssignmentLost= */ false);
  }

  @Test
  void drainedNodeWithALostAssignmentStaysRemoved() {
    // The node rejoins only under some schedules.
    for (int seed = 1; seed <= 20; seed++) {
      assertDrainedNodeStaysRemoved(seed, /* isAssignmentLost= */ true);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void drainThatTheSurvivorMissedIsNotUndone(int loopCount) {
    SimulatedCluster cluster = startCluster(/* seed= */ 1, loopCount);
    SimulatedNode survivor = listMetadataNodes(cluster).getLast();
    SimulatedNode drainedNode = findNodeWithoutMetadata(cluster);
    List<SimulatedNode> otherNodes =
        cluster.getNodes().stream().filter(node -> !node.equals(survivor)).toList();
    SimulatedNode observer = listMetadataNodes(cluster).getFirst();
    survivor.crash();
    cluster.runFor(Duration.ofSeconds(3));
    drainNode(cluster, drainedNode, observer);
    otherNodes.forEach(SimulatedNode::crash);
    survivor.restart();

    recoverShards(cluster, survivor, otherNodes);

    assertThat(survivor.getNode().getMap().getActiveMembers())
        .extracting(Member::address)
        .as("active members after the recovery")
        .doesNotContain(drainedNode.getAddress());
    cluster.runUntil(
        () -> survivor.getNode().getMap().getLoops(drainedNode.getAddress()).isEmpty(),
        "the drained node has left again");
  }

  private static SimulatedCluster startCluster(long seed, int loopCount) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Vertex.class))
            .setSeed(seed)
            .setNodeCount(6)
            .setLoopCount(loopCount)
            .configureNodes(config -> config.setShardCount(2).setBalancerEnabled(false))
            .start();
    cluster.runFor(Duration.ofSeconds(3));
    return cluster;
  }

  private static List<SimulatedNode> listMetadataNodes(SimulatedCluster cluster) {
    return cluster.getNodes().stream()
        .filter(node -> node.getReplicaStatus(ClusterMap.METADATA_SHARD) != null)
        .toList();
  }

  private static SimulatedNode findNodeWithoutMetadata(SimulatedCluster cluster) {
    List<SimulatedNode> metadataNodes = listMetadataNodes(cluster);
    return cluster.getNodes().stream()
        .filter(node -> !metadataNodes.contains(node))
        .findFirst()
        .orElseThrow();
  }

  private static void recoverShards(
      SimulatedCluster cluster, SimulatedNode survivor, List<SimulatedNode> lostNodes) {
    cluster.runFor(Duration.ofSeconds(3));
    for (SimulatedLoop loop : survivor.getLoops()) {
      ReplicationHost replication = loop.getNode().getReplicationHost();
      loop.execute(() -> replication.getGroups().forEach(replication::forceSoleMembership));
    }
    cluster.runFor(Duration.ofSeconds(3));
    lostNodes.forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(10));
    new AdminConnection(cluster).reconcileShards();
  }

  private static void drainNode(
      SimulatedCluster cluster, SimulatedNode drainedNode, SimulatedNode observer) {
    MapEditCommands.commitEdit(
        cluster, new MapEditRequest.SetDraining(List.of(drainedNode.getAddress()), true));
    cluster.runUntil(
        () -> observer.getNode().getMap().findMember(drainedNode.getAddress()) == null,
        "the drain has ended");
  }

  private static void assertDrainedNodeStaysRemoved(long seed, boolean isAssignmentLost) {
    SimulatedCluster cluster = startCluster(seed, /* loopCount= */ 1);
    List<SimulatedNode> metadataNodes = listMetadataNodes(cluster);
    SimulatedNode survivor = metadataNodes.getLast();
    SimulatedNode drainedNode = findNodeWithoutMetadata(cluster);
    // Any running node would give the survivor the map with the assignment.
    List<SimulatedNode> lostNodes =
        isAssignmentLost
            ? cluster.getNodes().stream()
                .filter(node -> !node.equals(survivor) && !node.equals(drainedNode))
                .toList()
            : metadataNodes.subList(0, 2);
    if (isAssignmentLost) {
      survivor.crash();
      int shard = drainedNode.getReplicaStatus(0) != null ? 0 : 1;
      SimulatedNode source =
          cluster.getNodes().stream()
              .filter(node -> node.getReplicaStatus(shard) != null && !node.equals(drainedNode))
              .findFirst()
              .orElseThrow();
      MapEditCommands.commitEdit(
          cluster,
          new MapEditRequest.MoveReplica(
              shard, source.getAddress(), metadataNodes.getFirst().getAddress()));
      cluster.runFor(Duration.ofSeconds(3));
    }
    drainedNode.crash();
    lostNodes.forEach(SimulatedNode::crash);
    if (isAssignmentLost) {
      survivor.restart();
    }
    recoverShards(cluster, survivor, lostNodes);
    drainNode(cluster, drainedNode, survivor);

    drainedNode.restart();
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(survivor.getNode().getMap().getActiveMembers())
        .extracting(Member::address)
        .as("active members after the restart")
        .doesNotContain(drainedNode.getAddress());
  }
}
