package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A waiting attempt gives up access only when another request needs it, and does not starve. */
class YieldOnDemandTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(
          5,
          ProtocolOptions.DEFAULT.withDisabledFeatures(
              EnumSet.of(ProtocolOptions.Feature.HAND_DOWN)));
  private final ContextKey own = cluster.createContext(0, 1);
  private final ContextKey owner = cluster.createContext(1, 2);
  private final ContextKey member = cluster.createContext(2, 3);

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void attemptKeepsALaterGrantThatNobodyAwaits() {
    Gate blocker = holdExclusively(owner);
    Call call = cluster.submitEvent(0, run -> addOne(run, owner) + addOne(run, member));
    cluster.clock.runFor(200);
    blocker.deliverMessages();

    call.awaitResult();
    assertThat(cluster.countMessages(0, 2, ShardMessage.Prepare.class)).isOne();
  }

  @Test
  void attemptKeepsALaterGrantIfOnlyAnEarlierOneIsAwaited() {
    ContextKey last = cluster.createContext(3, 4);
    Gate blocker = holdExclusively(member);
    Call call =
        cluster.submitEvent(0, run -> addOne(run, owner) + addOne(run, member) + addOne(run, last));
    cluster.clock.runFor(5);
    Call reader = cluster.submitEvent(1, run -> run.readField(owner, 0));
    cluster.clock.runFor(15);
    blocker.deliverMessages();

    call.awaitResult();
    assertThat(reader.awaitResult()).isEqualTo("1");
    assertThat(cluster.countMessages(0, 3, ShardMessage.Prepare.class)).isOne();
  }

  @Test
  void attemptYieldsALoggedGrantOneGraceAfterItIsAwaited() {
    assertYieldsOnDemand(run -> addOne(run, owner) + addOne(run, member));
  }

  @Test
  void attemptYieldsAnUnloggedGrantOneGraceAfterItIsAwaited() {
    assertYieldsOnDemand(run -> run.readField(owner, 0) + run.readField(member, 0));
  }

  @Test
  void lostReportOfAWaitIsRepeatedWithTheInquiry() {
    Gate blocker = holdExclusively(owner);
    Gate report = cluster.holdMessages(2, 0, ShardMessage.Awaited.class);
    Gate inquiries = cluster.holdMessages(2, 0, ShardMessage.Inquire.class);
    Call holder = cluster.submitEvent(0, run -> addOne(run, owner) + addOne(run, member));
    cluster.clock.runFor(5);
    Call writer = cluster.submitEvent(2, run -> run.incrementField(member, 0));
    cluster.clock.runFor(100);
    assertThat(writer.replies).isEmpty();
    report.stopHolding();

    assertThat(writer.awaitResult()).isEqualTo("1");
    assertThat(cluster.getCount("coordinator.stuck_yields")).isZero();
    inquiries.stopHolding();
    blocker.deliverMessages();
    holder.awaitResult();
  }

  @Test
  void stuckAttemptYieldsAlthoughEveryReportOfAWaitIsLost() {
    Gate blocker = holdExclusively(owner);
    cluster.holdMessages(2, 0, ShardMessage.Awaited.class);
    Call holder = cluster.submitEvent(0, run -> addOne(run, owner) + addOne(run, member));
    cluster.clock.runFor(5);

    assertThat(cluster.submitEvent(2, run -> run.incrementField(member, 0)).awaitResult())
        .isEqualTo("1");
    blocker.deliverMessages();
    holder.awaitResult();
  }

  /** If each event had to prepare again at its turn, the queue would move once a round. */
  @Test
  void queueForOneUnitDrainsWithoutARoundForEachEvent() {
    int eventCount = 100;
    List<ContextKey> coldContexts = new ArrayList<>();
    while (coldContexts.size() < eventCount) {
      coldContexts.add(cluster.createContext(2, 3));
    }
    Gate blocker = holdExclusively(owner);
    List<Call> calls =
        coldContexts.stream()
            .map(cold ->
                cluster.submitEvent(1, run -> run.incrementField(owner, 0) + addOne(run, cold)))
            .toList();
    cluster.clock.runFor(20);
    blocker.deliverMessages();
    cluster.clock.runFor(3);

    assertThat(calls).allMatch(call -> call.replies.size() == 1);
    assertThat(cluster.countMessages(1, 2, ShardMessage.Prepare.class)).isEqualTo(eventCount);
    assertThat(cluster.readField(owner, 0)).isEqualTo(eventCount + 1);
  }

  @Test
  void writerThatKeepsYieldingIsAdmittedExclusively() {
    runWriterAmongHolders(/* holdMs= */ 30);

    assertThat(cluster.getCount("event.escalations")).isOne();
  }

  @Test
  void writerThatHasYieldedForItsOwnUnitsKeepsThemForARoundTrip() {
    runWriterAmongHolders(/* holdMs= */ 10);

    assertThat(cluster.getCount("event.escalations")).isZero();
  }

  /** Commits a writer of two contexts, each of which others keep holding for {@code holdMs}. */
  private void runWriterAmongHolders(int holdMs) {
    cluster.delayMessages(3, 0, ShardMessage.Commit.class, holdMs);
    cluster.delayMessages(4, 2, ShardMessage.Commit.class, holdMs);
    Call writer = cluster.createCall(0, run -> addOne(run, own) + addOne(run, member));
    List<Call> ownWriters = new ArrayList<>();
    List<Call> memberWriters = new ArrayList<>();
    for (int elapsedMs = 0; elapsedMs < 3_000 && writer.replies.isEmpty(); elapsedMs++) {
      keepRunning(ownWriters, 3, run -> run.incrementField(own, 0));
      keepRunning(memberWriters, 4, run -> run.incrementField(member, 0));
      if (elapsedMs == 50) {
        writer.sendCopy(Request.Kind.ONLY_COPY);
      }
      cluster.clock.runFor(1);
    }

    assertThat(writer.replies).hasSize(1);
    writer.awaitResult();
  }

  @Test
  void staleFirstPlanKeepsNoAccess() {
    cluster.submitEvent(0, run -> run.readField(owner, 0)).awaitResult();
    cluster.submitEvent(1, run -> run.incrementField(owner, 0)).awaitResult();
    Gate stale = cluster.holdMessages(1, 0, ShardMessage.Stale.class);
    Call call = cluster.submitEvent(0, run -> run.incrementField(owner, 0));
    cluster.clock.runFor(2);

    assertThat(cluster.submitEvent(1, run -> run.incrementField(owner, 0)).awaitResult())
        .isEqualTo("2");
    stale.deliverMessages();
    assertThat(call.awaitResult()).isEqualTo("3");
  }

  @Test
  void staleFirstPlanThatHasQueuedKeepsItsTurn() {
    Gate blocker = holdExclusively(owner);
    Gate stale = cluster.holdMessages(1, 0, ShardMessage.Stale.class);
    Call call = cluster.submitEvent(0, run -> run.incrementField(owner, 0));
    cluster.clock.runFor(5);
    Call later = cluster.submitEvent(1, run -> run.incrementField(owner, 0));
    blocker.deliverMessages();
    cluster.clock.runFor(5);
    stale.deliverMessages();

    assertThat(List.of(call.awaitResult(), later.awaitResult())).containsExactly("2", "3");
  }

  @Test
  void ownUnitsAreHeldAcrossARoundTripAfterThreePlansThatWereStaleInThem() {
    Call call = submitAfterOwnWait(run -> addToKeyedField(run, owner));
    for (int elapsedMs = 0; elapsedMs < 10; elapsedMs++) {
      cluster.submitEvent(0, run -> run.incrementField(own, 0));
      cluster.clock.runFor(1);
    }

    assertThat(call.replies).hasSize(1);
    call.awaitResult();
    assertThat(cluster.countMessages(0, 1, ShardMessage.Prepare.class)).isEqualTo(4);
  }

  @Test
  void ownUnitsAreNotHeldWhileWaitingForAnotherShard() {
    Gate blocker = holdExclusively(member);
    int[] runCount = {0};
    Call call =
        submitAfterOwnWait(run -> {
          long result = addToKeyedField(run, owner);
          return ++runCount[0] < 4 ? result : addOne(run, member);
        });
    List<Call> writers = new ArrayList<>();
    for (int elapsedMs = 0; elapsedMs < 18; elapsedMs++) {
      writers.add(cluster.submitEvent(0, run -> run.incrementField(own, 0)));
      cluster.clock.runFor(1);
    }
    cluster.clock.runFor(2);

    assertThat(writers).allMatch(writer -> writer.replies.size() == 1);
    assertThat(call.replies).isEmpty();
    blocker.deliverMessages();
    call.awaitResult();
  }

  private void assertYieldsOnDemand(Script script) {
    Gate blocker = holdExclusively(owner);
    Call holder = cluster.submitEvent(0, script);
    cluster.clock.runFor(12);
    Call writer = cluster.submitEvent(2, run -> run.incrementField(member, 0));
    cluster.clock.runFor(7);
    assertThat(writer.replies).isEmpty();
    cluster.clock.runFor(4);

    assertThat(writer.replies).hasSize(1);
    blocker.deliverMessages();
    holder.awaitResult();
  }

  /**
   * Submits {@code script} with warm caches, once shard 0 no longer stages writes of its context.
   */
  private Call submitAfterOwnWait(Script script) {
    cluster.submitEvent(0, run -> run.readField(owner, 0)).awaitResult();
    Gate decision = holdExclusively(own);
    Call waiter = cluster.submitEvent(0, run -> run.incrementField(own, 0));
    cluster.clock.runFor(5);
    decision.deliverMessages();
    waiter.awaitResult();
    cluster.sentEnvelopes.clear();
    return cluster.submitEvent(0, script);
  }

  /** Each change of the own counter selects another unit of {@code context}. */
  private long addToKeyedField(ScriptedRun run, ContextKey context) {
    return run.addBelowLimit(context, (int) run.incrementField(own, 0), 1_000);
  }

  /** Keeps two calls of {@code script} in flight. */
  private void keepRunning(List<Call> calls, int shard, Script script) {
    calls.removeIf(call -> !call.replies.isEmpty());
    while (calls.size() < 2) {
      calls.add(cluster.submitEvent(shard, script));
    }
  }

  private static long addOne(ScriptedRun run, ContextKey context) {
    return run.addBelowLimit(context, 0, Integer.MAX_VALUE);
  }

  /** Commits a write of the context, and holds back the decision that would release it. */
  private Gate holdExclusively(ContextKey context) {
    Gate decision = cluster.holdMessages(4, context.getHashShard(5), ShardMessage.Commit.class);
    cluster.submitEvent(4, run -> run.incrementField(context, 0)).awaitResult();
    return decision;
  }
}
