package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.CommitHistory;
import dev.tenure.core.commit.Envelope;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events of shard 0, which shard 1 applies in one phase. Shard 2 is an ordinary participant. */
class OnePhaseCommitTest {
  private static final int COUNTER_FIELD = 0;
  private static final int SETUP_FIELD = 1;

  private final ScriptedCluster cluster =
      new ScriptedCluster(4, ProtocolOptions.DEFAULT.withOnePhaseBusyPercent(0));
  private final ContextKey own = cluster.createContext(0, 1);
  private final ContextKey last = cluster.createContext(1, 2);
  private final ContextKey other = cluster.createContext(2, 3);

  /** A coordinator learns a participant's term and preference from a grant. */
  @BeforeEach
  void obtainFirstGrant() {
    cluster.submitEvent(0, run -> run.incrementField(last, SETUP_FIELD)).awaitResult();
    cluster.clock.runFor(10);
    cluster.sentEnvelopes.clear();
  }

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
    for (int participant = 1; participant <= 2; participant++) {
      assertThat(countRingEvents(participant, participant))
          .as("events in the ring of shard %d", participant)
          .isEqualTo(countRingEvents(0, participant));
    }
  }

  @Test
  void participantHoldsNoAccessAndGetsNoCommit() {
    Gate answer = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    Call call = submitEvent(false);
    assertThat(cluster.readField(last, COUNTER_FIELD)).isEqualTo(1);
    Call ownRead = cluster.submitEvent(0, run -> run.readField(own, COUNTER_FIELD));
    cluster.clock.runFor(200);
    assertThat(ownRead.replies).isEmpty();

    answer.deliverMessages();
    call.awaitResult();
    assertThat(ownRead.awaitResult()).isEqualTo("1");
    cluster.assertNothingLeaked();
    assertThat(cluster.getCount("coordinator.one_phase_commits")).isEqualTo(1);
    assertThat(cluster.countMessages(0, 1, ShardMessage.Commit.class)).isZero();
    assertThat(countRingEvents(0, 1)).isEqualTo(1);
  }

  @Test
  void receiptIsDeletedWithoutAnInquiry() {
    submitEvent(false).awaitResult();
    cluster.clock.runFor(200);

    assertThat(getStore(1).getAllUnits(SystemContexts.PREPARES)).isEmpty();
    assertThat(cluster.getCount("participant.inquiries")).isZero();
  }

  @Test
  void idleParticipantGrantsAccess() {
    ScriptedCluster idle = new ScriptedCluster(2, ProtocolOptions.DEFAULT);
    ContextKey remote = idle.createContext(1, 1);
    for (int count = 0; count < 3; count++) {
      idle.submitEvent(0, run -> run.incrementField(remote, COUNTER_FIELD)).awaitResult();
    }

    assertThat(idle.getCount("coordinator.one_phase_commits")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastPrepareWaitsUntilTheStagedPlanIsDurable(boolean usesOtherShard) {
    cluster.getLeaderNode(0).stallReplication();
    submitEvent(usesOtherShard);
    cluster.replaceLeader(0, false);

    assertValues(0, usesOtherShard);
  }

  @Test
  void lastPrepareIsOrdinaryIfAnotherGrantIsFenced() {
    Gate prepare = cluster.holdMessages(0, 2, ShardMessage.Prepare.class);
    Gate pin = cluster.holdMessages(0, 1, ShardMessage.Pin.class);
    submitEvent(true);
    cluster.replaceLeader(0, false);
    cluster.clock.runFor(10);
    assertThat(cluster.getCount("coordinator.recovered_stage_aborts")).isEqualTo(1);
    prepare.deliverMessages();
    cluster.clock.runFor(10);
    pin.deliverMessages();

    assertValues(0, true);
  }

  @Test
  void lastPrepareWaitsForEveryOtherGrant() {
    Gate prepare = cluster.holdMessages(0, 2, ShardMessage.Prepare.class);
    submitEvent(true);
    cluster.replaceLeader(0, false);
    cluster.clock.runFor(10);
    prepare.deliverMessages();
    cluster.clock.runFor(10);

    assertValues(0, true);
  }

  @Test
  void otherParticipantAppliesADecision() {
    submitEvent(true).awaitResult();

    assertThat(cluster.getCount("coordinator.one_phase_commits")).isEqualTo(1);
    assertValues(1, true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void duplicateIsNotAppliedAfterTheReceiptIsDeleted(boolean replacesParticipant) {
    submitEvent(false).awaitResult();
    cluster.assertNothingLeaked();
    if (replacesParticipant) {
      cluster.replaceLeader(1, false);
    }
    cluster.resendToLeader(ShardMessage.Prepare.class);
    cluster.clock.runFor(1_000);

    assertValues(1, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextParticipantLeaderAnswersFromItsLog(boolean keepsEntry) {
    cluster.getLeaderNode(1).stallReplication();
    Call call = submitEvent(false);
    assertThat(call.replies).isEmpty();
    cluster.replaceLeader(1, keepsEntry);

    call.awaitResult();
    assertThat(cluster.getCount("coordinator.one_phase_commits")).isEqualTo(keepsEntry ? 1 : 0);
    assertValues(1, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgedEventSurvivesTheLossOfTheCoordinatorsEffects(boolean usesOtherShard) {
    Gate answer = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    Call call = submitEvent(usesOtherShard);
    cluster.getLeaderNode(0).stallReplication();
    answer.deliverMessages();
    call.awaitResult();
    // Neither an acknowledgment nor the answer to an inquiry may delete the receipt meanwhile.
    cluster.clock.runFor(2_000);
    cluster.replaceLeader(0, false);

    assertValues(1, usesOtherShard);
  }

  @Test
  void prepareIsNotAppliedAfterTheNextLeaderHasAbortedItsPlan() {
    Gate prepare = cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    Call call = submitEvent(false);
    cluster.replaceLeader(0, false);
    cluster.clock.runFor(10);
    prepare.deliverMessages();
    cluster.clock.runFor(1_000);

    assertThat(call.replies).isEmpty();
    assertValues(0, false);
  }

  @Test
  void leaderThatStepsDownKeepsTheOtherGrantsOfAPlanInDoubt() {
    Gate answer = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    submitEvent(true);
    answer.stopHolding();
    Gate pin = cluster.holdMessages(0, 2, ShardMessage.Pin.class);
    cluster.replaceLeader(0, false).stateMachine.onLeadershipLost();
    cluster.clock.runFor(10);
    pin.deliverMessages();

    assertValues(1, true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliedEventIsNotRefusedAtItsDeadline(boolean usesOtherShard) {
    Gate answer = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    Call call = createCall(usesOtherShard).setTimeoutMs(200).sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(500);
    assertThat(cluster.getCount("coordinator.abandoned_stages")).isEqualTo(1);
    assertThat(call.replies).isEmpty();
    answer.deliverMessages();

    call.awaitResult();
    assertValues(1, usesOtherShard);
  }

  @Test
  void prepareIsNotAppliedAfterItsOwnLeaderHasRefusedTheEvent() {
    Gate prepare = cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    Call call = createCall(false).setTimeoutMs(50).sendCopy(Request.Kind.ONLY_COPY);
    assertThat(call.awaitReply().status()).isEqualTo(Reply.Status.REFUSED);
    prepare.deliverMessages();
    cluster.clock.runFor(1_000);
    assertValues(0, false);
    assertThat(getStore(1).getAllUnits(SystemContexts.TERM_FENCES)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(classes = {ShardMessage.Prepare.class, ShardMessage.Pin.class})
  void deposedParticipantDoesNotAnswerForItsSuccessor(Class<? extends ShardMessage> type) {
    cluster.clock.runFor(1_000);
    ScriptedLeader deposed = cluster.replaceLeader(1, false);
    cluster.submitEvent(0, run -> run.incrementField(last, SETUP_FIELD)).awaitResult();
    cluster.clock.runFor(10);
    cluster.sentEnvelopes.clear();
    Gate answer = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    // The deposed leader has missed the last increment, and so would find this plan stale.
    Call call =
        cluster
            .createCall(0, run -> run.readField(last, SETUP_FIELD) + incrementCounters(run, false))
            .setTimeoutMs(type == ShardMessage.Pin.class ? 20 : 8_000)
            .sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(60);
    Envelope sent =
        cluster.sentEnvelopes.stream()
            .filter(envelope -> type.isInstance(envelope.message()))
            .findFirst()
            .orElseThrow();
    cluster.sendMessage(cluster.getLeader(0), deposed.address, Channel.COMMIT, sent);
    cluster.clock.runFor(10);
    answer.deliverMessages();

    call.awaitResult();
    assertValues(1, false);
  }

  @Test
  void prepareThatMeetsAHolderQueuesAndWithdrawsItsPlan() {
    Gate commit = cluster.holdMessages(3, 1, ShardMessage.Commit.class);
    cluster.submitEvent(3, run -> run.incrementField(last, COUNTER_FIELD)).awaitResult();
    Call call = submitEvent(false);
    assertThat(cluster.getCount("coordinator.withdrawn_stages")).isEqualTo(1);
    commit.deliverMessages();

    call.awaitResult();
    assertThat(cluster.readField(last, COUNTER_FIELD)).isEqualTo(2);
    assertThat(cluster.readField(own, COUNTER_FIELD)).isEqualTo(1);
  }

  /** Submits an event that adds 1 to each counter, and lets it run until a message is missing. */
  private Call submitEvent(boolean usesOtherShard) {
    Call call = createCall(usesOtherShard).sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(8);
    return call;
  }

  private Call createCall(boolean usesOtherShard) {
    return cluster.createCall(0, run -> incrementCounters(run, usesOtherShard));
  }

  /** The guards of an addition still hold after it, so they cannot stop a duplicate. */
  private long incrementCounters(ScriptedRun run, boolean usesOtherShard) {
    listContexts(usesOtherShard).forEach(context -> run.addBelowLimit(context, COUNTER_FIELD, 100));
    return 0;
  }

  private List<ContextKey> listContexts(boolean usesOtherShard) {
    return usesOtherShard ? List.of(own, last, other) : List.of(own, last);
  }

  private UnitStore getStore(int shard) {
    return cluster.getLeaderNode(shard).host.getStore(shard);
  }

  private long countRingEvents(int shard, int participant) {
    return CommitHistory.countEvents(CommitHistory.readRing(getStore(shard), 0, participant));
  }

  private void assertValues(long expected, boolean usesOtherShard) {
    assertThat(listContexts(usesOtherShard))
        .extracting(context -> cluster.readField(context, COUNTER_FIELD))
        .containsOnly(expected);
  }
}
