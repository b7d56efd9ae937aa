package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.Envelope;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that shard 0 stages, and what a later leader makes of them. */
class StagedCommitTest {
  private final ScriptedCluster cluster = new ScriptedCluster(4, ProtocolOptions.DEFAULT);
  private final ContextKey own = cluster.createContext(0, 1);
  private final ContextKey first = cluster.createContext(1, 2);
  private final ContextKey second = cluster.createContext(2, 3);

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void eventIsAcknowledgedBeforeItsDecisionAndSurvivesTheLossOfIt() {
    Gate grant = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    Call call = stageEvent();
    cluster.getLeaderNode(0).stallReplication();
    grant.deliverMessages();
    assertThat(call.awaitResult()).isEqualTo("3");

    Gate pin = cluster.holdMessages(0, 2, ShardMessage.Pin.class);
    cluster.replaceLeader(0, false);
    Call read = cluster.submitEvent(0, run -> run.readField(own, 0));
    Call lookUp = call.sendCopy(Request.Kind.LOOK_UP);
    cluster.clock.runFor(1_000);
    assertThat(read.replies).isEmpty();
    assertThat(lookUp.replies).isEmpty();

    pin.deliverMessages();
    assertThat(List.of(read.awaitResult(), lookUp.awaitResult())).containsExactly("1", "3");
    assertValues(1);
  }

  @Test
  void eventIsNotAcknowledgedBeforeItsStagedPlanIsCommitted() {
    cluster.getLeaderNode(0).stallReplication();
    Call call = stageEvent();
    cluster.clock.runFor(1_000);
    assertThat(call.replies).isEmpty();

    cluster.replaceLeader(0, false);
    assertValues(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deposedLeaderDoesNotAcknowledgeAPlanThatItsSuccessorAborted(boolean losesFencingLeader) {
    Gate prepare = cluster.holdMessages(0, 2, ShardMessage.Prepare.class);
    Call call = stageEvent();
    cluster.replaceLeader(0, false);
    cluster.clock.runFor(10);
    assertThat(cluster.getCount("coordinator.recovered_stage_aborts")).isEqualTo(1);
    prepare.stopHolding();
    if (losesFencingLeader) {
      // The deposed leader sends its prepare again when it learns of this change.
      cluster.replaceLeader(2, false);
    } else {
      prepare.deliverMessages();
    }
    cluster.clock.runFor(1_000);

    assertThat(call.replies).isEmpty();
    assertValues(0);
  }

  @Test
  void pinIsNotDeniedBeforeTheFenceIsCommitted() {
    Gate prepare = cluster.holdMessages(0, 2, ShardMessage.Prepare.class);
    Call call = stageEvent();
    cluster.getLeaderNode(2).stallReplication();
    cluster.replaceLeader(0, false);
    cluster.clock.runFor(10);
    prepare.stopHolding();
    Gate pin = cluster.holdMessages(0, 2, ShardMessage.Pin.class);
    cluster.replaceLeader(2, false);

    assertThat(call.awaitResult()).isEqualTo("3");
    pin.deliverMessages();
    assertValues(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deposedLeaderCannotReleaseAPinnedGrant(boolean losesPinningLeader) {
    Gate grant = cluster.holdMessages(2, 0, ShardMessage.Granted.class);
    Call call = stageEvent();
    grant.stopHolding();
    Gate repeatedPrepare = cluster.holdMessages(0, 2, ShardMessage.Prepare.class);
    Gate decision = cluster.holdMessages(0, 1, ShardMessage.Commit.class);
    ScriptedLeader deposed = cluster.replaceLeader(0, false);
    cluster.clock.runFor(10);
    assertThat(cluster.getCount("coordinator.recovered_stage_commits")).isEqualTo(1);
    if (losesPinningLeader) {
      cluster.replaceLeader(1, false);
    }

    // The deposed leader gives up: it releases its grants, and would refuse the event.
    cluster.clock.runFor(10_000);
    assertThat(cluster.getCount("coordinator.withdrawn_stages")).isEqualTo(1);
    Envelope inquiry = findEnvelope(1, ShardMessage.Inquire.class);
    cluster.sendMessage(cluster.getLeader(1), deposed.address, Channel.COMMIT, inquiry);
    cluster.clock.runFor(10);
    repeatedPrepare.deliverMessages();
    decision.deliverMessages();

    assertThat(call.replies).isEmpty();
    assertValues(1);
  }

  @Test
  void leaderThatStepsDownDoesNotReportThatAStagedEventDidNothing() {
    Gate grant = cluster.holdMessages(2, 0, ShardMessage.Granted.class);
    Call call = stageEvent();
    grant.stopHolding();
    Gate releases = cluster.holdMessages(0, 1, ShardMessage.Release.class);
    Gate otherReleases = cluster.holdMessages(0, 2, ShardMessage.Release.class);
    cluster.replaceLeader(0, false).stateMachine.onLeadershipLost();
    cluster.clock.runFor(10);
    releases.deliverMessages();
    otherReleases.deliverMessages();

    assertThat(call.replies).isEmpty();
    assertValues(1);
  }

  @Test
  void grantOfALaterPlanDoesNotCommitAnEarlierOne() {
    cluster.submitEvent(0, run -> run.readField(first, 0)).awaitResult();
    cluster.submitEvent(1, run -> run.incrementField(first, 0)).awaitResult();
    Gate stale = cluster.holdMessages(1, 0, ShardMessage.Stale.class);
    Call call = stageEvent();
    cluster.getLeaderNode(0).stallReplication();
    stale.deliverMessages();
    cluster.clock.runFor(10);
    cluster.replaceLeader(0, false);

    assertThat(call.sendCopy(Request.Kind.LOOK_UP).awaitReply().status())
        .isEqualTo(Reply.Status.REFUSED);
    assertThat(cluster.readField(first, 0)).isEqualTo(1);
    assertThat(cluster.readField(own, 0)).isZero();
  }

  @Test
  void queuedPrepareIsNotPinned() {
    Gate decision = cluster.holdMessages(3, 1, ShardMessage.Commit.class);
    cluster.submitEvent(3, run -> run.incrementField(first, 0)).awaitResult();
    Gate waiting = cluster.holdMessages(1, 0, ShardMessage.Waiting.class);
    stageEvent();
    cluster.replaceLeader(0, false);
    cluster.clock.runFor(10);
    assertThat(cluster.getCount("coordinator.recovered_stage_aborts")).isEqualTo(1);

    waiting.stopHolding();
    decision.deliverMessages();
    assertThat(cluster.readField(first, 0)).isEqualTo(1);
    assertThat(cluster.readField(own, 0)).isZero();
  }

  @Test
  void lateAnswerToAPrepareDoesNotCountAsAPin() {
    Gate grant = cluster.holdMessages(2, 0, ShardMessage.Granted.class);
    stageEvent();
    Envelope lateGrant = findEnvelope(2, ShardMessage.Granted.class);
    grant.stopHolding();
    Gate pin = cluster.holdMessages(0, 2, ShardMessage.Pin.class);
    cluster.replaceLeader(0, false);
    cluster.sendMessage(cluster.getLeader(2), cluster.getLeader(0), Channel.COMMIT, lateGrant);
    cluster.clock.runFor(10);
    assertThat(cluster.getCount("coordinator.recovered_stage_commits")).isZero();

    pin.deliverMessages();
    assertValues(1);
  }

  @Test
  void planThatYieldsIsNotAcknowledgedBeforeItsDecision() {
    Gate grant = cluster.holdMessages(2, 0, ShardMessage.Granted.class);
    Call call = stageEvent();
    cluster.submitEvent(1, run -> run.readField(first, 0)).awaitResult();
    cluster.getLeaderNode(0).stallReplication();
    grant.deliverMessages();
    cluster.clock.runFor(1_000);
    assertThat(call.replies).isEmpty();

    cluster.replaceLeader(0, false);
    assertThat(cluster.readField(own, 0)).isZero();
  }

  @Test
  void planThatWaitsFreesItsOwnUnits() {
    Gate decision = cluster.holdMessages(3, 1, ShardMessage.Commit.class);
    cluster.submitEvent(3, run -> run.incrementField(first, 0)).awaitResult();
    Call call = stageEvent();

    Call read = cluster.submitEvent(0, run -> run.readField(own, 0));
    cluster.clock.runFor(3);
    assertThat(read.replies).hasSize(1);
    decision.deliverMessages();
    assertThat(call.awaitResult()).isEqualTo("4");
  }

  @Test
  void contextThatOwnEventsAwaitIsNotHeldAcrossARoundTripAgain() {
    Gate grant = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    Call call = stageEvent();
    Call waiter = cluster.submitEvent(0, run -> run.incrementField(own, 0));
    cluster.clock.runFor(3);
    assertThat(waiter.replies).isEmpty();
    grant.deliverMessages();
    assertThat(List.of(call.awaitResult(), waiter.awaitResult())).containsExactly("3", "2");
    cluster.clock.runFor(10);

    Gate nextGrant = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    Call unstaged = stageEvent();
    Call overtaker = cluster.submitEvent(0, run -> run.incrementField(own, 0));
    cluster.clock.runFor(3);
    assertThat(overtaker.replies).hasSize(1);
    nextGrant.deliverMessages();
    assertThat(unstaged.awaitResult()).isEqualTo("8");
  }

  /** Submits an event that increments all three contexts, and lets it send its prepares. */
  private Call stageEvent() {
    Call call =
        cluster.submitEvent(
            0,
            run ->
                run.incrementField(own, 0)
                    + run.incrementField(first, 0)
                    + run.incrementField(second, 0));
    cluster.clock.runFor(5);
    return call;
  }

  private Envelope findEnvelope(int fromShard, Class<? extends ShardMessage> type) {
    return cluster.sentEnvelopes.stream()
        .filter(
            envelope -> envelope.fromShard() == fromShard && type.isInstance(envelope.message()))
        .findFirst()
        .orElseThrow();
  }

  private void assertValues(long expected) {
    assertThat(List.of(own, first, second))
        .extracting(context -> cluster.readField(context, 0))
        .containsOnly(expected);
  }
}
