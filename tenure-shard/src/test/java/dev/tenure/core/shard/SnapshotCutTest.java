package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.Envelope;
import dev.tenure.core.commit.ReadMessage;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.run.StateView;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Large reads of several shards. */
class SnapshotCutTest extends LargeReadScenario {
  private static final int HUGE_FIELD_COUNT = 1 << 16;

  private final ContextKey onShard1 = cluster.createContext(1, 1);
  private final ContextKey onShard2 = cluster.createContext(2, 1);
  private final Script readBoth = readFields(onShard1, onShard2);

  @Test
  void runSeesOneInstantAndDelaysNoWriter() {
    Gate fetches = cluster.holdSteps(0, 2, ReadMessage.FetchSnapshot.class);
    Call read = submitRead(readBoth);
    cluster.clock.runFor(5);
    assertCommitsWithin(2, submitIncrement(1, onShard1));
    assertCommitsWithin(2, submitIncrement(2, onShard2));
    fetches.deliverMessages();

    Reply reply = read.awaitReply();
    assertThat(reply.body()).asString().isEqualTo("[0, 0]");
    assertThat(reply.shardCount()).isEqualTo(3);
    assertThat(cluster.getCount("read.cuts")).isOne();
  }

  @Test
  void runIgnoresTheNodesCache() {
    cluster.submitEvent(0, readBoth).awaitResult();
    submitIncrement(1, onShard1).awaitResult();

    assertThat(submitRead(readBoth).awaitResult()).isEqualTo("[1, 0]");
    assertThat(cluster.getCount("event.worker_runs")).isEqualTo(2);
  }

  /** The field is beyond the summary, which is all that the first fetch asks for. */
  @Test
  void assumedValueIsFetched() {
    cluster
        .submitEvent(
            1, run -> IntStream.range(0, 300).mapToLong(i -> run.writeField(onShard1, i, 7)).sum())
        .awaitResult();

    assertThat(submitRead(run -> run.measureCachedField(onShard1, 299)).awaitResult())
        .isEqualTo("7");
  }

  @Test
  void runThatReachesAnotherShardGetsAnotherCut() {
    Script readDependent = run -> run.readField(onShard1, 0) == 0 ? "none" : readBoth.apply(run);
    cluster.submitEvent(0, readDependent).awaitResult();
    submitIncrement(1, onShard1).awaitResult();
    Gate notices = commitWithoutApplying(2, run -> run.incrementField(onShard2, 0));
    Call read = submitRead(readDependent);
    cluster.clock.runFor(20);
    notices.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[1, 1]");
    assertThat(cluster.getCount("read.cuts")).isEqualTo(2);
  }

  @Test
  void readThatIsSmallOnlyOnAStaleCacheGetsACut() {
    cluster.submitEvent(0, readFields(onShard1)).awaitResult();
    submitIncrement(1, onShard1).awaitResult();
    Script readIfSet =
        run ->
            IntStream.range(0, run.readField(onShard1, 0) == 0 ? 0 : LARGE_FIELD_COUNT)
                .mapToLong(field -> run.readField(onShard2, field) + 1)
                .sum();

    assertThat(createRead(0, readIfSet).sendCopy(Request.Kind.ONLY_COPY).awaitResult())
        .isEqualTo(String.valueOf(LARGE_FIELD_COUNT));
    assertThat(cluster.getCount("event.stale_plans")).isOne();
    assertThat(cluster.getCount("read.snapshot_results")).isOne();
  }

  @Test
  void instantCommitWaitsAtADrainedGate() {
    Gate closing = cluster.holdSteps(0, 2, ReadMessage.CloseGate.class);
    Call read = submitRead(readBoth);
    cluster.clock.runFor(2);
    Call write = submitIncrement(1, onShard1);
    cluster.clock.runFor(10);
    assertThat(write.replies).isEmpty();
    closing.deliverMessages();

    assertCommitsWithin(3, write);
    assertThat(read.awaitResult()).isEqualTo("[0, 0]");
    assertThat(cluster.getCount("read.cuts")).isOne();
  }

  @Test
  void writeAfterOneShardsDrainVoidsTheCut() {
    Gate closing = cluster.holdSteps(0, 2, ReadMessage.CloseGate.class);
    Call read = submitRead(readBoth);
    cluster.clock.runFor(2);
    submitRankedIncrement(1, onShard1).awaitResult();
    submitIncrement(2, onShard2).awaitResult();
    closing.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[1, 1]");
    assertThat(cluster.getCount("read.void_gates")).isOne();
  }

  @Test
  void writerThatIsAppliedOnOnlyOneShardVoidsTheCut() {
    Gate closing = cluster.holdSteps(0, 2, ReadMessage.CloseGate.class);
    Gate notices = cluster.holdMessages(3, 1, ShardMessage.Commit.class);
    Call read = submitRead(readBoth);
    cluster.clock.runFor(2);
    cluster
        .submitExclusiveEvent(
            3, onShard1, run -> run.incrementField(onShard1, 0) + run.incrementField(onShard2, 0))
        .awaitResult();
    cluster.clock.runFor(5);
    closing.deliverMessages();
    cluster.clock.runFor(10);
    notices.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[1, 1]");
    assertThat(cluster.getCount("read.void_gates")).isOne();
  }

  @Test
  void laterDrainOfTheSameReadDoesNotCount() {
    Gate taking = cluster.holdSteps(0, 1, ReadMessage.TakeSnapshot.class);
    Call read = submitRead(readBoth);
    cluster.clock.runFor(3);
    cluster.replaceLeader(1, false);
    submitIncrement(2, onShard2).awaitResult();
    submitIncrement(1, onShard1).awaitResult();
    resendFirstStep(1, ReadMessage.CloseGate.class, cluster.getLeader(1));
    taking.stopHolding();

    assertThat(read.awaitResult()).isEqualTo("[1, 1]");
    assertThat(cluster.getCount("read.lost_snapshots")).isOne();
  }

  @Test
  void duplicateDoesNotRenewTheDrainOfAGateThatHasTimedOut() {
    Gate taking = cluster.holdSteps(0, 1, ReadMessage.TakeSnapshot.class);
    Call read = submitRead(readBoth);
    cluster.clock.runFor(110);
    submitIncrement(2, onShard2).awaitResult();
    submitIncrement(1, onShard1).awaitResult();
    resendFirstStep(1, ReadMessage.CloseGate.class, cluster.getLeader(1));
    cluster.clock.runFor(2);
    taking.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[1, 1]");
    assertThat(cluster.getCount("read.void_gates")).isOne();
  }

  @Test
  void standingCopyDoesNotMakeARemoteContextLocal() {
    IntStream.range(0, 40).forEach(_ -> cluster.submitEvent(0, readFields(onShard1)).awaitResult());
    assertThat(cluster.getCount("standing.reads")).isPositive();

    assertThat(submitRead(readFields(onShard1)).awaitReply().shardCount()).isEqualTo(2);
    assertThat(cluster.getCount("read.cuts")).isOne();
  }

  @Test
  void shardThatIsDeposedAfterItsDrainReportsNoSnapshot() {
    Gate closing = cluster.holdSteps(0, 2, ReadMessage.CloseGate.class);
    Gate taking = cluster.holdSteps(0, 1, ReadMessage.TakeSnapshot.class);
    Call read = submitRead(readBoth);
    cluster.clock.runFor(5);
    ScriptedLeader deposed = cluster.replaceLeader(1, false);
    submitIncrement(1, onShard1).awaitResult();
    submitIncrement(2, onShard2).awaitResult();
    closing.deliverMessages();
    cluster.clock.runFor(1);
    resendFirstStep(1, ReadMessage.TakeSnapshot.class, deposed.address);
    cluster.clock.runFor(10);
    assertThat(listSteps(1, 0, ReadMessage.SnapshotTaken.class)).isEmpty();
    taking.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[1, 1]");
  }

  @Test
  void lostSnapshotsAreNoReasonToTakeAccess() {
    Gate taking = cluster.holdSteps(0, 1, ReadMessage.TakeSnapshot.class);
    Call read = submitRead(readBoth);
    for (int index = 0; index < 10; index++) {
      cluster.clock.runFor(30);
      cluster.replaceLeader(1, false);
      taking.deliverMessages();
      taking = cluster.holdSteps(0, 1, ReadMessage.TakeSnapshot.class);
    }
    cluster.clock.runFor(30);
    taking.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[0, 0]");
    assertThat(cluster.getCount("read.lost_snapshots")).isGreaterThan(4);
    assertThat(cluster.getCount("read.fallbacks")).isZero();
  }

  @Test
  void lateDuplicateClosesAGateOnlyForARoundTrip() {
    submitRead(readBoth).awaitResult();
    resendFirstStep(1, ReadMessage.CloseGate.class, cluster.getLeader(1));

    assertCommitsWithin(3, submitIncrement(1, onShard1));
  }

  @Test
  void gateOfADeadReaderOpensByItself() {
    Gate drains = cluster.holdSteps(1, 0, ReadMessage.Drained.class);
    submitRead(readBoth);
    cluster.clock.runFor(2);
    cluster.holdSteps(0, 1, ReadMessage.EndRead.class);
    cluster.replaceLeader(0, false).stateMachine.onLeadershipLost();
    drains.stopHolding();

    assertCommitsWithin(105, submitIncrement(1, onShard1));
    assertThat(countOpenSnapshots(1)).isOne();
    cluster.clock.runFor(10_000);
  }

  /** Each writer is granted on one shard before its gate, and meets the other gate. */
  @Test
  void writersThatHoldEachOthersGatesGiveUpTheirGrants() {
    Gate toShard2 = cluster.holdMessages(3, 2, ShardMessage.Prepare.class);
    Call write =
        cluster.submitEvent(
            3, run -> run.incrementField(onShard1, 0) + run.incrementField(onShard2, 0));
    cluster.clock.runFor(2);
    Call read = submitRead(readBoth);
    cluster.clock.runFor(2);
    toShard2.deliverMessages();

    assertCommitsWithin(6, write);
    assertThat(read.awaitResult()).isEqualTo("[0, 0]");
    assertThat(cluster.getCount("read.cuts")).isOne();
  }

  /** After 30 ms the holder counts as stalled. */
  @ParameterizedTest
  @ValueSource(ints = {3, 60})
  void drainIncludesAWriterThatIsQueuedForAccess(int queuedMs) {
    Gate notices = commitWithoutApplying(1, run -> run.incrementField(onShard1, 0));
    Call queued = submitIncrement(1, onShard1);
    Gate closing = cluster.holdSteps(0, 2, ReadMessage.CloseGate.class);
    Call read = submitRead(readBoth);
    cluster.clock.runFor(queuedMs);
    notices.deliverMessages();
    queued.awaitResult();
    closing.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[2, 0]");
    assertThat(cluster.getCount("read.cuts")).isOne();
  }

  /** The first plan only reads shard 1, and is stale on shard 2. The second plan writes shard 1. */
  @Test
  void holderThatStartsToWriteWaitsAtADrainedGate() {
    cluster.submitEvent(3, readBoth).awaitResult();
    submitIncrement(2, onShard2).awaitResult();
    Gate prepare = cluster.holdMessages(3, 2, ShardMessage.Prepare.class);
    Call write =
        cluster.submitEvent(
            3,
            run ->
                run.readField(onShard2, 0) == 0
                    ? run.readField(onShard1, 0)
                    : run.incrementField(onShard1, 0));
    Gate closing = cluster.holdSteps(0, 2, ReadMessage.CloseGate.class);
    Call read = submitRead(readBoth);
    cluster.clock.runFor(3);
    prepare.deliverMessages();
    cluster.clock.runFor(5);
    closing.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[0, 1]");
    assertThat(write.awaitResult()).isEqualTo("1");
    assertThat(cluster.getCount("read.cuts")).isOne();
  }

  @Test
  void hugeReadIsRefusedInsteadOfTakingAccess() {
    Gate notices = commitWithoutApplying(1, run -> run.incrementField(onShard1, 0));
    Call read =
        createRead(HUGE_FIELD_COUNT, readBoth).setTimeoutMs(3_000).sendCopy(Request.Kind.ONLY_COPY);
    for (int index = 0; index < 28; index++) {
      Call write = submitIncrement(2, onShard2);
      cluster.clock.runFor(110);
      assertThat(write.replies).hasSize(1);
    }

    assertThat(read.awaitReply().status()).isEqualTo(Reply.Status.REFUSED);
    assertThat(cluster.getCount("read.cuts")).isGreaterThan(4);
    assertThat(cluster.getCount("read.fallbacks")).isZero();
    notices.deliverMessages();
  }

  @ParameterizedTest
  @CsvSource({"2000, COMMITTED", "2500, REFUSED"})
  void deadlineOfAHugeRunIsExtendedOnce(int runMs, Reply.Status expectedStatus) {
    cluster.submitEvent(0, readBoth).awaitResult();
    cluster.workerDelayMs = runMs;
    Call read =
        createRead(HUGE_FIELD_COUNT, readBoth).setTimeoutMs(3_000).sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(3_900);
    assertThat(read.replies).isEmpty();
    cluster.clock.runFor(400);

    assertThat(read.replies).extracting(Reply::status).containsExactly(expectedStatus);
  }

  /** The run on snapshots ends after 1,200 ms, and one with access would within the extension. */
  @Test
  void hugeRunThatWritesDoesNotCommitAfterItsDeadline() {
    cluster.submitEvent(0, readBoth).awaitResult();
    cluster.workerDelayMs = 400;
    Call call =
        createRead(
            LARGE_FIELD_COUNT,
            run -> List.of(readBothInLongRun(run), run.incrementField(onShard1, 0)));
    call.setTimeoutMs(1_100).sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(3_000);

    assertThat(call.awaitReply().status()).isEqualTo(Reply.Status.REFUSED);
    assertThat(cluster.readField(onShard1, 0)).isZero();
  }

  @Test
  void longFirstRunGetsGatesOnEveryContextOfEveryShard() {
    ContextKey unread = cluster.createContext(3, 1);
    Gate notices = commitWithoutApplying(2, run -> run.incrementField(onShard2, 0));
    Call read = submitRead(this::readBothInLongRun);
    cluster.clock.runFor(5);
    Call write = submitIncrement(1, unread);
    cluster.clock.runFor(10);
    assertThat(write.replies).isEmpty();
    notices.deliverMessages();

    assertCommitsWithin(4, write);
    assertThat(read.awaitResult()).isEqualTo("[0, 1]");
    assertThat(cluster.getCount("read.cuts")).isOne();
    assertThat(cluster.getCount("gate.closings")).isEqualTo(4);
  }

  @Test
  void runBehindGatesOnEveryShardIsVoidIfItReadsAnUnstableContext() {
    Gate notices = commitWithoutApplying(2, run -> run.incrementField(onShard2, 0));
    Call read = submitRead(this::readBothInLongRun);
    cluster.clock.runFor(150);
    notices.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[0, 1]");
    assertThat(cluster.getCount("read.void_gates")).isOne();
  }

  @Test
  void longReadDoesNotNeedAnUnrelatedShard() {
    cluster.holdMessages(0, 3, ShardMessage.class);
    cluster.holdMessages(3, 0, ShardMessage.class);

    assertThat(submitRead(this::readBothInLongRun).awaitResult()).isEqualTo("[0, 0]");
    assertThat(cluster.getCount("read.fallbacks")).isZero();
  }

  private Object readBothInLongRun(ScriptedRun run) {
    long firstValue = run.readField(onShard1, 0);
    var _ = run.getView().continueLongRead(StateView.LONG_READ_STEP_UNITS);
    return List.of(firstValue, run.readField(onShard2, 0));
  }

  private List<Envelope> listSteps(int fromShard, int toShard, Class<? extends ReadMessage> type) {
    return cluster.sentEnvelopes.stream()
        .filter(ScriptedCluster.createStepFilter(fromShard, toShard, type))
        .toList();
  }

  /** Delivers a copy of the coordinator's first message of {@code type} to {@code node}. */
  private void resendFirstStep(int shard, Class<? extends ReadMessage> type, Address node) {
    byte[] encoded = listSteps(0, shard, type).getFirst().encode();
    cluster.sendMessage(
        cluster.getLeader(0), node, Channel.COMMIT, writer -> writer.writeRaw(encoded));
  }
}
