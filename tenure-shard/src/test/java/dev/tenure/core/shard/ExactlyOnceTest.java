package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Races between the copies of one request. */
@ParameterizedClass(name = "stagesPlans = {0}")
@ValueSource(booleans = {false, true})
class ExactlyOnceTest {
  private final boolean stagesPlans;
  private final ScriptedCluster cluster;
  private final ContextKey local;
  private final ContextKey remote;

  ExactlyOnceTest(boolean stagesPlans) {
    this.stagesPlans = stagesPlans;
    cluster = new ScriptedCluster(3, ScriptedCluster.createOptions(stagesPlans));
    local = cluster.createContext(0, 1);
    remote = cluster.createContext(1, 2);
  }

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void trap01_delayedFirstCopyDoesNotCommitAfterItsRetryWasRefused() {
    Call call = cluster.createCall(0, run -> run.incrementField(remote, 0));
    Gate partition = cluster.holdMessages(0, 1, ShardMessage.class);
    call.sendCopy(Request.Kind.RETRY);
    cluster.clock.runFor(5_000);
    assertThat(call.awaitReply().status()).isEqualTo(Reply.Status.REFUSED);
    partition.deliverMessages();
    cluster.replaceLeader(0, false);

    assertThat(call.sendCopy(Request.Kind.ONLY_COPY).awaitReply().status())
        .isEqualTo(Reply.Status.REFUSED);
    assertThat(cluster.readField(remote, 0)).isZero();
  }

  @Test
  void delayedFirstCopyDoesNotCommitAfterALookUpFoundNothing() {
    Call call = cluster.createCall(0, run -> run.incrementField(local, 0));
    assertThat(call.sendCopy(Request.Kind.LOOK_UP).awaitReply().status())
        .isEqualTo(Reply.Status.REFUSED);
    assertThat(call.sendCopy(Request.Kind.ONLY_COPY).awaitReply().status())
        .isEqualTo(Reply.Status.REFUSED);
    assertThat(cluster.readField(local, 0)).isZero();
  }

  @Test
  void delayedFirstCopyDoesNotCommitAfterATimedOutCopy() {
    Call call = cluster.createCall(0, run -> run.incrementField(local, 0));
    Reply refusal = call.sendCopy(Request.Kind.TIMED_OUT).awaitReply();
    assertThat(refusal.status()).isEqualTo(Reply.Status.REFUSED);
    assertThat(refusal.isLogged()).isTrue();
    assertThat(call.sendCopy(Request.Kind.ONLY_COPY).awaitReply().status())
        .isEqualTo(Reply.Status.REFUSED);
    assertThat(cluster.readField(local, 0)).isZero();
  }

  @Test
  void refusalOfConsecutiveCopiesDoesNotWaitForTheLog() {
    cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    Call call = cluster.submitEvent(0, run -> run.readField(remote, 0));
    cluster.clock.runFor(500);
    call.sendCopy(Request.Kind.RETRY);
    cluster.getLeaderNode(0).stallReplication();
    cluster.clock.runFor(9_000);

    assertThat(call.replies).extracting(Reply::copy).containsExactly(0, 1);
    assertThat(call.replies).extracting(Reply::status).containsOnly(Reply.Status.REFUSED);
    assertThat(call.replies).noneMatch(Reply::isLogged);
  }

  @Test
  void refusalIsLoggedIfACopyIsMissing() {
    cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    Call call = cluster.submitEvent(0, run -> run.readField(remote, 0));
    cluster.clock.runFor(500);
    call.copyCount++;
    call.sendCopy(Request.Kind.RETRY);
    cluster.clock.runFor(9_000);

    assertThat(call.replies).extracting(Reply::status).containsOnly(Reply.Status.REFUSED);
    assertThat(call.replies).allMatch(Reply::isLogged);
  }

  @Test
  void trap02_retryAtANewLeaderDoesNotCommitAgain() {
    cluster.getLeaderNode(0).stallReplication();
    Call call = cluster.submitEvent(0, run -> run.incrementField(remote, 0));
    cluster.clock.runFor(10);
    assertThat(call.replies).isEmpty();
    cluster.replaceLeader(0, true);

    assertThat(call.sendCopy(Request.Kind.RETRY).awaitResult()).isEqualTo("1");
    assertThat(cluster.readField(remote, 0)).isEqualTo(1);
  }

  @Test
  void trap02_retryDoesNotCommitAgainAfterTheFirstCopyWasHandedDown() {
    int count = makeRemoteUnitContended();
    Gate decision = cluster.holdMessages(1, 0, ShardMessage.Commit.class);
    Call call = cluster.submitEvent(0, run -> run.incrementField(remote, 0));
    cluster.clock.runFor(10);
    cluster.replaceLeader(0, false);
    call.sendCopy(Request.Kind.RETRY);
    cluster.clock.runFor(50);
    assertThat(call.replies).isEmpty();
    decision.deliverMessages();

    assertThat(call.awaitResult()).isEqualTo(String.valueOf(count + 1));
    cluster.clock.runFor(100);
    assertThat(cluster.readField(remote, 0)).isEqualTo(count + 1);
  }

  @Test
  void delayedHandDownDoesNotCommitAfterTheRequestWasRejected() {
    int count = makeRemoteUnitContended();
    boolean[] isRejecting = {false};
    Gate handDown = cluster.holdMessages(0, 1, ShardMessage.HandDown.class);
    Call call =
        cluster.submitEvent(
            0,
            run -> isRejecting[0] ? run.addBelowLimit(local, 0, 0) : run.incrementField(remote, 0));
    cluster.clock.runFor(10);
    isRejecting[0] = true;
    handDown.stopHolding();
    assertThat(call.awaitReply().status()).isEqualTo(Reply.Status.REJECTED);

    isRejecting[0] = false;
    handDown.deliverMessages();
    cluster.clock.runFor(100);
    assertThat(cluster.readField(remote, 0)).isEqualTo(count);
  }

  @Test
  void storedOutcomeIsNotAnsweredBeforeItIsCommitted() {
    cluster.getLeaderNode(0).stallReplication();
    Call call = cluster.submitEvent(0, run -> run.incrementField(local, 0));
    cluster.clock.runFor(10);
    call.sendCopy(Request.Kind.RETRY);
    cluster.clock.runFor(10);
    assertThat(call.replies).isEmpty();
    cluster.getLeaderNode(0).resumeReplication();
    assertThat(call.awaitResult()).isEqualTo("1");
  }

  @Test
  void acknowledgedOutcomesAreCompactedAndTheirLateCopiesAreNotRun() {
    Call first =
        cluster.createCall(0, run -> run.incrementField(local, 0)).sendCopy(Request.Kind.RETRY);
    first.awaitResult();
    for (int index = 0; index < 300; index++) {
      cluster
          .createCall(0, run -> run.incrementField(local, 1))
          .acknowledgeEarlierCalls()
          .sendCopy(Request.Kind.ONLY_COPY)
          .awaitResult();
    }
    assertThat(listOutcomeUnits()).hasSizeLessThan(150);
    assertThat(first.sendCopy(Request.Kind.ONLY_COPY).awaitReply().status())
        .isEqualTo(Reply.Status.EXPIRED);
    assertThat(cluster.readField(local, 0)).isEqualTo(1);
  }

  @Test
  void outcomeIsKeptForFiveMinutesAndThenExpiresWithoutBeingRunAgain() {
    Call call = cluster.submitEvent(0, run -> run.incrementField(local, 0));
    call.awaitResult();
    cluster.clock.runFor(5 * 60_000);
    assertThat(call.sendCopy(Request.Kind.LOOK_UP).awaitResult()).isEqualTo("1");
    cluster.clock.runFor(5 * 60_000);
    assertThat(listOutcomeUnits()).as("only the epoch").hasSize(1);
    assertThat(call.sendCopy(Request.Kind.RETRY).awaitReply().status())
        .isEqualTo(Reply.Status.EXPIRED);
    assertThat(call.sendCopy(Request.Kind.LOOK_UP).awaitReply().status())
        .isEqualTo(Reply.Status.EXPIRED);
  }

  @Test
  void rejectionIsLoggedIfASecondCopyJoinedTheFirst() {
    Call call =
        cluster.submitEvent(0, run -> run.addBelowLimit(remote, 0, 0)).sendCopy(Request.Kind.RETRY);

    assertThat(call.awaitReply().isLogged()).isTrue();
  }

  @Test
  void handedDownRequestIsNotRefusedWhileItMayHaveCommitted() {
    int count = makeRemoteUnitContended();
    Gate decision = cluster.holdMessages(1, 0, ShardMessage.Commit.class);
    Call call = cluster.submitEvent(0, run -> run.incrementField(remote, 0));
    cluster.clock.runFor(9_000);

    assertThat(call.replies).isEmpty();
    decision.deliverMessages();
    assertThat(call.awaitResult()).isEqualTo(String.valueOf(count + 1));
  }

  @Test
  void leaderThatStepsDownDoesNotReportThatAHandedDownRequestDidNothing() {
    int count = makeRemoteUnitContended();
    Gate decision = cluster.holdMessages(1, 0, ShardMessage.Commit.class);
    boolean[] isTakenBack = {false};
    Call call =
        cluster.submitEvent(0, run -> run.incrementField(isTakenBack[0] ? local : remote, 0));
    cluster.clock.runFor(10);
    isTakenBack[0] = true;
    cluster.replaceLeader(1, false);
    cluster.clock.runFor(10);
    cluster.replaceLeader(0, false).stateMachine.onLeadershipLost();

    assertThat(call.replies).isEmpty();
    decision.stopHolding();
    assertThat(call.sendCopy(Request.Kind.LOOK_UP).awaitResult())
        .isEqualTo(String.valueOf(count + 1));
  }

  @Test
  void delayedHandDownDoesNotCommitWhileTheRequestsOutcomeIsReplicating() {
    int count = makeRemoteUnitContended();
    Gate handDown = cluster.holdMessages(0, 1, ShardMessage.HandDown.class);
    Call call =
        cluster.createCall(0, run -> run.incrementField(remote, 0)).sendCopy(Request.Kind.RETRY);
    cluster.getLeaderNode(0).stallReplication();
    cluster.clock.runFor(9_000);
    handDown.deliverMessages();
    cluster.clock.runFor(10);
    cluster.getLeaderNode(0).resumeReplication();

    assertThat(call.awaitReply().status()).isEqualTo(Reply.Status.REFUSED);
    cluster.clock.runFor(10);
    assertThat(cluster.readField(remote, 0)).isEqualTo(count);
  }

  @Test
  void runningCopyDoesNotCommitOnceItsOutcomeMayHaveBeenCompacted() {
    // A staged plan takes the outcome unit before it prepares, so that copy is delayed earlier.
    Gate delay =
        cluster.holdMessages(
            0, 1, stagesPlans ? ShardMessage.Fetch.class : ShardMessage.Prepare.class);
    Call call = cluster.submitEvent(0, run -> run.incrementField(remote, 0));
    for (int index = 0; index < 300; index++) {
      cluster
          .createCall(0, run -> run.incrementField(local, 0))
          .acknowledgeEarlierCalls()
          .sendCopy(Request.Kind.ONLY_COPY)
          .awaitResult();
    }
    delay.deliverMessages();

    assertThat(call.awaitReply().status()).isEqualTo(Reply.Status.EXPIRED);
    assertThat(cluster.readField(remote, 0)).isZero();
  }

  @Test
  void attemptThatAnEarlierLeaderHandedDownCannotTakeTheOutcomeOfARetry() {
    int count = makeRemoteUnitContended();
    Gate handDown = cluster.holdMessages(0, 1, ShardMessage.HandDown.class);
    Call call = cluster.submitEvent(0, run -> run.incrementField(remote, 0));
    cluster.clock.runFor(10);
    cluster.replaceLeader(0, false);
    Gate fetch = cluster.holdMessages(0, 1, ShardMessage.Fetch.class);
    call.sendCopy(Request.Kind.RETRY);
    handDown.deliverMessages();
    cluster.clock.runFor(10);

    assertThat(cluster.readField(remote, 0)).isEqualTo(count);
    fetch.deliverMessages();
    assertThat(call.awaitResult()).isEqualTo(String.valueOf(count + 1));
  }

  @Test
  void lookUpWaitsUntilTheOutcomeThatItFindsIsCommitted() {
    makeRemoteUnitContended();
    Gate decision = cluster.holdMessages(1, 0, ShardMessage.Commit.class);
    Call call = cluster.submitEvent(0, run -> run.incrementField(remote, 0));
    cluster.clock.runFor(10);
    cluster.getLeaderNode(0).stallReplication();
    decision.deliverMessages();
    String result = call.awaitResult();
    call.sendCopy(Request.Kind.LOOK_UP);
    cluster.clock.runFor(10);

    assertThat(call.replies).isEmpty();
    cluster.getLeaderNode(0).resumeReplication();
    assertThat(call.awaitResult()).isEqualTo(result);
  }

  @Test
  void copyThatJoinsIsAnsweredByItsOwnEarlierDeadline() {
    Gate delay = cluster.holdMessages(0, 1, ShardMessage.Fetch.class);
    Call call =
        cluster.createCall(0, run -> run.incrementField(remote, 0)).sendCopy(Request.Kind.RETRY);
    call.setTimeoutMs(1_000);
    call.sendCopy(Request.Kind.RETRY);
    cluster.clock.runFor(1_100);

    assertThat(call.replies)
        .isNotEmpty()
        .allMatch(reply -> reply.status() == Reply.Status.REFUSED && reply.isLogged());
    delay.deliverMessages();
    cluster.clock.runFor(100);
    assertThat(cluster.readField(remote, 0)).isZero();
  }

  @Test
  void keyedRequestThatIsAbortedAfterFourMinutesIsLookedUpAsRefused() {
    Call call = createKeyedCall();
    int count = makeRemoteUnitContended();
    cluster.getLeaderNode(1).stallReplication();
    call.sendCopy(Request.Kind.RETRY);
    cluster.clock.runFor(4 * 60_000);
    assertThat(call.replies).isEmpty();
    cluster.replaceLeader(1, false);
    cluster.clock.runFor(10_000);
    call.replies.clear();

    assertThat(call.sendCopy(Request.Kind.LOOK_UP).awaitReply().status())
        .isEqualTo(Reply.Status.REFUSED);
    assertThat(cluster.readField(remote, 0)).isEqualTo(count);
  }

  @Test
  void preparedKeyedRequestDoesNotExpireAtANewLeader() {
    Call call = createKeyedCall();
    int count = makeRemoteUnitContended();
    assertLookUpAwaitsDecision(call, 4, count + 1);
  }

  @Test
  void preparedRequestDoesNotExpireAtANewLeader() {
    int count = makeRemoteUnitContended();
    assertLookUpAwaitsDecision(
        cluster.createCall(0, run -> run.incrementField(remote, 0)), 9, count + 1);
  }

  @Test
  void lateHandDownOfARefusedTryDoesNotCommitBesideTheNextTry() {
    int count = makeRemoteUnitContended();
    Call call = cluster.createKeyedCall(0, run -> run.incrementField(remote, 0));
    Gate firstHandDown = cluster.holdMessages(0, 1, ShardMessage.HandDown.class);
    call.setTimeoutMs(2_000).sendCopy(Request.Kind.RETRY);
    cluster.clock.runFor(100);
    firstHandDown.stopHolding();
    Gate resentHandDowns = cluster.holdMessages(0, 1, ShardMessage.HandDown.class);
    cluster.clock.runFor(8_000);
    assertThat(call.awaitReply().status()).isEqualTo(Reply.Status.REFUSED);

    call.setTryIndex(1).sendCopy(Request.Kind.RETRY);
    cluster.clock.runFor(10);
    firstHandDown.deliverMessages();
    cluster.clock.runFor(100);
    resentHandDowns.deliverMessages();

    assertThat(call.awaitResult()).isEqualTo(String.valueOf(count + 1));
    cluster.clock.runFor(10_000);
    assertThat(cluster.readField(remote, 0)).isEqualTo(count + 1);
  }

  @Test
  void tryThatStaysPreparedKeepsTheRefusalBeforeIt() {
    int count = makeRemoteUnitContended();
    Call call = cluster.createKeyedCall(0, run -> run.incrementField(remote, 0));
    assertThat(call.sendCopy(Request.Kind.LOOK_UP).awaitReply().status())
        .isEqualTo(Reply.Status.REFUSED);
    Gate decision = cluster.holdMessages(1, 0, ShardMessage.Commit.class);
    call.setTryIndex(1).sendCopy(Request.Kind.RETRY);
    cluster.clock.runFor(10);
    cluster.replaceLeader(0, false);
    cluster.clock.runFor(630_000);
    decision.deliverMessages();
    cluster.clock.runFor(10_000);
    call.replies.clear();

    cluster.callEpoch = 11;
    call.setEpoch(cluster.callEpoch).setTryIndex(0).sendCopy(Request.Kind.RETRY);

    assertThat(call.awaitResult()).isEqualTo(String.valueOf(count + 1));
    assertThat(cluster.readField(remote, 0)).isEqualTo(count + 1);
  }

  /** First runs until the shard has had time to delete outcomes. */
  private Call createKeyedCall() {
    cluster.clock.runFor(630_000);
    cluster.callEpoch = 11;
    return cluster.createKeyedCall(0, run -> run.incrementField(remote, 0));
  }

  private void assertLookUpAwaitsDecision(Call call, int preparedMinutes, int expectedResult) {
    Gate decision = cluster.holdMessages(1, 0, ShardMessage.Commit.class);
    call.sendCopy(Request.Kind.RETRY);
    cluster.clock.runFor(10);
    cluster.replaceLeader(0, false);
    cluster.clock.runFor(preparedMinutes * 60_000L);
    call.sendCopy(Request.Kind.LOOK_UP);
    cluster.clock.runFor(1_000);

    assertThat(call.replies).isEmpty();
    decision.deliverMessages();
    cluster.clock.runFor(10_000);
    assertThat(call.sendCopy(Request.Kind.LOOK_UP).awaitResult())
        .isEqualTo(String.valueOf(expectedResult));
  }

  private List<Unit> listOutcomeUnits() {
    return cluster.getLeaderNode(0).host.getStore(0).getAllUnits(SystemContexts.OUTCOMES);
  }

  private int makeRemoteUnitContended() {
    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      calls.add(cluster.submitEvent(0, run -> run.incrementField(remote, 0)));
    }
    calls.forEach(Call::awaitResult);
    assertThat(cluster.getCount("admission.hand_downs")).isPositive();
    return calls.size();
  }
}
