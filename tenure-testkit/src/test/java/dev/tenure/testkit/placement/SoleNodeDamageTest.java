package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Damages each frame of a sole node's log in turn, and follows the runbook. */
class SoleNodeDamageTest {
  private static final int SHARD = 0;
  private static final int INCREMENT_COUNT = 5;
  private static final int LENGTH_OFFSET = 4;

  private record FrameEnd(String file, int offset) {}

  @Test
  void summarizedDamageStopsOnlyTheGroupsInTheFrame() {
    assertThat(recoverFromEachFrame(Duration.ofSeconds(1)))
        .contains(List.of(), List.of(SHARD), List.of(ClusterMap.METADATA_SHARD));
  }

  @Test
  void damageWithoutALaterSummaryStopsEveryGroupUntilItIsRecovered() {
    assertThat(recoverFromEachFrame(Duration.ZERO))
        .anySatisfy(groups -> assertThat(groups).contains(ClusterMap.METADATA_SHARD, SHARD, 1));
  }

  /** Returns each distinct list of the groups that one damaged frame has stopped. */
  private static Set<List<Integer>> recoverFromEachFrame(Duration idleTime) {
    Set<List<Integer>> results = new HashSet<>();
    for (int frameIndex = 0; ; frameIndex++) {
      SimulatedCluster cluster = Clusters.startCluster(1);
      SimulatedNode node = cluster.getNodes().getFirst();
      Ref<TreeNode> counter = Clusters.createOnShard(cluster, SHARD);
      for (int count = 0; count < INCREMENT_COUNT; count++) {
        cluster.getClient().call(counter, TreeNode::incrementCount);
      }
      cluster.runFor(idleTime);
      node.losePower();
      List<FrameEnd> frames = listFrames(node.getDisk());
      // Damage to the last frame looks like a torn write.
      if (frameIndex == frames.size() - 1) {
        return results;
      }
      flipBit(node.getDisk(), frames.get(frameIndex));
      node.restart();
      cluster.runFor(Duration.ofSeconds(5));

      List<Integer> stoppedGroups = listLeaderlessGroups(cluster);
      for (int group : stoppedGroups) {
        assertThat(node.getReplicaStatus(group).problem()).contains("no intact copy");
        assertThat(Clusters.recoverShard(cluster, node, group).getText()).isEmpty();
      }
      new AdminConnection(cluster).reconcileShards();
      Clusters.waitUntil(
          cluster,
          "the node serves after damage to frame " + frameIndex,
          () -> listLeaderlessGroups(cluster).isEmpty() && node.getNode().isReady());

      if (!stoppedGroups.contains(SHARD)) {
        assertThat(cluster.getClient().call(counter, TreeNode::getCount))
            .as("the count after damage to frame %d", frameIndex)
            .isEqualTo(INCREMENT_COUNT);
      }
      cluster
          .getClient()
          .call(cluster.getClient().create(TreeNode::new, "new"), TreeNode::incrementCount);
      results.add(stoppedGroups);
    }
  }

  private static List<Integer> listLeaderlessGroups(SimulatedCluster cluster) {
    return Clusters.getMap(cluster).getShardIds().stream()
        .filter(group -> cluster.findLeader(group).isEmpty())
        .toList();
  }

  private static List<FrameEnd> listFrames(SimulatedDisk disk) {
    List<FrameEnd> frames = new ArrayList<>();
    for (String file : disk.listFiles().stream().filter(name -> name.startsWith("log-")).toList()) {
      ByteBuffer contents = ByteBuffer.wrap(disk.getContents(file));
      int offset = 0;
      while (offset + LENGTH_OFFSET + Integer.BYTES <= contents.limit()
          && contents.getInt(offset + LENGTH_OFFSET) > 0) {
        offset += contents.getInt(offset + LENGTH_OFFSET);
        frames.add(new FrameEnd(file, offset));
      }
    }
    return frames;
  }

  private static void flipBit(SimulatedDisk disk, FrameEnd frame) {
    byte[] contents = disk.getContents(frame.file());
    contents[frame.offset() - 1] ^= 1;
    disk.setContents(frame.file(), contents);
  }
}
