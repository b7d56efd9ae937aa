package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.partition.PartitionReader;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.topic.TopicMessage;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Shard 0 coordinates events that publish one key on shard 1. Some also write shard 2. */
class PublicationOrderTest {
  private static final String TOPIC = "topic";

  private final ScriptedCluster cluster = new ScriptedCluster(3, ProtocolOptions.DEFAULT);
  private final ContextKey remote = cluster.createContext(2, 1);

  @AfterEach
  void assertMessagesAreInOrder() {
    cluster.assertNothingLeaked();
    assertThat(
            new PartitionReader(cluster.getLeaderNode(1).host.getStore(1), 3).listMessages(TOPIC))
        .map(TopicMessage::nonce)
        .containsExactly(1L, 2L);
  }

  @Test
  void commitWaitsForALostPredecessor() {
    Gate commit = cluster.holdMessages(0, 1, ShardMessage.Commit.class);
    publishNumber(1).awaitResult();
    cluster.clock.runFor(20);
    commit.stopHolding();

    publishNumber(2).awaitResult();
    cluster.clock.runFor(20);

    assertThat(cluster.getCount("access.waits")).isZero();
    assertThat(cluster.getCount("participant.blocked_commits")).isPositive();
  }

  @Test
  void recoveredDecisionsKeepTheirOrderAlthoughTheirIdsHaveAnother() {
    Gate commit = cluster.holdMessages(0, 1, ShardMessage.Commit.class);
    Gate grant = cluster.holdMessages(2, 0, ShardMessage.Granted.class);
    Call second = writeAndPublishNumber(2);
    publishNumber(1).awaitResult();
    grant.deliverMessages();
    second.awaitResult();
    cluster.clock.runFor(20);
    commit.stopHolding();

    cluster.replaceLeader(0, false);
  }

  @Test
  void recoveredStagedPlanFollowsTheLoggedDecisions() {
    Gate commit = cluster.holdMessages(0, 1, ShardMessage.Commit.class);
    publishNumber(1).awaitResult();
    cluster.clock.runFor(20);
    acknowledgeWithoutDecision(2);

    Gate pin = cluster.holdMessages(0, 2, ShardMessage.Pin.class);
    cluster.replaceLeader(0, false);
    cluster.clock.runFor(10);
    commit.stopHolding();
    pin.deliverMessages();
  }

  @Test
  void newLeaderWaitsForTheStagedPlanOfItsPredecessor() {
    acknowledgeWithoutDecision(1);
    Gate pin = cluster.holdMessages(0, 2, ShardMessage.Pin.class);
    cluster.replaceLeader(0, false);

    Call second = publishNumber(2);
    cluster.clock.runFor(20);
    pin.deliverMessages();
    second.awaitResult();
  }

  @Test
  void secondPlanWithTheKeyIsNotStaged() {
    Gate grant = cluster.holdMessages(2, 0, ShardMessage.Granted.class);
    Call staged = writeAndPublishNumber(2);
    Gate ownGrant = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    Call unstaged = publishNumber(1);
    cluster.clock.runFor(5);

    assertThat(cluster.getLeaderNode(0).host.getStore(0).getUnitCount(SystemContexts.DECISIONS))
        .isOne();
    ownGrant.deliverMessages();
    unstaged.awaitResult();
    grant.deliverMessages();
    staged.awaitResult();
  }

  /** Leaves a staged plan that has been acknowledged, and whose decision is not durable. */
  private void acknowledgeWithoutDecision(long number) {
    Gate grant = cluster.holdMessages(2, 0, ShardMessage.Granted.class);
    Call call = writeAndPublishNumber(number);
    cluster.getLeaderNode(0).stallReplication();
    grant.deliverMessages();
    call.awaitResult();
  }

  private Call publishNumber(long number) {
    return cluster.submitEvent(0, run -> run.publishNumber(1, TOPIC, number));
  }

  private Call writeAndPublishNumber(long number) {
    Call call =
        cluster.submitEvent(
            0, run -> run.incrementField(remote, 0) + run.publishNumber(1, TOPIC, number));
    cluster.clock.runFor(5);
    return call;
  }
}
