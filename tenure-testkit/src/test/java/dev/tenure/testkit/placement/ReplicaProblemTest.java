package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.RefusedException;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.core.replication.ReplicationOptions;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** A node whose replicas cannot do their work says so, and becomes ready again by itself. */
class ReplicaProblemTest {
  private static final int SHARD = 1;

  private final SimulatedCluster cluster =
      Clusters.createBuilder(3)
          .configureNodes(config -> config.setReplicationOptions(ReplicationOptions.SMALL))
          .start();
  private final Ref<TreeNode> counter = Clusters.createOnShard(cluster, SHARD);
  private final SimulatedNode leader = cluster.awaitLeader(SHARD);
  private final List<SimulatedNode> followers = Clusters.getFollowers(cluster, SHARD);

  @Test
  void survivorOfALostMajorityReportsIt() {
    followers.forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(5));
    assertThatThrownBy(() -> cluster.getClient().call(counter, TreeNode::incrementCount))
        .isInstanceOf(RefusedException.class);

    NodeStatus status = leader.getNode().getStatus();
    assertThat(status.problem()).contains("has no leader: no majority");
    assertThat(status.gauges().get("replication.leaderless_replicas")).isPositive();
    assertThat(status.counters().get("routing.no_majority_replies")).isPositive();

    followers.forEach(SimulatedNode::restart);
    Clusters.waitUntil(cluster, "the survivor is ready", leader.getNode()::isReady);
  }

  @Test
  void leaderOfAnIdleShardCountsItsSilentVoter() {
    LongSupplier shardCount =
        () -> leader.getNode().getStatus().gauges().get("replication.under_replicated_shards");
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(shardCount.getAsLong()).isZero();

    followers.getFirst().crash();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(shardCount.getAsLong()).isPositive();

    followers.getFirst().restart();
    Clusters.waitUntil(cluster, "no shard lacks a voter", () -> shardCount.getAsLong() == 0);
  }

  @Test
  void followerThatCannotStoreASnapshotReportsIt() {
    SimulatedNode follower = followers.getFirst();
    follower.getDisk().setUnwritableFiles(SnapshotFile::isSnapshotName);
    follower.isolate();
    for (int count = 0; count < 500; count++) {
      cluster.getClient().call(counter, TreeNode::incrementCount);
    }
    cluster.runFor(Duration.ofSeconds(1));
    cluster.healPartitions();
    cluster.runFor(Duration.ofSeconds(5));

    NodeStatus status = follower.getNode().getStatus();
    assertThat(status.problem()).contains("has not stored what its leader has committed");
    assertThat(status.gauges().get("replication.lagging_replicas")).isPositive();

    follower.getDisk().setUnwritableFiles(_ -> false);
    Clusters.waitUntil(cluster, "the follower is ready", follower.getNode()::isReady);
    followers.getLast().crash();
    cluster.getClient().call(counter, TreeNode::incrementCount);
    assertThat(cluster.getClient().call(counter, TreeNode::getCount)).isEqualTo(501);
  }
}
