package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.flow.FlowLimits;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Admission queues, send windows and resends, under overload and beside a silent shard. */
class OverloadTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(getShardCount(), ProtocolOptions.DEFAULT);

  private final ContextKey local = cluster.createContext(0, 1);
  private final ContextKey first = cluster.createContext(1, 2);
  private final ContextKey second = cluster.createContext(2, 3);

  /** With this many shards a send window holds 32 prepares, fewer than an admission window. */
  int getShardCount() {
    return 64;
  }

  /** Returns the capacity of a window that has not been in use. */
  private int getSendWindowCapacity() {
    return 2_048 / getShardCount();
  }

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void burstIsQueuedBehindBothWindowsAndNotRefused() {
    cluster.submitEvent(0, addTo(first)).awaitResult();
    long initialRunCount = cluster.getCount("event.runs");
    cluster.sentEnvelopes.clear();
    Gate answers = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    List<Call> calls = submitEvents(3_000, 0, addTo(first));
    cluster.clock.runFor(50);

    long runCount = cluster.getCount("event.runs") - initialRunCount;
    long prepareCount = countMessages(ShardMessage.Prepare.class);
    answers.deliverMessages();
    calls.forEach(Call::awaitResult);
    assertThat(runCount).as("started events").isEqualTo(128);
    assertThat(prepareCount).isEqualTo(getSendWindowCapacity());
  }

  @Test
  void queuedRequestIsRefusedWithinItsOwnTimeout() {
    cluster.getLeaderNode(0).stallReplication();
    List<Call> earlier = submitEvents(3_000, 0, addTo(local));
    Call late =
        cluster.createCall(0, addTo(local)).setTimeoutMs(200).sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(200);

    assertThat(late.replies).extracting(Reply::status).containsExactly(Reply.Status.REFUSED);
    cluster.getLeaderNode(0).resumeReplication();
    earlier.forEach(Call::awaitResult);
  }

  @Test
  void deferredEventsAreHandedDownOnceTheirUnitIsContended() {
    cluster.submitEvent(0, increment(first)).awaitResult();
    cluster.sentEnvelopes.clear();
    submitEvents(128, 0, increment(first)).forEach(Call::awaitResult);

    assertThat(cluster.getCount("event.deferred_prepares")).isGreaterThanOrEqualTo(64);
    assertThat(
            cluster.sentEnvelopes.stream()
                .filter(envelope ->
                    envelope.toShard() == 1 && envelope.message() instanceof ShardMessage.Prepare)
                .count())
        .isBetween((long) getSendWindowCapacity(), getSendWindowCapacity() + 6L);
  }

  @Test
  void fetchesFromASilentShardDelayNoOtherEvent() {
    assertSilentShardIsIsolated(0, addTo(first), addTo(second));
  }

  @Test
  void preparesForASilentShardDelayNoOtherEvent() {
    cluster.submitEvent(0, addTo(first)).awaitResult();
    assertSilentShardIsIsolated(0, addTo(first), addTo(second));
  }

  @Test
  void handDownsToASilentShardDelayNoOtherEvent() {
    makeContended(first);
    assertSilentShardIsIsolated(0, increment(first), addTo(local));
  }

  @Test
  void handedEventsThatNeedASilentShardDelayNoOtherEventOfTheirContext() {
    // The first two marks are renewed for 4 s, and the third lasts 16 s.
    for (int expiryMs : List.of(4_100, 4_100, 0)) {
      makeContended(second);
      cluster.clock.runFor(expiryMs);
    }
    Script needsBoth =
        run -> run.incrementField(second, 0) + run.addBelowLimit(first, 0, Integer.MAX_VALUE);
    cluster.submitEvent(0, needsBoth).awaitResult();
    assertSilentShardIsIsolated(2, needsBoth, increment(second));
  }

  @Test
  void eventsQueuedForOneUnitCannotFillTheShard() {
    Gate decision = cluster.holdMessages(1, 0, ShardMessage.Commit.class);
    cluster.submitEvent(1, increment(local)).awaitResult();
    List<Call> blocked = runBesideProbes(1_500, increment(local), addTo(second));
    decision.deliverMessages();

    assertThat(listRefusals(blocked))
        .hasSizeBetween(1_000, 1_500)
        .allMatch(reason -> reason.startsWith("overloaded"));
  }

  @Test
  void overloadedContextKeepsItsGoodputAndRefusesTheExcess() {
    Script incrementBoth = run -> run.incrementField(first, 0) + run.incrementField(second, 0);
    ContextKey neighbor = cluster.createContext(1, 2);
    List<Call> calls = new ArrayList<>();
    long previousCount = 0;
    for (int elapsedSeconds = 0; elapsedSeconds < 12; elapsedSeconds++) {
      calls.addAll(runBesideProbes(1_000, incrementBoth, addTo(neighbor)));
      long committedCount =
          calls.stream()
              .flatMap(call -> call.replies.stream())
              .filter(reply -> reply.status() == Reply.Status.COMMITTED)
              .count();
      // A unit held for two replication rounds allows at most 454 events a second, and fewer while
      // both shards coordinate some of them.
      assertThat(committedCount - previousCount)
          .as("goodput in second %d", elapsedSeconds)
          .isGreaterThan(90);
      previousCount = committedCount;
    }
    cluster.clock.runFor(1_000);

    assertThat(listRefusals(calls).stream().distinct())
        .isNotEmpty()
        .allMatch(reason -> reason.startsWith("overloaded"));
  }

  @Test
  void receiverBoundsTheHandedEventsThatWaitForReplication() {
    FlowLimits limits = FlowLimits.DEFAULT;
    assertThat(countHandedRunsOfABurst())
        .isEqualTo(limits.idleWindowEvents() + limits.maxEvictedEvents() / 2);
  }

  @Test
  void excessHandDownsWaitAtTheirSender() {
    makeContended(first);
    cluster.sentEnvelopes.clear();
    Gate input = cluster.holdMessages(0, 1, ShardMessage.HandDown.class);
    List<Call> calls = submitEvents(1_000, 0, increment(first));
    cluster.clock.runFor(50);

    assertThat(countMessages(ShardMessage.HandDown.class)).isEqualTo(getSendWindowCapacity());
    input.deliverMessages();
    assertThat(listRefusals(calls)).isEmpty();
  }

  @Test
  void backlogOfAContextWaitsAtItsSenderAndDelaysNoPrepare() {
    makeContended(first);
    ContextKey neighbor = cluster.createContext(1, 2);
    Gate decision = cluster.holdMessages(2, 1, ShardMessage.Commit.class);
    cluster.submitEvent(2, increment(first)).awaitResult();
    cluster.sentEnvelopes.clear();
    List<Call> blocked = submitEvents(1_000, 0, increment(first));
    cluster.clock.runFor(150);
    Call probe = cluster.submitEvent(0, addTo(neighbor));
    cluster.clock.runFor(20);

    // Each of the 128 that have started has added half a message to the send window.
    assertThat(countMessages(ShardMessage.HandDown.class))
        .isBetween(128L, 128L + 64 + getSendWindowCapacity() + 2);
    assertThat(probe.replies).extracting(Reply::status).containsExactly(Reply.Status.COMMITTED);
    decision.deliverMessages();
    assertThat(listRefusals(blocked)).isEmpty();
  }

  @Test
  void handDownsThatWaitAtTheirReceiverDelayNoPrepare() {
    makeContended(first);
    ContextKey neighbor = cluster.createContext(1, 2);
    Gate decision = cluster.holdMessages(2, 1, ShardMessage.Commit.class);
    cluster.submitEvent(2, increment(first)).awaitResult();
    List<Call> blocked = submitEvents(100, 0, increment(first));
    cluster.clock.runFor(30);
    Call probe = cluster.submitEvent(0, addTo(neighbor));
    cluster.clock.runFor(20);

    assertThat(probe.replies).extracting(Reply::status).containsExactly(Reply.Status.COMMITTED);
    decision.deliverMessages();
    assertThat(listRefusals(blocked)).isEmpty();
  }

  @Test
  void retryAfterIsTheWaitOfTheOldestQueuedRequest() {
    cluster.getLeaderNode(0).stallReplication();
    List<Call> earlier = submitEvents(3_000, 0, addTo(local));
    Call late =
        cluster.createCall(0, addTo(local)).setTimeoutMs(600).sendCopy(Request.Kind.ONLY_COPY);

    assertThat(Refusal.decode(late.awaitReply().body()).retryAfterMs()).isBetween(300, 320);
    cluster.getLeaderNode(0).resumeReplication();
    earlier.forEach(Call::awaitResult);
  }

  @Test
  void fewPreparesAreResentToAShardThatLags() {
    cluster.setLagMs(100);
    cluster.submitEvent(0, addTo(first)).awaitResult();
    Gate loss = cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    List<Call> calls = submitEvents(10, 0, addTo(first));
    cluster.clock.runFor(1_000);

    assertThat(cluster.getCount("coordinator.resent_requests")).isEqualTo(2);
    loss.stopHolding();
    cluster.setLagMs(0);
    calls.forEach(Call::awaitResult);
  }

  private long countHandedRunsOfABurst() {
    makeContended(first);
    long initialRunCount = cluster.getCount("event.runs");
    cluster.getLeaderNode(1).stallReplication();
    List<Call> calls = submitEvents(1_000, 0, increment(first));
    cluster.clock.runFor(60);

    long handedRunCount = cluster.getCount("event.runs") - initialRunCount - calls.size();
    cluster.getLeaderNode(1).resumeReplication();
    calls.forEach(Call::awaitResult);
    return handedRunCount;
  }

  @Test
  void slowHandedEventIsNeitherRunAgainNorTakenForSilence() {
    makeContended(first);
    Gate decision = cluster.holdMessages(2, 1, ShardMessage.Commit.class);
    cluster.submitEvent(2, increment(first)).awaitResult();
    Call call = cluster.submitEvent(0, increment(first));
    cluster.clock.runFor(100);
    long runCount = cluster.getCount("event.runs");
    cluster.clock.runFor(6_000);

    assertThat(cluster.getCount("admission.resent_hand_downs")).isPositive();
    assertThat(cluster.getCount("event.runs")).isEqualTo(runCount);
    decision.deliverMessages();
    assertThat(call.awaitResult()).isEqualTo("12");
  }

  @Test
  void preparesAreResentInBulkOnlyOnceALaterOneIsAnswered() {
    cluster.submitEvent(0, addTo(first)).awaitResult();
    Gate loss = cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    List<Call> calls = submitEvents(getSendWindowCapacity() - 4, 0, addTo(first));
    cluster.clock.runFor(400);
    assertThat(cluster.getCount("coordinator.resent_requests")).isBetween(1L, 25L);

    loss.stopHolding();
    cluster.submitEvent(0, addTo(first)).awaitResult();
    cluster.clock.runFor(60);
    assertThat(cluster.getCount("coordinator.resent_requests"))
        .isEqualTo(getSendWindowCapacity() - 4);
    calls.forEach(Call::awaitResult);
  }

  private void assertSilentShardIsIsolated(int coordinator, Script dependent, Script independent) {
    cluster.clock.runFor(150);
    Gate partition = cluster.holdMessages(coordinator, 1, ShardMessage.class);
    List<Call> blocked = runBesideProbes(6_000, dependent, independent);
    cluster.clock.runFor(8_500);
    partition.stopHolding();

    List<String> reasons = listRefusals(blocked);
    assertThat(reasons).hasSameSizeAs(blocked);
    assertThat(reasons.stream().distinct()).allMatch(reason -> reason.contains("shard 1 "));
    assertThat(reasons.getLast()).isEqualTo("deadline exceeded: shard 1 has no reachable leader");
  }

  /**
   * Submits 2,000 {@code load} events a second to shard 0, and asserts that each {@code probe}
   * between them commits within 100 ms.
   */
  private List<Call> runBesideProbes(int durationMs, Script load, Script probe) {
    List<Call> calls = new ArrayList<>();
    for (int startMs = 0; startMs < durationMs; startMs += 100) {
      Call probeCall = cluster.submitEvent(0, probe);
      for (int elapsedMs = 0; elapsedMs < 100; elapsedMs++) {
        calls.addAll(submitEvents(2, 0, load));
        cluster.clock.runFor(1);
      }
      assertThat(probeCall.replies).as("replies to the probe at %d ms", startMs).isNotEmpty();
      probeCall.awaitResult();
    }
    return calls;
  }

  private void makeContended(ContextKey context) {
    submitEvents(10, 0, increment(context)).forEach(Call::awaitResult);
  }

  private List<Call> submitEvents(int count, int shard, Script script) {
    return IntStream.range(0, count).mapToObj(_ -> cluster.submitEvent(shard, script)).toList();
  }

  private long countMessages(Class<? extends ShardMessage> type) {
    return cluster.sentEnvelopes.stream()
        .filter(envelope -> type.isInstance(envelope.message()))
        .count();
  }

  private static List<String> listRefusals(List<Call> calls) {
    return calls.stream()
        .map(Call::awaitReply)
        .filter(reply -> reply.status() == Reply.Status.REFUSED)
        .map(reply -> Refusal.decode(reply.body()).reason())
        .toList();
  }

  private static Script addTo(ContextKey context) {
    return run -> run.addBelowLimit(context, 0, Integer.MAX_VALUE);
  }

  private static Script increment(ContextKey context) {
    return run -> run.incrementField(context, 0);
  }
}
