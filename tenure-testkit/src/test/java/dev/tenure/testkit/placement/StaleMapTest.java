package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard's replicas move while some of them receive no cluster map. */
class StaleMapTest {
  /** Its replicas share no node with the metadata group. */
  private static final int SHARD = 1;

  private final SimulatedCluster cluster = startCluster();
  private final SimulatedNode spare = cluster.getNodes().getFirst();
  private final SimulatedNode leader = cluster.awaitLeader(SHARD);
  private final List<SimulatedNode> followers = Clusters.getFollowers(cluster, SHARD);
  private final SimulatedNode movedFollower = followers.getFirst();
  private final SimulatedNode otherFollower = followers.getLast();

  @Test
  void lateMapDoesNotDeleteAReplicaThatIsAVoterAgain() {
    Ref<TreeNode> counter = Clusters.createOnShard(cluster, SHARD);
    PacketFilter maps = holdMaps(movedFollower);
    moveReplica(movedFollower, spare);
    moveReplica(spare, movedFollower);
    otherFollower.isolate();
    cluster.getClient().call(counter, TreeNode::incrementCount);
    leader.losePower();

    for (Packet packet : maps.getPackets()) {
      cluster.getNetwork().injectPacket(packet);
      cluster.runFor(Duration.ofMillis(50));
    }
    maps.stopCapture();
    Clusters.restartEmpty(leader);
    cluster.healPartitions();

    assertThat(cluster.getClient().call(counter, TreeNode::getCount)).isEqualTo(1);
    cluster.checkInvariants();
  }

  @Test
  void leaderWithAStaleMapDoesNotUndoAMove() {
    holdMaps(movedFollower);
    holdMaps(otherFollower);
    moveReplica(movedFollower, spare);

    leader.getNode().getReplicationHost().transferLeadership(SHARD, otherFollower.getAddress());
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.awaitLeader(SHARD)).isEqualTo(otherFollower);
    assertThat(otherFollower.getReplicaStatus(SHARD).voters())
        .containsExactlyInAnyOrder(
            leader.getAddress(), otherFollower.getAddress(), spare.getAddress());
  }

  private static SimulatedCluster startCluster() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(Clusters.APPLICATION)
            .setNodeCount(6)
            .configureNodes(config -> config.setBalancerEnabled(false))
            .start();
    cluster.runFor(Duration.ofSeconds(3));
    return cluster;
  }

  private PacketFilter holdMaps(SimulatedNode node) {
    return cluster
        .getNetwork()
        .holdPackets(packet ->
            packet.channel() == Channel.CLUSTER && packet.destination().equals(node.getAddress()));
  }

  private void moveReplica(SimulatedNode source, SimulatedNode destination) {
    Clusters.editMap(
        cluster,
        new MapEditRequest.MoveReplica(SHARD, source.getAddress(), destination.getAddress()));
    Clusters.waitUntil(
        cluster,
        "the map has dropped " + source,
        () -> !Clusters.getMap(cluster).getAssignment(SHARD).isHostedBy(source.getAddress()));
  }
}
