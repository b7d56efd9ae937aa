package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.RefusedException;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.SimulatedDisk.Health;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When requests to a shard without a leader are refused. All times are simulated. */
class MajorityLossTest {
  private static final int SHARD = 1;

  private final SimulatedCluster cluster = Clusters.startCluster(6);
  private final Ref<TreeNode> counter = Clusters.createOnShard(cluster, SHARD);
  private final SimulatedNode leader = cluster.awaitLeader(SHARD);
  private final List<SimulatedNode> followers = Clusters.getFollowers(cluster, SHARD);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesEarlyAndServesAgainWhenTheMajorityReturns(boolean isLeaderLost) {
    List<SimulatedNode> lostNodes =
        List.of(followers.getFirst(), isLeaderLost ? leader : followers.getLast());
    lostNodes.forEach(SimulatedNode::crash);
    // A request that the leader admits before it detects the loss is unknown instead.
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(measureRefusal()).isLessThan(Duration.ofSeconds(2));
    assertThat(measureRefusal()).isLessThan(Duration.ofMillis(500));

    lostNodes.forEach(SimulatedNode::restart);
    cluster.awaitLeader(SHARD);
    cluster.getClient().call(counter, TreeNode::incrementCount);
    assertThat(cluster.getClient().call(counter, TreeNode::getCount)).isEqualTo(1);
  }

  @Test
  void requestWithAnIdempotencyKeyWaitsForTheMajority() {
    followers.forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(1));
    var outcome = cluster.getClient().withIdempotencyKey("key").submit(counter, TreeNode::getCount);
    cluster.runFor(Duration.ofSeconds(5));
    followers.forEach(SimulatedNode::restart);

    assertThat(cluster.await(outcome).getOrThrow()).isZero();
  }

  @Test
  void refusesNothingWhileOneReplicaIsPausedOrIsolated() {
    IncrementLoad load = new IncrementLoad(cluster, List.of(counter));
    leader.pause();
    cluster.runFor(Duration.ofSeconds(5));
    leader.resume();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.awaitLeader(SHARD).isolate();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.healPartitions();

    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
  }

  @Test
  void leaderlessReplicaCausesNoRefusalWhileAnotherHasALeader() {
    followers.getFirst().isolate();
    cluster
        .getNetwork()
        .partition(
            List.of(leader.getAddress()), List.of(cluster.getClients().getFirst().getAddress()));
    cluster.runFor(Duration.ofSeconds(1));
    var outcome = cluster.getClient().submit(counter, TreeNode::getCount);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.healPartitions();

    assertThat(cluster.await(outcome).getOrThrow()).isZero();
  }

  @Test
  void electionThatWaitsForStalledDisksCausesNoRefusal() {
    leader.crash();
    followers.forEach(node -> node.getDisk().setHealth(Health.STALLED));
    cluster.runFor(Duration.ofSeconds(1));
    var outcome = cluster.getClient().submit(counter, TreeNode::getCount);
    cluster.runFor(Duration.ofSeconds(3));
    followers.forEach(node -> node.getDisk().setHealth(Health.WORKING));

    assertThat(cluster.await(outcome).getOrThrow()).isZero();
  }

  @Test
  void silenceOfAllReplicasCausesNoEarlyRefusal() {
    List<SimulatedNode> replicas = Clusters.getReplicas(cluster, SHARD);
    replicas.forEach(SimulatedNode::pause);
    cluster.runFor(Duration.ofSeconds(1));
    var outcome = cluster.getClient().submit(counter, TreeNode::getCount);
    cluster.runFor(Duration.ofSeconds(5));
    replicas.forEach(SimulatedNode::resume);

    assertThat(cluster.await(outcome).getOrThrow()).isZero();
  }

  private Duration measureRefusal() {
    Instant start = cluster.getTime();
    assertThatThrownBy(() -> cluster.getClient().call(counter, TreeNode::incrementCount))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("no majority: shard " + SHARD);
    return Duration.between(start, cluster.getTime());
  }
}
