package dev.tenure.core.client;

import static dev.tenure.core.client.Completion.Status.COMMITTED;
import static dev.tenure.core.client.Completion.Status.REFUSED;
import static dev.tenure.core.client.Completion.Status.REJECTED;
import static dev.tenure.core.client.Completion.Status.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.Request.Kind;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.request.SubmissionTime;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.ShardLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClientProtocolTest {
  private static final int SHARD_COUNT = 8;
  private static final ContextKey CONTEXT = new ContextKey(1000, "context");
  private static final int SHARD = CONTEXT.getHashShard(SHARD_COUNT);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final ClientProtocol client =
      new ClientProtocol(
          cluster,
          cluster,
          new SplittableRandom(1),
          new Counters(),
          cluster,
          ShardLayout.of(SHARD_COUNT));
  private final List<Completion> completions = new ArrayList<>();

  @Test
  void unloggedAnswerToTheOnlyCopyIsFinal() {
    submitEvent();
    assertThat(cluster.getRequest(0).kind()).isEqualTo(Kind.ONLY_COPY);
    cluster.replyUnlogged(0, Reply.Status.REJECTED);
    assertStatuses(REJECTED);
    cluster.runFor(100);
    assertThat(cluster.hasScheduledTasks()).isFalse();
  }

  @Test
  void lateResultOfAWatchIsARetryableRefusal() {
    client
        .getWatchClient()
        .addListener(new Submission(CONTEXT, new byte[1], false, null), completions::add);
    cluster.runFor(0);
    cluster.replyLogged(0, Reply.Status.RESULT_FOLLOWS);
    cluster.runFor(8_100);

    assertStatuses(REFUSED);
    assertThat(WatchClient.isFinal(completions.getFirst())).isFalse();
  }

  @Test
  void eventForAnUnknownShardIsRefused() {
    client.submit(new Submission(CONTEXT, new byte[1], false, null, SHARD_COUNT), completions::add);
    cluster.runFor(0);

    assertStatuses(REFUSED);
  }

  @Test
  void lookUpOfAnUnconnectedCallIsDatedByItsAge() {
    cluster.epoch = 100;
    UnconnectedCalls calls = new UnconnectedCalls();
    RequestId id =
        calls
            .completeCall(
                new Submission(CONTEXT, new byte[1], false, "key"),
                cluster.getNowNs(),
                Completion.LATE_RESULT_REFUSAL)
            .id();
    cluster.runFor(70_000);

    client.lookUpUnconnectedCall(
        id, calls.findSubmittedNs(id), cluster.getNowNs(), completions::add);
    cluster.runFor(0);

    assertThat(cluster.getRequest(0).id().epoch()).isEqualTo(98);
  }

  @Test
  void unloggedRefusalOfARetryIsIgnoredWhileTheFirstCopyIsLive() {
    submitEvent();
    cluster.runFor(600);
    assertThat(cluster.getRequest(1).kind()).isEqualTo(Kind.RETRY);
    cluster.replyUnlogged(1, Reply.Status.REFUSED);
    assertStatuses();
    cluster.replyLogged(0, Reply.Status.COMMITTED);
    assertStatuses(COMMITTED);
  }

  @Test
  void unloggedRejectionOfTheFirstCopyIsIgnoredWhileARetryIsLive() {
    submitEvent();
    Address newLeader = cluster.changeLeader(SHARD);
    assertThat(cluster.sent.get(1).destination()).isEqualTo(newLeader);
    assertThat(cluster.getRequest(1).kind()).isEqualTo(Kind.RETRY);
    assertThat(cluster.getRequest(1).id()).isEqualTo(cluster.getRequest(0).id());
    cluster.replyUnlogged(0, Reply.Status.REJECTED);
    assertStatuses();
    cluster.replyLogged(1, Reply.Status.COMMITTED);
    assertStatuses(COMMITTED);
  }

  @Test
  void loggedRefusalOfARetryMakesTheFirstCopysResultFinal() {
    submitEvent();
    cluster.runFor(600);
    cluster.replyUnlogged(0, Reply.Status.COMMITTED);
    assertStatuses();
    cluster.replyLogged(1, Reply.Status.REFUSED);
    assertStatuses(COMMITTED);
    assertThat(completions.getFirst().isStored()).isFalse();
  }

  @Test
  void loggedRefusalOfARetryWaitsForTheResultThatItOvertook() {
    refuseRetryDuringLargeReply();
    cluster.replyUnlogged(0, Reply.Status.COMMITTED);
    assertStatuses(COMMITTED);
  }

  @Test
  void deferredRefusalIsReportedAtTheTimeout() {
    refuseRetryDuringLargeReply();
    cluster.runFor(7_500);
    assertStatuses(REFUSED);
  }

  @Test
  void loggedRefusalOfTheFirstCopyIsNotDeferred() {
    refuseRetryDuringLargeReply();
    cluster.replyLogged(0, Reply.Status.REFUSED);
    assertStatuses(REFUSED);
  }

  @Test
  void copyThatWasNotAdmittedIsResentAsTheOnlyCopy() {
    submitEvent();
    cluster.replyUnlogged(0, Reply.Status.NOT_LEADER);
    assertThat(cluster.suspicionCount).isPositive();
    cluster.runFor(50);
    assertThat(cluster.sent).hasSize(2);
    assertThat(cluster.getRequest(1).kind()).isEqualTo(Kind.ONLY_COPY);
  }

  @Test
  void requestWithoutLiveCopyIsNotResentAfterTheCoordinatorsTimeout() {
    submitEvent();
    cluster.isAnsweringProbes = false;
    cluster.runFor(6_100);
    cluster.isAnsweringProbes = true;
    cluster.replyUnlogged(0, Reply.Status.NOT_LEADER);
    cluster.runFor(2_000);

    assertThat(cluster.sent).hasSize(1);
    assertStatuses(REFUSED);
  }

  @Test
  void silentLeaderIsSuspectedWhenTheDetectorSuspectsItsNode() {
    submitEvent();
    cluster.isAnsweringProbes = false;
    cluster.runFor(240);
    assertThat(cluster.suspicionCount).isZero();
    cluster.runFor(50);
    assertThat(cluster.suspicionCount).isPositive();
  }

  @Test
  void slowLeaderIsNeitherSuspectedNorProbed() {
    cluster.isSaturated = true;
    submitEvent();
    cluster.isQueueingProbes = true;
    cluster.runFor(3_000);

    assertThat(cluster.suspicionCount).isZero();
    assertThat(cluster.probeCount).isOne();
    assertThat(cluster.sent).hasSize(1);
  }

  @Test
  void liveNodeThatAnswersNoProbeIsSuspected() {
    cluster.isQueueingProbes = true;
    submitEvent();
    cluster.runFor(1_600);

    assertThat(cluster.suspicionCount).isPositive();
    assertThat(cluster.probeCount).isEqualTo(3);
  }

  @Test
  void requestsThatTheLeaderHasReadDoNotLimitLaterOnes() {
    for (int count = 0; count < 2_000; count++) {
      submitEvent();
      cluster.runFor(1);
    }
    cluster.runFor(40);

    assertThat(cluster.sent)
        .filteredOn(copy -> copy.request().kind() == Kind.ONLY_COPY)
        .hasSize(2_000);
  }

  @Test
  void slowRequestIsResentWithBackoffAndEndsAsUnknown() {
    submitEvent();
    cluster.runFor(490);
    assertThat(cluster.sent).hasSize(1);
    cluster.runFor(7_410);
    assertThat(completions).isEmpty();
    cluster.runFor(200);
    assertThat(cluster.sent)
        .extracting(copy -> copy.request().timeoutMs())
        .containsExactly(6_000, 5_500, 4_500, 2_500, 1);
    assertStatuses(UNKNOWN);
  }

  @Test
  void fewOfManySlowRequestsAreResentUnlessTheLeaderChanges() {
    for (int count = 0; count < 2_000; count++) {
      submitEvent();
    }
    cluster.runFor(1_000);
    int sentCount = cluster.sent.size();
    assertThat(sentCount - 2_000).isBetween(256, 400);

    cluster.changeLeader(SHARD);
    assertThat(cluster.sent).hasSize(sentCount + 2_000);
  }

  @Test
  void slowRefusalsOfEveryCopyEndAsARefusal() {
    submitEvent();
    cluster.runFor(3_000);
    cluster.replyUnlogged(0, Reply.Status.REFUSED);
    cluster.runFor(500);
    cluster.replyUnlogged(1, Reply.Status.REFUSED);
    cluster.runFor(1_000);
    cluster.replyUnlogged(2, Reply.Status.REFUSED);
    assertStatuses(REFUSED);
  }

  @Test
  void timeInTheLoopsQueueCountsAgainstTheDeadline() {
    long submittedNs = cluster.getNowNs();
    cluster.runFor(3_000);
    client.submit(new Submission(CONTEXT, new byte[0], false, null), submittedNs, completions::add);
    cluster.runFor(5_100);
    assertThat(cluster.getRequest(0).timeoutMs()).isEqualTo(3_000);
    assertStatuses(UNKNOWN);
  }

  @Test
  void requestAfterContactIsLostIsHeldAndThenRefused() {
    submitEvent();
    cluster.isAnsweringProbes = false;
    cluster.runFor(500);
    submitEvent();
    cluster.runFor(9_000);
    assertThat(cluster.sent).hasSize(1);
    assertStatuses(REFUSED, UNKNOWN);
    assertThat(completions.getFirst().getReason())
        .matches("deadline exceeded: shard \\d+ has no leader that this client can reach");
  }

  @Test
  void heldRequestIsSentWithAFreshEpochWhenContactReturns() {
    submitEvent();
    cluster.replyLogged(0, Reply.Status.COMMITTED);
    cluster.runFor(600_000);
    cluster.epoch = 99;
    cluster.isAnsweringProbes = false;
    submitEvent();
    cluster.runFor(3_000);
    assertThat(cluster.sent).hasSize(1);
    cluster.isAnsweringProbes = true;
    cluster.runFor(120);
    assertThat(cluster.getRequest(1).id().epoch()).isEqualTo(99);
  }

  @Test
  void acknowledgmentStopsAtTheOldestPendingRequest() {
    submitEvent();
    submitEvent();
    cluster.replyLogged(1, Reply.Status.COMMITTED);
    submitEvent();
    assertThat(cluster.getRequest(2).acknowledgedBelow())
        .isEqualTo(cluster.getRequest(0).id().sequence());
    cluster.replyLogged(0, Reply.Status.COMMITTED);
    submitEvent();
    assertThat(cluster.getRequest(3).acknowledgedBelow())
        .isEqualTo(cluster.getRequest(2).id().sequence());
  }

  @Test
  void unknownOutcomeIsNeverAcknowledgedAndCanBeLookedUp() {
    submitEvent();
    cluster.runFor(9_500);
    RequestId id = completions.getFirst().id();
    cluster.sent.clear();

    submitEvent();
    assertThat(cluster.getRequest(0).id().session()).isNotEqualTo(id.session());
    client.lookUpOutcome(id, completions::add);
    assertThat(cluster.getRequest(1))
        .extracting(Request::kind, Request::id, Request::acknowledgedBelow)
        .containsExactly(Kind.LOOK_UP, id, 0L);
    cluster.replyUnlogged(1, Reply.Status.REFUSED);
    assertStatuses(UNKNOWN);
    cluster.replyLogged(1, Reply.Status.COMMITTED);
    assertStatuses(UNKNOWN, COMMITTED);
  }

  @Test
  void foreignRequestIdIsUnknownAndAnOldOneIsExpired() {
    client.lookUpOutcome(new RequestId(SHARD, new UUID(1, 2), 3, 1), completions::add);
    client.lookUpOutcome(new RequestId(SHARD_COUNT, new UUID(1, 2), 3, 1), completions::add);
    cluster.runFor(0);
    cluster.replyUnlogged(0, Reply.Status.EXPIRED);
    assertStatuses(UNKNOWN, Completion.Status.EXPIRED);
  }

  @Test
  void submissionsWithOneIdempotencyKeyAreOneRequest() {
    submitKeyedEvent("key");
    submitKeyedEvent("key");
    assertThat(cluster.sent).hasSize(1);
    cluster.replyLogged(0, Reply.Status.COMMITTED);
    assertStatuses(COMMITTED, COMMITTED);
    submitKeyedEvent("key");
    submitKeyedEvent("other key");
    assertThat(cluster.getRequest(1).kind()).isEqualTo(Kind.RETRY);
    assertThat(cluster.getRequest(1).id())
        .isEqualTo(cluster.getRequest(0).id())
        .isNotEqualTo(cluster.getRequest(2).id());
  }

  @Test
  void requestWithAnIdempotencyKeyIsNeverRefusedByTheClient() {
    cluster.isAnsweringProbes = false;
    submitKeyedEvent("another client may have sent this");
    cluster.runFor(9_500);
    assertStatuses(UNKNOWN);
  }

  @Test
  void unsentRequestWithAnIdempotencyKeyHasTheLastKnownEpoch() {
    client.probeShards(() -> {});
    cluster.runFor(6_000);
    cluster.isAnsweringProbes = false;
    submitKeyedEvent("key");
    cluster.runFor(9_500);
    assertThat(cluster.sent).isEmpty();
    assertThat(completions)
        .extracting(completion -> SubmissionTime.findInId(completion.id()).epoch())
        .containsExactly(cluster.epoch);
  }

  @Test
  void retryThatTheSubmissionQueueDeclinesHasTheEpochOfTheFirstCall() {
    long firstEpoch = cluster.epoch;
    submitKeyedEvent("key");
    cluster.runFor(240_000);
    cluster.epoch += 4;
    client.probeShards(() -> {});
    Submission retry = new Submission(CONTEXT, new byte[] {1}, false, "key");

    for (int retryCount = 0; retryCount < 2; retryCount++) {
      cluster.runFor(1_000);
      assertThat(
              client
                  .createUnsentCompletion(
                      retry,
                      cluster.getNowNs(),
                      RefusalCause.CLIENT_LIMIT.createRefusal("overloaded"))
                  .id()
                  .epoch())
          .isEqualTo(firstEpoch);
      cluster.runFor(240_000);
    }
  }

  @Test
  void requestThatOutlastedAPauseOfItsProcessIsNotSent() {
    submitKeyedEvent("key");
    cluster.replyLogged(0, Reply.Status.COMMITTED);
    long receivedNs = cluster.getNowNs() - TimeUnit.MINUTES.toNanos(9);
    client.submit(
        new Submission(CONTEXT, new byte[] {1}, false, "key"), receivedNs, completions::add);
    cluster.runFor(1_000);
    client.submit(
        new Submission(CONTEXT, new byte[] {1}, false, "key"), receivedNs, completions::add);
    cluster.runFor(100);
    assertThat(cluster.sent).hasSize(1);
    assertStatuses(COMMITTED, UNKNOWN, UNKNOWN);
  }

  @Test
  void retryOfACallThatOutlastedAPauseHasTheEpochOfThatCall() {
    long firstEpoch = cluster.epoch;
    submitKeyedEvent("key");
    cluster.pauseFor(500_000);
    cluster.epoch += 8;
    cluster.runFor(200);
    assertStatuses(UNKNOWN);
    submitKeyedEvent("key");
    cluster.runFor(200);

    assertThat(cluster.getRequest(1).id().epoch()).isEqualTo(firstEpoch);
  }

  @Test
  void announcedCommitIsReportedWithoutAResultThatIsTooLate() {
    submitEvent();
    cluster.runFor(600);
    cluster.replyLogged(0, Reply.Status.RESULT_FOLLOWS);
    cluster.isReceivingLargeReply = true;
    cluster.runFor(7_000);
    assertStatuses();
    cluster.runFor(500);

    assertThat(cluster.sent).hasSize(2);
    assertStatuses(COMMITTED);
    assertThat(completions.getFirst().body()).isEmpty();
  }

  @Test
  void announcedReadIsRefusedIfItsResultIsTooLate() {
    submitEvent();
    cluster.replyUnlogged(0, Reply.Status.RESULT_FOLLOWS);
    cluster.isReceivingLargeReply = true;
    cluster.runFor(8_100);

    assertThat(cluster.sent).hasSize(1);
    assertStatuses(REFUSED);
  }

  @Test
  void requestIsNotResentBeforeALaterMessageIsAnswered() {
    for (int count = 0; count < 10; count++) {
      submitEvent();
    }
    for (int index = 0; index < 9; index++) {
      cluster.runFor(80);
      cluster.replyLogged(index, Reply.Status.COMMITTED);
    }
    assertThat(cluster.sent).hasSize(10);

    cluster.runFor(600);
    assertThat(cluster.sent).hasSize(11);
  }

  @Test
  void keyedCallDoesNotShareTheExpiryOfAnOlderLookUp() {
    submitKeyedEvent("key");
    cluster.replyLogged(0, Reply.Status.COMMITTED);
    cluster.epoch += 20;
    cluster.runFor(1_200_000);
    client.lookUpOutcome(cluster.getRequest(0).id(), completions::add);
    submitKeyedEvent("key");
    cluster.replyUnlogged(1, Reply.Status.EXPIRED);
    assertStatuses(COMMITTED, Completion.Status.EXPIRED);
    cluster.replyLogged(2, Reply.Status.REJECTED);
    assertStatuses(COMMITTED, Completion.Status.EXPIRED, REJECTED);
  }

  @Test
  void repeatedKeyedCallOutlivesTheCallThatItJoined() {
    submitKeyedEvent("key");
    cluster.runFor(7_500);
    submitKeyedEvent("key");
    submitKeyedEvent("key");
    cluster.runFor(600);
    assertStatuses(UNKNOWN);
    assertThat(cluster.sent.getLast().request().timeoutMs()).isGreaterThan(5_000);
    cluster.replyLogged(cluster.sent.size() - 1, Reply.Status.COMMITTED);
    assertStatuses(UNKNOWN, COMMITTED, COMMITTED);
  }

  @Test
  void lookUpDoesNotShareTheRefusalOfAStalePin() {
    submitPinnedEvent();
    client.lookUpOutcome(cluster.getRequest(0).id(), completions::add);
    cluster.refuseStalePin(0, new VersionPin(2));
    assertStatuses(REFUSED);
    assertThat(cluster.getRequest(1).kind()).isEqualTo(Kind.LOOK_UP);
    cluster.refuseStalePin(0, new VersionPin(2));
    cluster.replyLogged(1, Reply.Status.COMMITTED);
    assertStatuses(REFUSED, COMMITTED);
  }

  @Test
  void stalePinOfAResentCopyLeavesTheOutcomeUnknown() {
    submitPinnedEvent();
    cluster.runFor(600);
    cluster.refuseStalePin(1, new VersionPin(2));
    assertStatuses(UNKNOWN);
    assertThat(VersionPin.findInRefusal(completions.getFirst().getRefusal()))
        .isEqualTo(new VersionPin(2));
  }

  @Test
  void lookUpOfADeliveredResultThatIsNotStoredIsExpired() {
    submitEvent();
    cluster.replyUnlogged(0, Reply.Status.COMMITTED);
    RequestId id = RequestId.parse(completions.getFirst().findLookUpId().toString());
    client.lookUpOutcome(id, completions::add);
    cluster.runFor(0);
    assertStatuses(COMMITTED, Completion.Status.EXPIRED);
    assertThat(cluster.sent).hasSize(1);
  }

  @Test
  void homeShardHintRoutesLaterRequests() {
    int homeShard = (SHARD + 1) % SHARD_COUNT;
    submitEvent();
    cluster.deliverReply(cluster.sent.getFirst(), Reply.Status.COMMITTED, true, homeShard);
    submitEvent();
    assertThat(cluster.sent)
        .extracting(copy -> copy.request().id().shard())
        .containsExactly(SHARD, homeShard);
  }

  @Test
  void explicitShardOverridesTheRoutingContext() {
    int shard = (SHARD + 1) % SHARD_COUNT;
    client.submit(new Submission(CONTEXT, new byte[0], false, null, shard), completions::add);
    cluster.runFor(0);
    assertThat(cluster.getRequest(0).id().shard()).isEqualTo(shard);
  }

  @Test
  void requestsBeyondTheLimitsAreRefusedWithoutSending() {
    client.submit(
        new Submission(CONTEXT, new byte[Request.MAX_PAYLOAD_BYTES + 1], false, null),
        completions::add);
    for (int count = 0; count <= ClientProtocol.MAX_PENDING_COUNT_PER_SHARD; count++) {
      submitEvent();
    }
    assertThat(cluster.sent).hasSize(ClientProtocol.MAX_PENDING_COUNT_PER_SHARD);
    assertStatuses(REFUSED, REFUSED);
    assertThat(completions.get(0).getReason()).startsWith("too large");
    assertThat(completions.get(1).getReason()).startsWith("overloaded");
  }

  @Test
  void overloadedShardGetsFewRequestsUntilItsRefusalsCease() {
    submitEvent();
    cluster.refuseRequest(
        0, RefusalCause.ADMISSION_QUEUE.createRefusal("overloaded: a queue is full"));
    for (int count = 0; count < 1_000; count++) {
      submitEvent();
    }
    assertThat(cluster.sent).hasSize(1);
    assertThat(completions)
        .hasSize(1_001)
        .allMatch(completion -> completion.getReason().startsWith("overloaded"));

    cluster.runFor(50);
    for (int count = 0; count < 10; count++) {
      submitEvent();
    }
    assertThat(cluster.sent).as("with four free permits").hasSize(5);

    cluster.replyLogged(1, Reply.Status.COMMITTED);
    for (int count = 0; count < 10; count++) {
      submitEvent();
    }
    assertThat(cluster.sent).hasSize(7);

    cluster.runFor(1_000);
    completions.clear();
    for (int count = 0; count < 1_000; count++) {
      submitEvent();
    }
    assertStatuses();
  }

  @Test
  void backlogOfAnotherShardThrottlesNothing() {
    submitEvent();
    cluster.refuseRequest(0, RefusalCause.PREPARE_BACKLOG.createRefusal("overloaded: shard 3"));

    for (int count = 0; count < 100; count++) {
      submitEvent();
    }

    assertThat(cluster.sent).hasSize(101);
  }

  @Test
  void throttledKeyedCallIsHeldAndThenRefusedOnlyByItsShard() {
    submitEventToShardOfKey();
    submitEventToShardOfKey();
    cluster.refuseRequest(0, RefusalCause.ADMISSION_QUEUE.createRefusal("overloaded"));
    submitKeyedEvent("key");
    cluster.runFor(300);
    cluster.refuseRequest(1, RefusalCause.ADMISSION_QUEUE.createRefusal("overloaded"));
    cluster.runFor(650);
    assertThat(cluster.sent).hasSize(2);

    cluster.runFor(100);
    assertStatuses(REFUSED, REFUSED);
    assertThat(cluster.getRequest(2).kind()).isEqualTo(Kind.SHED);
    cluster.replyLogged(2, Reply.Status.COMMITTED);
    assertStatuses(REFUSED, REFUSED, COMMITTED);
  }

  @Test
  void clientRepeatsTheRefusalOfAKeyedCallForItsRetry() {
    submitEventToShardOfKey();
    cluster.refuseRequest(0, RefusalCause.ADMISSION_QUEUE.createRefusal("overloaded"));
    cluster.runFor(100);

    client.submit(
        new Submission(CONTEXT, new byte[1], false, "key").withFollowsOverload(true),
        completions::add);
    cluster.runFor(0);

    assertThat(cluster.sent).hasSize(1);
    assertStatuses(REFUSED, REFUSED);
  }

  @Test
  void refusalOfALateCopyOfAnAnsweredReadThrottlesNothing() {
    submitEvent();
    cluster.replyLogged(0, Reply.Status.COMMITTED);
    cluster.refuseRequest(0, RefusalCause.MEMORY.createRefusal("overloaded: result not kept"));

    for (int count = 0; count < 100; count++) {
      submitEvent();
    }

    assertThat(cluster.sent).hasSize(101);
  }

  @Test
  void refusingShardGetsNoRequestsForWhatItExecutedLongAgo() {
    for (int index = 0; index < 200; index++) {
      submitEvent();
      cluster.replyLogged(index, Reply.Status.COMMITTED);
    }
    for (int index = 200; index < 210; index++) {
      cluster.runFor(250);
      submitEvent();
      cluster.refuseRequest(
          index, RefusalCause.ADMISSION_QUEUE.createRefusal("overloaded: a queue is full"));
    }

    for (int count = 0; count < 10; count++) {
      submitEvent();
    }

    assertThat(cluster.sent).hasSize(210);
  }

  @Test
  void closingCompletesSentRequestsAsUnknownAndRefusesLaterOnes() {
    submitEvent();
    client.close();
    submitEvent();
    assertStatuses(UNKNOWN, REFUSED);
  }

  @Test
  void requestThatIsSubmittedBehindYoungerOnesKeepsItsDeadline() {
    long receivedNs = cluster.getNowNs();
    cluster.runFor(3_000);
    List<Completion> lateCompletions = new ArrayList<>();
    for (String key : new String[] {null, "repeated"}) {
      submitKeyedEvent(key);
      client.submit(
          new Submission(CONTEXT, new byte[] {1}, false, key), receivedNs, lateCompletions::add);
    }
    cluster.runFor(5_100);
    assertThat(lateCompletions).extracting(Completion::status).containsExactly(UNKNOWN, UNKNOWN);
    assertStatuses();
    cluster.runFor(3_000);
    assertStatuses(UNKNOWN, UNKNOWN);
    assertThat(lateCompletions).hasSize(2);
  }

  @Test
  void heldRequestBehindYoungerOneIsRefusedAtItsOwnTimeout() {
    cluster.isAnsweringProbes = false;
    long receivedNs = cluster.getNowNs();
    cluster.runFor(50);
    submitEvent();
    List<Completion> lateCompletions = new ArrayList<>();
    client.submit(
        new Submission(CONTEXT, new byte[] {1}, false, null), receivedNs, lateCompletions::add);
    cluster.runFor(5_980);
    assertThat(lateCompletions).extracting(Completion::status).containsExactly(REFUSED);
    assertStatuses();
  }

  @Test
  void resendsNothingWhileLargeReplyArrives() {
    submitEvent();
    submitEvent();
    cluster.isReceivingLargeReply = true;
    cluster.runFor(3_000);
    assertThat(cluster.sent).hasSize(2);
    cluster.isReceivingLargeReply = false;
    cluster.replyUnlogged(0, Reply.Status.COMMITTED);
    assertStatuses(COMMITTED);
    cluster.runFor(19);
    assertThat(cluster.sent).hasSize(2);
    cluster.runFor(1);
    assertThat(cluster.sent).hasSize(3);
  }

  @Test
  void unloggedAnswerIsFinalAfterATimedOutCopy() {
    client.submit(new Submission(CONTEXT, new byte[100], false, null), completions::add);
    cluster.isReceivingLargeReply = true;
    cluster.runFor(6_100);
    cluster.isReceivingLargeReply = false;
    cluster.runFor(50);
    assertThat(cluster.getRequest(1).kind()).isEqualTo(Kind.TIMED_OUT);
    assertThat(cluster.getRequest(1).payload()).isEmpty();
    cluster.replyUnlogged(0, Reply.Status.COMMITTED);
    assertStatuses(COMMITTED);
  }

  @Test
  void matchesRepliesInAnyOrderAndAcknowledgesOnlyAPrefix() {
    for (int index = 0; index < 10; index++) {
      submitEvent();
      cluster.replyLogged(index, Reply.Status.COMMITTED);
    }
    for (int index = 10; index < 100; index++) {
      submitEvent();
    }
    for (int index = 99; index > 10; index--) {
      cluster.replyLogged(index, Reply.Status.COMMITTED);
      cluster.replyLogged(index, Reply.Status.COMMITTED);
      assertThat(completions.getLast().id()).isEqualTo(cluster.getRequest(index).id());
    }
    assertThat(completions).hasSize(99);
    submitEvent();
    assertThat(cluster.getRequest(100).acknowledgedBelow()).isEqualTo(11);
    cluster.replyLogged(10, Reply.Status.COMMITTED);
    submitEvent();
    assertThat(cluster.getRequest(101).acknowledgedBelow()).isEqualTo(101);
  }

  @Test
  void requestOfClosedSessionIsAnsweredAndAcknowledgesNoUnknownOutcome() {
    submitEvent();
    cluster.runFor(7_900);
    submitEvent();
    int survivorIndex = cluster.sent.size() - 1;
    cluster.runFor(200);
    assertStatuses(UNKNOWN);
    submitEvent();
    cluster.replyLogged(cluster.sent.size() - 1, Reply.Status.COMMITTED);
    cluster.runFor(500);
    Request copy = cluster.sent.getLast().request();
    assertThat(copy.id()).isEqualTo(cluster.getRequest(survivorIndex).id());
    assertThat(copy.acknowledgedBelow()).isOne();
    cluster.replyLogged(0, Reply.Status.REJECTED);
    cluster.replyLogged(survivorIndex, Reply.Status.COMMITTED);
    assertStatuses(UNKNOWN, COMMITTED, COMMITTED);
  }

  private void refuseRetryDuringLargeReply() {
    submitEvent();
    cluster.runFor(600);
    cluster.isReceivingLargeReply = true;
    cluster.replyLogged(1, Reply.Status.REFUSED);
    assertStatuses();
  }

  private void submitPinnedEvent() {
    byte[] payload = new VersionPin(1).pinPayload(new byte[] {1});
    client.submit(new Submission(CONTEXT, payload, false, "key"), completions::add);
    cluster.runFor(0);
  }

  private void submitEvent() {
    submitKeyedEvent(null);
  }

  private void submitEventToShardOfKey() {
    Submission keyed = new Submission(CONTEXT, new byte[1], false, "key");
    int shard =
        client.createUnsentCompletion(keyed, 0, Completion.LATE_RESULT_REFUSAL).id().shard();
    client.submit(new Submission(CONTEXT, new byte[1], false, null, shard), completions::add);
    cluster.runFor(0);
  }

  private void submitKeyedEvent(String idempotencyKey) {
    client.submit(new Submission(CONTEXT, new byte[] {1}, false, idempotencyKey), completions::add);
    cluster.runFor(0);
  }

  private void assertStatuses(Completion.Status... expected) {
    assertThat(completions).extracting(Completion::status).containsExactly(expected);
  }
}
