package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Delayed messages must not convince a node with an old disk that its replica is new. */
class StaleFoundingTest {
  private static final int MAP_UPDATE_TAG = 4;
  private static final int POLL_TAG = 5;
  private static final int ADDED_SHARD = 6;

  @Test
  void oldDiskLosesNoWriteOfAnAddedShard() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    List<Ref<TreeNode>> roots =
        IntStream.range(0, 60)
            .mapToObj(index -> cluster.getClient().create(TreeNode::new, "root" + index))
            .toList();
    SimulatedNode restored = Clusters.getFollowers(cluster, ClusterMap.METADATA_SHARD).getFirst();
    SimulatedDisk.Image oldImage = restored.getDisk().copyImage();
    PacketFilter polls = holdMessages(cluster, restored, POLL_TAG);
    cluster.runUntil(polls::hasPackets, "a poll is delayed");
    polls.stopCapture();
    cluster.runFor(Duration.ofSeconds(2));
    PacketFilter updates = holdMessages(cluster, restored, MAP_UPDATE_TAG);
    Clusters.editMap(cluster, new MapEditRequest.AddShards(7));
    cluster.runUntil(updates::hasPackets, "the founding map is delayed");
    updates.stopCapture();
    cluster.runUntil(() -> cluster.getShardLayout().openShardCount() == 7, "the shard is open");
    cluster.runFor(Duration.ofSeconds(5));
    Ref<TreeNode> root =
        roots.stream()
            .filter(ref -> cluster.findHomeShard(ref) == ADDED_SHARD)
            .findFirst()
            .orElseThrow();
    SimulatedNode leader = cluster.awaitLeader(ADDED_SHARD);
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(node -> !node.equals(restored)).toList();
    SimulatedNode current = leader.equals(restored) ? others.getFirst() : leader;
    SimulatedNode lagging =
        others.stream().filter(node -> !node.equals(current)).findFirst().orElseThrow();

    lagging.isolate();
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getClient().call(root, TreeNode::incrementCount);
    assertThat(cluster.getClient().call(root, TreeNode::getCount)).isEqualTo(1);
    current.isolate();
    restored.losePower();
    restored.getDisk().restoreImage(oldImage);
    restored.restart();
    cluster.runFor(Duration.ofMillis(200));
    cluster.getNetwork().injectPacket(polls.getPackets().getFirst());
    cluster.getNetwork().injectPacket(updates.getPackets().getFirst());
    cluster.runFor(Duration.ofMillis(200));
    cluster.healPartitions();
    current.isolate();
    cluster.runFor(Duration.ofSeconds(4));
    cluster.healPartitions();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getClient().call(root, TreeNode::getCount)).isEqualTo(1);
  }

  private static PacketFilter holdMessages(SimulatedCluster cluster, SimulatedNode node, int tag) {
    return cluster
        .getNetwork()
        .holdPackets(
            packet -> packet.destination().equals(node.getAddress()) && hasTag(packet, tag));
  }

  private static boolean hasTag(Packet packet, int tag) {
    return packet.channel() == Channel.CLUSTER && packet.payload()[Long.BYTES] == tag;
  }
}
