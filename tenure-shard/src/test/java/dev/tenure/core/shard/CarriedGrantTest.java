package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.flow.FlowLimits;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests that shard 0 hands down to shard 1, together with the grant of its own part. */
class CarriedGrantTest {
  private static final int SENDER = 0;
  private static final int ANCHOR = 1;

  /** The value of the contended counter once it is marked. */
  private static final long INITIAL_NUMBER = 10;

  private final ScriptedCluster cluster = new ScriptedCluster(4, ProtocolOptions.DEFAULT);
  private final ContextKey hot = cluster.createContext(ANCHOR, 1);
  private final ContextKey student = cluster.createContext(SENDER, 2);
  private final ContextKey third = cluster.createContext(2, 3);

  @BeforeEach
  void markHotCounter() {
    markCounter(SENDER, hot);
    cluster.sentEnvelopes.clear();
  }

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void anchorRunsOnceAndSendsOneMessage() {
    long runCount = cluster.getCount("event.runs");
    assertThat(submitEnrollment().awaitResult()).isEqualTo("1");

    assertThat(cluster.getCount("event.runs") - runCount).as("runs on both shards").isEqualTo(2);
    assertThat(cluster.countMessages(ANCHOR, SENDER, ShardMessage.Commit.class)).isOne();
    assertThat(cluster.countMessages(ANCHOR, SENDER, ShardMessage.Prepare.class)).isZero();
    assertEnrollmentCount(1);
  }

  @Test
  void runThatTheSenderRejectsCommitsUnderTheCarriedGrant() {
    cluster.submitEvent(ANCHOR, run -> run.assignField(hot, 0, 100)).awaitResult();
    cluster
        .submitEvent(
            SENDER,
            run -> {
              run.readField(student, 0);
              if (run.readField(hot, 0) < 100) {
                throw new ScriptedRun.Rejection();
              }
              return run.assignField(student, 5, 7);
            })
        .awaitResult();

    assertThat(cluster.countMessages(ANCHOR, SENDER, ShardMessage.Prepare.class)).isZero();
    assertThat(cluster.readField(student, 5)).isEqualTo(7);
  }

  @Test
  void rejectionAtTheAnchorReleasesTheGrantWithoutAConfirmation() {
    Call call =
        cluster.submitEvent(
            SENDER,
            run -> {
              enroll(run);
              throw new ScriptedRun.Rejection();
            });

    assertThat(call.awaitReply().status()).isEqualTo(Reply.Status.REJECTED);
    assertThat(cluster.countMessages(ANCHOR, SENDER, ShardMessage.Prepare.class)).isZero();
    assertThat(cluster.countMessages(ANCHOR, SENDER, ShardMessage.Confirm.class)).isZero();
    assertThat(cluster.getLeaderNode(SENDER).host.getLeader(SENDER).getGrantCount()).isZero();
    assertEnrollmentCount(0);
  }

  @Test
  void anchorIsTheEarliestContendedContextInOwnershipOrder() {
    for (int round = 0; round < 5; round++) {
      markCounter(SENDER, third);
    }
    cluster.sentEnvelopes.clear();
    cluster.submitEvent(SENDER, run -> run.incrementField(third, 0) + enroll(run)).awaitResult();

    assertThat(cluster.countMessages(SENDER, ANCHOR, ShardMessage.HandDown.class)).isOne();
    assertThat(cluster.countMessages(SENDER, 2, ShardMessage.HandDown.class)).isZero();
  }

  @Test
  void eventThatWaitsForAnEarlierContendedContextIsHandedToThatOne() {
    ContextKey earlier = cluster.createContext(3, 1);
    markCounter(SENDER, third);
    Gate decision = cluster.holdMessages(ANCHOR, 3, ShardMessage.Commit.class);
    cluster.submitEvent(ANCHOR, run -> run.incrementField(earlier, 0)).awaitResult();
    cluster.submitEvent(3, run -> run.incrementField(earlier, 0));

    Call call =
        cluster.submitEvent(
            SENDER, run -> run.incrementField(third, 0) * run.incrementField(earlier, 0));
    cluster.clock.runFor(20);
    decision.deliverMessages();

    assertThat(call.awaitResult()).isEqualTo(Long.toString((INITIAL_NUMBER + 1) * 3));
    assertThat(cluster.countMessages(SENDER, 2, ShardMessage.HandDown.class)).isPositive();
    assertThat(cluster.countMessages(SENDER, 3, ShardMessage.HandDown.class)).isOne();
  }

  @Test
  void readCarriesNoGrant() {
    long carriedCount = cluster.getCount("participant.carried_grants");
    cluster
        .submitEvent(SENDER, run -> run.readField(student, 0) + run.readField(hot, 0))
        .awaitResult();

    assertThat(cluster.countMessages(SENDER, ANCHOR, ShardMessage.HandDown.class)).isOne();
    assertThat(cluster.getCount("participant.carried_grants")).isEqualTo(carriedCount);
  }

  @Test
  void routingContextThatOthersUseIsCarriedByItsClaims() {
    Gate decision = cluster.holdMessages(3, SENDER, ShardMessage.Commit.class);
    cluster.submitEvent(3, run -> run.incrementField(student, 9)).awaitResult();
    cluster
        .submitEvent(
            SENDER,
            run ->
                run.readField(student, 0) + run.assignField(student, 0, run.incrementField(hot, 0)))
        .awaitResult();

    assertThat(cluster.countMessages(ANCHOR, SENDER, ShardMessage.Prepare.class)).isZero();
    decision.deliverMessages();
    assertThat(cluster.readField(student, 0)).isEqualTo(INITIAL_NUMBER + 1);
  }

  @Test
  void noGrantIsCarriedToAShardThatMayHaveFailed() {
    cluster.clock.runFor(150);
    cluster.holdMessages(SENDER, ANCHOR, ShardMessage.class);
    Call call =
        cluster.createCall(SENDER, this::enroll).setTimeoutMs(100).sendCopy(Request.Kind.ONLY_COPY);

    assertThat(call.awaitReply().status()).isEqualTo(Reply.Status.REFUSED);
  }

  @Test
  void grantIsSentOnlyOnceItIsCommitted() {
    cluster.getLeaderNode(SENDER).stallReplication();
    submitEnrollment();
    cluster.clock.runFor(50);
    cluster.replaceLeader(SENDER, false);

    assertEnrollmentCount(0);
  }

  @Test
  void duplicateOfAReleasedGrantIsNotAdopted() {
    Gate handDown = holdHandDowns();
    boolean[] isRejecting = {true};
    Call call =
        cluster.submitEvent(
            SENDER,
            run -> {
              long result = enroll(run);
              if (isRejecting[0]) {
                throw new ScriptedRun.Rejection();
              }
              return result;
            });
    cluster.clock.runFor(5);
    handDown.deliverMessages();
    assertThat(call.awaitReply().status()).isEqualTo(Reply.Status.REJECTED);
    isRejecting[0] = false;
    handDown.deliverMessages();
    cluster.clock.runFor(10);

    assertEnrollmentCount(0);
  }

  @Test
  void grantThatAnInquiryHasAbortedIsNotAdopted() {
    Gate handDown = holdHandDowns();
    Call call = submitEnrollment();
    cluster.clock.runFor(5);
    cluster.submitEvent(SENDER, run -> run.incrementField(student, 0)).awaitResult();
    handDown.deliverMessages();

    assertThat(call.awaitResult()).isEqualTo("2");
    assertThat(cluster.readField(student, 0)).isEqualTo(2);
    assertThat(cluster.readField(hot, 0)).isEqualTo(INITIAL_NUMBER + 1);
  }

  @Test
  void duplicateAtTheNextAnchorLeaderDoesNotReleaseACommittedGrant() {
    Gate handDown = holdHandDowns();
    Gate decision = cluster.holdMessages(ANCHOR, SENDER, ShardMessage.Commit.class);
    Call call = submitEnrollment();
    cluster.clock.runFor(5);
    handDown.deliverMessages();
    cluster.clock.runFor(5);
    cluster.replaceLeader(ANCHOR, false);
    cluster.resendToLeader(ShardMessage.HandDown.class);
    cluster.clock.runFor(10);
    assertThat(cluster.getCount("coordinator.declined_grants")).isPositive();
    decision.deliverMessages();

    assertThat(call.awaitResult()).isEqualTo("1");
    assertEnrollmentCount(1);
  }

  @Test
  void duplicateOfARunningEventDoesNotReleaseItsGrant() {
    Gate handDown = holdHandDowns();
    Gate grant = cluster.holdMessages(2, ANCHOR, ShardMessage.Granted.class);
    Call call = cluster.submitEvent(SENDER, run -> enroll(run) + run.incrementField(third, 0));
    cluster.clock.runFor(5);
    handDown.deliverMessages();
    cluster.clock.runFor(5);
    handDown.deliverMessages();
    cluster.clock.runFor(5);
    grant.deliverMessages();

    call.awaitResult();
    assertEnrollmentCount(1);
  }

  @Test
  void grantForAnEarlierTermOfTheAnchorIsNotAdopted() {
    Gate handDown = holdHandDowns();
    Call call = submitEnrollment();
    cluster.clock.runFor(5);
    handDown.stopHolding();
    cluster.replaceLeader(ANCHOR, false);
    assertThat(call.awaitResult()).isEqualTo("1");
    cluster.replaceLeader(ANCHOR, false);
    cluster.resendToLeader(ShardMessage.HandDown.class);
    cluster.clock.runFor(10);

    assertEnrollmentCount(1);
  }

  @Test
  void inquiryDoesNotAbortTheGrantOfAQueuedEvent() {
    Gate blocker = fillAnchorWindow();
    Call call = submitEnrollment();
    cluster.clock.runFor(5);
    cluster.replaceLeader(SENDER, true);
    cluster.clock.runFor(5);
    assertThat(cluster.getLeaderNode(SENDER).host.getLeader(SENDER).getGrantCount()).isOne();
    blocker.deliverMessages();

    assertThat(call.sendCopy(Request.Kind.RETRY).awaitResult()).isEqualTo("1");
    assertEnrollmentCount(1);
  }

  @Test
  void grantOfAQueuedEventIsReleasedOnceItIsAwaitedForAGrace() {
    Gate blocker = fillAnchorWindow();
    Call call = submitEnrollment();
    cluster.clock.runFor(2);
    Call writer = cluster.submitEvent(SENDER, run -> run.incrementField(student, 0));
    cluster.clock.runFor(11);

    assertThat(writer.replies).hasSize(1);
    assertThat(cluster.getCount("coordinator.queued_yields")).isOne();
    blocker.deliverMessages();
    assertThat(call.awaitResult()).isEqualTo("2");
  }

  @Test
  void senderDoesNotReleaseASentGrantAtTheDeadline() {
    Gate decision = cluster.holdMessages(ANCHOR, SENDER, ShardMessage.Commit.class);
    Call call =
        cluster.createCall(SENDER, this::enroll).setTimeoutMs(100).sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(2_000);
    assertThat(call.replies).isEmpty();
    decision.deliverMessages();

    assertThat(call.awaitResult()).isEqualTo("1");
    assertEnrollmentCount(1);
  }

  @Test
  void senderDoesNotReleaseASentGrantWhenItTakesTheRequestBack() {
    Gate decision = cluster.holdMessages(ANCHOR, SENDER, ShardMessage.Commit.class);
    Call call = submitEnrollment();
    cluster.clock.runFor(5);
    cluster.replaceLeader(ANCHOR, false);
    cluster.clock.runFor(50);
    assertThat(call.replies).isEmpty();
    decision.deliverMessages();

    assertThat(call.awaitResult()).isEqualTo("1");
    assertEnrollmentCount(1);
  }

  @Test
  void runOnAnOlderCachedStateIsNotCoveredByTheWholeContext() {
    // The anchor must fetch it, so the event must not fetch it at the sender.
    cluster.submitEvent(SENDER, run -> run.readField(third, 0)).awaitResult();
    Gate lateFetch = cluster.holdMessages(SENDER, ANCHOR, ShardMessage.Fetched.class);
    Call reader = cluster.submitEvent(ANCHOR, run -> run.readField(student, 0));
    cluster.clock.runFor(2);
    cluster.submitEvent(SENDER, run -> run.incrementField(student, 0)).awaitResult();
    Gate thirdFetch = cluster.holdMessages(2, ANCHOR, ShardMessage.Fetched.class);
    Call call = cluster.submitEvent(SENDER, run -> enroll(run) + run.readField(third, 0));
    cluster.clock.runFor(5);
    lateFetch.deliverMessages();
    thirdFetch.deliverMessages();

    assertThat(call.awaitResult()).isEqualTo("2");
    reader.awaitResult();
    assertThat(cluster.readField(student, 0)).isEqualTo(2);
  }

  @Test
  void runAtTheAnchorRecallsTheCopiesOfTheRoutingContext() {
    Script readCopy = run -> run.addBelowLimit(third, 0, 1_000) + run.readField(student, 0);
    for (int index = 0; index < ProtocolOptions.DEFAULT.standingReadThreshold(); index++) {
      cluster.submitEvent(2, readCopy).awaitResult();
    }
    cluster.clock.runFor(10);
    // Recalls the header's copy, so that only that of the field remains.
    cluster.submitEvent(SENDER, run -> run.setLevel(student, 3)).awaitResult();
    markCounter(SENDER, hot);
    UnitStore readerStore = cluster.getLeaderNode(2).host.getStore(2);
    assertThat(readerStore.getAllUnits(SystemContexts.STANDING_COPIES)).hasSize(1);
    submitEnrollment().awaitResult();
    cluster.clock.runFor(10);

    assertThat(readerStore.getAllUnits(SystemContexts.STANDING_COPIES)).isEmpty();
  }

  @Test
  void grantOfAnEarlierGenerationIsNotAdoptedOnceARecoveryHasListedTheAttempts() {
    Gate handDown = holdHandDowns();
    submitEnrollment();
    cluster.clock.runFor(5);
    long adoptedCount = cluster.getCount("coordinator.adopted_grants");
    cluster.getLeaderNode(ANCHOR).host.getLeader(ANCHOR).fenceCarriedGrants(SENDER, 1);
    handDown.deliverMessages();
    cluster.clock.runFor(10);

    assertThat(cluster.getCount("coordinator.adopted_grants")).isEqualTo(adoptedCount);
    assertThat(cluster.countMessages(ANCHOR, SENDER, ShardMessage.Prepare.class)).isPositive();
  }

  @Test
  void recoveryListsTheAttemptOfAQueuedEvent() {
    Gate blocker = fillAnchorWindow();
    ShardLeader anchor = cluster.getLeaderNode(ANCHOR).host.getLeader(ANCHOR);
    int attemptCount = anchor.listAttemptKeys().size();
    submitEnrollment();
    cluster.clock.runFor(5);

    assertThat(anchor.listAttemptKeys()).hasSize(attemptCount + 1);
    blocker.deliverMessages();
  }

  @Test
  void carriedGrantYieldsToTheHolderOfTheOwnerThatItsEventAwaits() {
    Gate studentPrepare = cluster.holdMessages(3, SENDER, ShardMessage.Prepare.class);
    Call other =
        cluster.submitEvent(3, run -> run.incrementField(hot, 0) + run.incrementField(student, 0));
    cluster.clock.runFor(3);
    Call call = submitEnrollment();
    cluster.clock.runFor(3);
    studentPrepare.deliverMessages();

    other.awaitResult();
    assertThat(call.awaitResult()).isEqualTo("2");
    assertThat(cluster.getCount("coordinator.ordered_waits")).isOne();
    assertThat(cluster.getCount("coordinator.stuck_yields")).isZero();
  }

  @Test
  void cycleEndsAlthoughTheReportOfAWaitOvertakesTheHandDown() {
    Gate studentPrepare = cluster.holdMessages(3, SENDER, ShardMessage.Prepare.class);
    Gate handDown = holdHandDowns();
    Call other =
        cluster.submitEvent(3, run -> run.incrementField(hot, 0) + run.incrementField(student, 0));
    cluster.clock.runFor(3);
    Call call = submitEnrollment();
    cluster.clock.runFor(3);
    studentPrepare.deliverMessages();
    cluster.clock.runFor(3);
    assertThat(cluster.countMessages(SENDER, ANCHOR, ShardMessage.Awaited.class)).isOne();
    handDown.deliverMessages();

    other.awaitResult();
    call.awaitResult();
    assertThat(cluster.readField(student, 0)).isEqualTo(2);
  }

  /** Counts the enrollment on both shards, and stores its number, which only the anchor knows. */
  private long enroll(ScriptedRun run) {
    long count = run.incrementField(student, 0);
    run.assignField(student, (int) run.incrementField(hot, 0), 1);
    return count;
  }

  private Call submitEnrollment() {
    return cluster.submitEvent(SENDER, this::enroll);
  }

  private Gate holdHandDowns() {
    return cluster.holdMessages(SENDER, ANCHOR, ShardMessage.HandDown.class);
  }

  /** Occupies every slot for handed-down events, until the returned gate delivers its messages. */
  private Gate fillAnchorWindow() {
    ContextKey otherHot = cluster.createContext(ANCHOR, 1);
    markCounter(3, otherHot);
    Gate grants = cluster.holdMessages(2, ANCHOR, ShardMessage.Granted.class);
    for (int index = 0; index < FlowLimits.DEFAULT.idleWindowEvents(); index++) {
      cluster.submitEvent(
          3, run -> run.readField(otherHot, 0) + run.addBelowLimit(third, 0, 1_000));
    }
    cluster.clock.runFor(5);
    return grants;
  }

  /** Makes {@code shard} hand down the events that need the counter of {@code context}. */
  private void markCounter(int shard, ContextKey context) {
    IntStream.range(0, (int) INITIAL_NUMBER)
        .mapToObj(_ -> cluster.submitEvent(shard, run -> run.incrementField(context, 0)))
        .toList()
        .forEach(Call::awaitResult);
    cluster.clock.runFor(5);
  }

  private void assertEnrollmentCount(int expectedCount) {
    assertThat(cluster.readField(student, 0)).isEqualTo(expectedCount);
    assertThat(cluster.readField(hot, 0)).isEqualTo(INITIAL_NUMBER + expectedCount);
    assertThat(cluster.readField(student, (int) INITIAL_NUMBER + 1)).isEqualTo(expectedCount);
  }
}
