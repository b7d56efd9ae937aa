package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.Envelope;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Late and duplicated messages, and leaders that do not know that they are deposed. */
@ParameterizedClass(name = "stagesPlans = {0}")
@ValueSource(booleans = {false, true})
class StaleMessageTest {
  private final ScriptedCluster cluster;
  private final ContextKey first;
  private final ContextKey second;

  StaleMessageTest(boolean stagesPlans) {
    cluster = new ScriptedCluster(4, ScriptedCluster.createOptions(stagesPlans));
    first = cluster.createContext(1, 1);
    second = cluster.createContext(2, 2);
  }

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void trap03_duplicatePrepareAfterTheCommitIsNotAppliedAgain() {
    Gate prepare = cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    Gate applied = cluster.holdMessages(1, 0, ShardMessage.Applied.class);
    Call call = cluster.submitEvent(0, run -> run.addBelowLimit(first, 0, 100));
    cluster.clock.runFor(5);
    prepare.deliverMessages();
    call.awaitResult();
    cluster.clock.runFor(5);

    prepare.deliverMessages();
    cluster.clock.runFor(1_000);
    applied.deliverMessages();

    assertThat(cluster.readField(first, 0)).isEqualTo(1);
    assertThat(cluster.getCount("participant.duplicate_grants")).isEqualTo(1);
  }

  @Test
  void trap04_lateReleaseDoesNotFreeAccessThatWasPreparedAgain() {
    Gate blocker = holdExclusively(first);
    Gate release = cluster.holdMessages(0, 2, ShardMessage.Release.class);
    Gate decision = cluster.holdMessages(0, 2, ShardMessage.Commit.class);
    Call call = cluster.submitEvent(0, this::incrementBoth);
    demandSecondContext();
    blocker.deliverMessages();
    call.awaitResult();

    release.deliverMessages();
    cluster.clock.runFor(5);
    decision.deliverMessages();

    assertThat(cluster.readField(second, 0)).isEqualTo(1);
    assertThat(cluster.getCount("participant.late_releases")).isPositive();
  }

  @Test
  void trap05_readDoesNotCombineValuesFromBeforeAndAfterAFailover() {
    Gate prepare = cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    Call read =
        cluster.submitEvent(0, run -> List.of(run.readField(first, 0), run.readField(second, 0)));
    cluster.clock.runFor(5);
    cluster.replaceLeader(2, false);
    cluster.submitEvent(3, this::incrementBoth).awaitResult();
    cluster.clock.runFor(5);
    prepare.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[1, 1]");
    assertThat(cluster.getCount("coordinator.lost_read_grants")).isEqualTo(1);
  }

  @Test
  void deposedLeaderAnswersNoRead() {
    Call read = cluster.submitEvent(1, run -> run.readField(first, 0));
    cluster.replaceLeader(1, false);
    cluster.submitEvent(1, run -> run.incrementField(first, 0)).awaitResult();
    cluster.clock.runFor(500);
    assertThat(read.replies).isEmpty();
  }

  @Test
  void trap06_planOnAnUncommittedValueIsNotValidatedByTheNextLeader() {
    cluster.getLeaderNode(1).stallReplication();
    cluster.submitEvent(1, run -> run.incrementField(first, 0));
    cluster.clock.runFor(1);
    List<Long> seen = new ArrayList<>();
    Call read =
        cluster.submitEvent(
            0,
            run -> {
              seen.add(run.readField(first, 0));
              return seen.getLast();
            });
    cluster.clock.runFor(50);
    assertThat(seen).containsExactly(1L);
    assertThat(read.replies).isEmpty();

    cluster.replaceLeader(1, false);
    // This write takes the log position of the lost one.
    cluster.submitEvent(1, run -> run.incrementField(first, 1));
    assertThat(read.awaitResult()).isEqualTo("0");
  }

  @Test
  void trap07_decisionThatComesBackIsNotCalledAbortedMeanwhile() {
    ScriptedLeader deposed = cluster.replaceLeader(0, false);
    cluster.getLeaderNode(0).stallReplication();
    cluster.submitEvent(0, this::incrementBoth);
    cluster.clock.runFor(10);
    // Neither a replica that has not established a later term nor an earlier leader may answer.
    cluster.getLeaderNode(0).stateMachine.onLeadershipLost();
    cluster.clock.runFor(1_000);
    Envelope inquiry =
        cluster.sentEnvelopes.stream()
            .filter(envelope -> envelope.message() instanceof ShardMessage.Inquire)
            .findFirst()
            .orElseThrow();
    cluster.sendMessage(
        cluster.getLeader(inquiry.fromShard()), deposed.address, Channel.COMMIT, inquiry);
    cluster.clock.runFor(10);

    cluster.replaceLeader(0, true);
    assertThat(cluster.readField(first, 0)).isEqualTo(1);
    assertThat(cluster.readField(second, 0)).isEqualTo(1);
  }

  @Test
  void participantDoesNotHearOfADecisionBeforeItIsCommitted() {
    cluster.getLeaderNode(0).stallReplication();
    cluster.submitEvent(0, this::incrementBoth);
    cluster.clock.runFor(1_000);
    assertThat(cluster.getCount("participant.inquiries")).isPositive();

    cluster.replaceLeader(0, false);
    assertThat(cluster.readField(first, 0)).isZero();
    assertThat(cluster.getCount("coordinator.revoked_grants")).isEqualTo(2);
  }

  @Test
  void decisionOutlivesAParticipantThatAppliedItAndThenLostItsLeader() {
    Gate decision = cluster.holdMessages(0, 1, ShardMessage.Commit.class);
    cluster.submitEvent(0, this::incrementBoth).awaitResult();
    cluster.clock.runFor(5);
    cluster.getLeaderNode(1).stallReplication();
    decision.deliverMessages();
    cluster.clock.runFor(500);

    cluster.replaceLeader(1, false);
    assertThat(cluster.readField(first, 0)).isEqualTo(1);
    assertThat(cluster.getCount("participant.recovered_grants")).isEqualTo(1);
  }

  @Test
  void deposedParticipantDoesNotAcknowledgeADecisionForItsSuccessor() {
    ScriptedLeader deposed = cluster.replaceLeader(1, false);
    Gate decision = cluster.holdMessages(0, 1, ShardMessage.Commit.class);
    cluster.submitEvent(0, run -> run.incrementField(first, 0)).awaitResult();
    cluster.clock.runFor(5);
    decision.stopHolding();
    cluster.sendMessage(
        cluster.getLeader(0), deposed.address, Channel.COMMIT, cluster.sentEnvelopes.getLast());
    cluster.clock.runFor(100);
    assertThat(cluster.readField(first, 0)).isEqualTo(1);
  }

  @Test
  void trap14_prepareThatArrivesAfterItsReleaseIsAskedAboutAndReleased() {
    Gate prepare = cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    Call call = cluster.submitEvent(0, run -> run.incrementField(first, 0));
    cluster.clock.runFor(9_000);
    assertThat(Refusal.decode(call.awaitReply().body()).reason())
        .isEqualTo("deadline exceeded: shard 1 has no reachable leader");

    prepare.deliverMessages();
    cluster.clock.runFor(10);
    assertThat(cluster.getLeaderNode(1).host.getLeader(1).isIdle()).isFalse();
    assertThat(cluster.readField(first, 0)).isZero();
    assertThat(cluster.getCount("coordinator.orphaned_grants")).isEqualTo(1);
  }

  @Test
  void latePrepareDoesNotReplaceTheGrantOfALaterPlan() {
    makeCacheStale(first);
    Gate prepare = cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    Gate decision = cluster.holdMessages(0, 1, ShardMessage.Commit.class);
    Call call = cluster.submitEvent(0, run -> run.incrementField(first, 0));
    cluster.clock.runFor(1);
    prepare.deliverMessages();
    call.awaitResult();
    prepare.deliverMessages();
    decision.deliverMessages();

    assertThat(cluster.readField(first, 0)).isEqualTo(2);
  }

  @Test
  void lateAnswerDoesNotStandForAccessThatWasGivenUp() {
    Gate blocker = holdExclusively(first);
    Gate answer = cluster.holdMessages(2, 0, ShardMessage.Granted.class);
    Call call = cluster.submitEvent(0, this::incrementBoth);
    demandSecondContext();
    Gate prepare = cluster.holdMessages(0, 2, ShardMessage.Prepare.class);
    blocker.deliverMessages();
    cluster.clock.runFor(5);
    answer.deliverMessages();
    cluster.clock.runFor(10);

    assertThat(call.replies).isEmpty();
    prepare.deliverMessages();
    assertThat(call.awaitResult()).isEqualTo("3");
  }

  @Test
  void duplicatePrepareAtTheNextLeaderDoesNotConfirmALostGrant() {
    Gate slowPrepare = cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    Call read =
        cluster.submitEvent(0, run -> List.of(run.readField(first, 0), run.readField(second, 0)));
    cluster.clock.runFor(5);
    Envelope duplicate =
        cluster.sentEnvelopes.stream()
            .filter(envelope -> envelope.toShard() == 2)
            .toList()
            .getLast();
    cluster.replaceLeader(2, false);
    cluster.submitEvent(3, this::incrementBoth).awaitResult();
    cluster.sendMessage(cluster.getLeader(0), cluster.getLeader(2), Channel.COMMIT, duplicate);
    slowPrepare.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[1, 1]");
  }

  @Test
  void participantWithoutAMajorityNeitherConfirmsNorGrants() {
    cluster.getLeaderNode(1).stallReplication();
    Call read = cluster.submitEvent(0, run -> run.readField(first, 1));
    cluster.clock.runFor(10);
    Call write = cluster.submitEvent(0, run -> run.incrementField(first, 0));
    cluster.clock.runFor(10);

    assertThat(read.replies).isEmpty();
    assertThat(write.replies).isEmpty();
    cluster.replaceLeader(1, false);
    assertThat(List.of(read.awaitResult(), write.awaitResult())).containsExactly("0", "1");
  }

  @Test
  void readGrantSurvivesAFailoverOnceALaterPlanWrites() {
    makeCacheStale(second);
    Gate answer = cluster.holdMessages(2, 0, ShardMessage.Granted.class);
    Call call =
        cluster.submitEvent(
            0,
            run ->
                run.readField(first, 0) == run.readField(second, 0)
                    ? 0
                    : run.incrementField(second, 0));
    cluster.clock.runFor(10);
    cluster.replaceLeader(1, false);
    Call conflicting = cluster.submitEvent(1, run -> run.incrementField(first, 0));
    cluster.clock.runFor(5);

    assertThat(conflicting.replies).isEmpty();
    answer.deliverMessages();
    assertThat(List.of(call.awaitResult(), conflicting.awaitResult())).containsExactly("2", "1");
  }

  /** Caches the value 0 at shard 0, and then makes it 1. */
  private void makeCacheStale(ContextKey context) {
    cluster.submitEvent(0, run -> run.readField(context, 0)).awaitResult();
    cluster.submitEvent(3, run -> run.incrementField(context, 0)).awaitResult();
  }

  /** Makes a waiting holder of the second context give it up. */
  private void demandSecondContext() {
    cluster.clock.runFor(3);
    cluster.submitEvent(2, run -> run.readField(second, 0));
    cluster.clock.runFor(12);
  }

  private long incrementBoth(ScriptedRun run) {
    return run.incrementField(first, 0) + run.incrementField(second, 0);
  }

  /** Commits a write of the context, and holds back the decision that would release it. */
  private Gate holdExclusively(ContextKey context) {
    Gate decision = cluster.holdMessages(3, context.getHashShard(4), ShardMessage.Commit.class);
    cluster.submitEvent(3, run -> run.incrementField(context, 0)).awaitResult();
    return decision;
  }
}
