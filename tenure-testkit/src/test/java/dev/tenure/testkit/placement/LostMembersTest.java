package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The members that a forced recovery gave up return with their data. */
class LostMembersTest {
  private static final int SHARD = 1;

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void clientThatSawTheRecoveryRejectsThemWhileTheSurvivorIsDown(int nodeCount) {
    SimulatedCluster cluster = Clusters.startCluster(nodeCount);
    Ref<TreeNode> counter = Clusters.createOnShard(cluster, SHARD);
    List<SimulatedNode> replicas = Clusters.getReplicas(cluster, SHARD);
    SimulatedNode survivor = recoverFromLastReplica(cluster, SHARD);
    cluster.getClient().call(counter, TreeNode::incrementCount);

    crashAndDrainPackets(cluster, survivor);
    replicas.subList(0, 2).forEach(SimulatedNode::restart);
    for (int count = 0; count < 3; count++) {
      assertThat(cluster.await(cluster.getClient().submit(counter, TreeNode::getCount)))
          .isNotInstanceOf(Outcome.Committed.class);
      cluster.runFor(Duration.ofSeconds(2));
    }
    survivor.restart();

    verifyRebuild(cluster, counter, survivor);
  }

  @Test
  void idleClientLearnsOfTheRecoveryFromTheLeaderThatItAlreadyKnew() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    Ref<TreeNode> counter = Clusters.createOnShard(cluster, SHARD);
    SimulatedNode survivor = cluster.awaitLeader(SHARD);
    List<SimulatedNode> lostNodes = Clusters.getFollowers(cluster, SHARD);
    cluster.runUntilSettled();
    lostNodes.forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(3));
    // The metadata group stays down, so no map tells the client.
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      assertThat(Clusters.recoverShard(cluster, survivor, shard).getText()).isEmpty();
    }
    new AdminConnection(cluster).reconcileShards();
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getClient().call(counter, TreeNode::incrementCount);

    crashAndDrainPackets(cluster, survivor);
    lostNodes.forEach(SimulatedNode::restart);

    assertThat(cluster.await(cluster.getClient().submit(counter, TreeNode::getCount)))
        .isInstanceOf(Outcome.Refused.class);
    survivor.restart();
    verifyRebuild(cluster, counter, survivor);
  }

  @Test
  void onlyRecoveredShardStaysFencedAndItsLostMembersServeNoClientThatReachedIt() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    Ref<TreeNode> counter = Clusters.createOnShard(cluster, SHARD);
    SimulatedNode survivor = cluster.awaitLeader(SHARD);
    List<SimulatedNode> lostNodes = Clusters.getFollowers(cluster, SHARD);
    cluster.runUntilSettled();
    lostNodes.forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(3));
    // The other shards and the metadata group stay down, so no map tells the client.
    assertThat(Clusters.recoverShard(cluster, survivor, SHARD).getText()).isEmpty();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.findLeader(SHARD)).contains(survivor);
    assertThatThrownBy(() -> new AdminConnection(cluster).reconcileShards())
        .hasMessageContaining("the recovery is unfinished");
    assertThat(cluster.await(cluster.getClient().submit(counter, TreeNode::incrementCount)))
        .isInstanceOf(Outcome.Refused.class);

    crashAndDrainPackets(cluster, survivor);
    lostNodes.forEach(SimulatedNode::restart);

    assertThat(cluster.await(cluster.getClient().submit(counter, TreeNode::getCount)))
        .isInstanceOf(Outcome.Refused.class);
    survivor.restart();
    cluster.runFor(Duration.ofSeconds(5));
    // The other shards have resumed without a recovery, which does not lift the fence.
    assertThat(cluster.await(cluster.getClient().submit(counter, TreeNode::incrementCount)))
        .isInstanceOf(Outcome.Refused.class);
    assertThat(new AdminConnection(cluster).reconcileShards()).isEmpty();
    cluster.getClient().call(counter, TreeNode::incrementCount);
    verifyRebuild(cluster, counter, survivor);
  }

  @Test
  void anyNodeThatSawTheRecoveryEmptiesThem() {
    SimulatedCluster cluster = Clusters.startCluster(6);
    Ref<TreeNode> counter = Clusters.createOnShard(cluster, SHARD);
    List<SimulatedNode> replicas = Clusters.getReplicas(cluster, SHARD);
    cluster.runUntilSettled();
    replicas.subList(0, 2).forEach(SimulatedNode::pause);
    cluster.runFor(Duration.ofSeconds(3));
    SimulatedNode survivor = replicas.getLast();
    recoverAllShards(cluster, survivor);
    cluster.getClient().call(counter, TreeNode::incrementCount);
    cluster.runFor(Duration.ofMillis(100));

    crashAndDrainPackets(cluster, survivor);
    replicas.subList(0, 2).forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(replicas.subList(0, 2))
        .allMatch(node -> node.getReplicaStatus(SHARD).lastIndex() == 0);
    survivor.restart();
    verifyRebuild(cluster, counter, survivor);
  }

  @Test
  void divergentLogsAndMapsAreReplacedOnContact() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    Ref<TreeNode> counter = Clusters.createOnShard(cluster, SHARD);
    List<SimulatedNode> lostNodes = cluster.getNodes().subList(0, 2);
    SimulatedNode survivor = recoverFromLastReplica(cluster, SHARD);
    cluster.getClient().call(counter, TreeNode::incrementCount);
    crashAndDrainPackets(cluster, survivor);
    lostNodes.forEach(SimulatedNode::restart);
    TenureClient uninformedClient = new TenureClient(cluster.addClient());
    for (int count = 0; count < 20; count++) {
      uninformedClient.call(counter, TreeNode::incrementCount);
    }
    // The lost members mark the survivor as failed, in a map of their own.
    cluster.runFor(Clusters.FAILURE_TIMEOUT.multipliedBy(2));

    survivor.restart();

    verifyRebuild(cluster, counter, survivor);
    assertThat(uninformedClient.call(counter, TreeNode::getCount)).isEqualTo(1);
  }

  /**
   * A packet of the survivor that is still in flight would tell the lost members of the recovery.
   */
  private static void crashAndDrainPackets(SimulatedCluster cluster, SimulatedNode survivor) {
    survivor.crash();
    cluster.runFor(Duration.ofSeconds(1));
  }

  private static SimulatedNode recoverFromLastReplica(SimulatedCluster cluster, int shard) {
    cluster.runUntilSettled();
    List<SimulatedNode> replicas = Clusters.getReplicas(cluster, shard);
    replicas.subList(0, 2).forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(3));
    recoverAllShards(cluster, replicas.getLast());
    return replicas.getLast();
  }

  private static void recoverAllShards(SimulatedCluster cluster, SimulatedNode survivor) {
    for (int shard : survivor.getNode().getReplicationHost().getGroups()) {
      assertThat(Clusters.recoverShard(cluster, survivor, shard).getText()).isEmpty();
      cluster.runUntil(() -> survivor.getReplicaStatus(shard).isLeader(), "the survivor leads");
    }
    new AdminConnection(cluster).reconcileShards();
  }

  /** Checks that the one increment after the recovery is on other replicas than the survivor's. */
  private static void verifyRebuild(
      SimulatedCluster cluster, Ref<TreeNode> counter, SimulatedNode survivor) {
    cluster.runFor(Duration.ofSeconds(5));
    Clusters.waitUntil(
        cluster, "every shard has three voters", () -> Clusters.isFullyReplicated(cluster));
    cluster.runUntilSettled();
    cluster.checkInvariants();
    assertThat(cluster.getNodes())
        .extracting(node -> node.getNode().getMap())
        .containsOnly(Clusters.getMap(cluster));
    survivor.crash();
    assertThat(cluster.getClient().call(counter, TreeNode::getCount)).isEqualTo(1);
  }
}
