package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.access.AccessInspector;
import dev.tenure.core.access.AccessInspector.UnitUse;
import dev.tenure.core.access.AccessTable;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large reads of one shard. */
class SnapshotReadTest extends LargeReadScenario {
  private final ContextKey first = cluster.createContext(0, 1);
  private final ContextKey second = cluster.createContext(0, 3);
  private final Script readBoth = readFields(first, second);

  @Test
  void runSeesOneInstantAndDelaysNoWriter() {
    cluster.workerDelayMs = 200;
    Call read = submitRead(readBoth);
    cluster.clock.runFor(1);
    assertCommitsWithin(2, submitIncrement(0, first));
    assertCommitsWithin(3, submitIncrement(1, second));

    assertThat(read.awaitResult()).isEqualTo("[0, 0]");
    assertThat(cluster.getCount("event.worker_runs")).isOne();
    assertThat(cluster.getCount("gate.closings")).isZero();
  }

  /** The writer outlasts the first gate, so a gated run must be checked like any other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readWaitsForAnAcknowledgedWriteThatIsNotApplied(boolean usesEscrow) {
    Gate notices =
        commitWithoutApplying(
            0, run -> usesEscrow ? run.addBelowLimit(first, 0, 9) : run.incrementField(first, 0));
    Call read = submitRead(readBoth);
    cluster.clock.runFor(150);
    notices.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[1, 0]");
    assertThat(cluster.getCount("gate.timeouts")).isOne();
    assertThat(cluster.getCount("read.fallbacks")).isZero();
  }

  @Test
  void readWaitsForARecoveredGrant() {
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    cluster.replaceLeader(0, false);
    Call read = submitRead(readBoth);
    cluster.clock.runFor(20);
    notices.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[1, 0]");
    assertThat(cluster.getCount("participant.recovered_grants")).isOne();
  }

  @Test
  void readWaitsForARecoveredStage() {
    ContextKey remote = cluster.createContext(1, 1);
    cluster
        .submitEvent(0, run -> run.incrementField(first, 0) + run.incrementField(remote, 0))
        .awaitResult();
    Gate pins = cluster.holdMessages(0, 1, ShardMessage.Pin.class);
    cluster.replaceLeader(0, false);
    Call read = submitRead(readBoth);
    cluster.clock.runFor(20);
    pins.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[1, 0]");
    assertThat(cluster.getCount("coordinator.recovered_stage_commits")).isOne();
  }

  @Test
  void deposedLeaderDoesNotAnswer() {
    ScriptedLeader deposed = cluster.replaceLeader(0, false);
    submitIncrement(0, first).awaitResult();
    Call read =
        createRead(LARGE_FIELD_COUNT, readBoth).sendCopy(Request.Kind.ONLY_COPY, deposed.address);
    cluster.clock.runFor(500);

    assertThat(cluster.getCount("read.snapshot_results")).isOne();
    assertThat(read.replies).isEmpty();
  }

  @Test
  void readDoesNotRevealAWriteThatIsNotCommitted() {
    ScriptedLeader deposed = cluster.replaceLeader(0, false);
    cluster
        .createCall(0, run -> run.incrementField(first, 0))
        .sendCopy(Request.Kind.ONLY_COPY, deposed.address);
    cluster.clock.runFor(1);
    List<Long> seenValues = new ArrayList<>();
    Call read =
        createRead(LARGE_FIELD_COUNT, run -> seenValues.add(run.readField(first, 0)))
            .sendCopy(Request.Kind.ONLY_COPY, deposed.address);
    cluster.clock.runFor(500);

    assertThat(seenValues).containsExactly(1L);
    assertThat(read.replies).isEmpty();
  }

  @Test
  void gateShowsItsHoldersAndWaitersToOperators() {
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call read = submitRead(readBoth);
    cluster.clock.runFor(1);
    Call write = submitIncrement(1, second);
    cluster.clock.runFor(5);
    AccessTable table = cluster.getLeaderNode(0).host.getLeader(0).getLeaderTerm().getAccessTable();
    List<AccessInspector.GateUse> gates = AccessInspector.listGates(table);

    assertThat(gates).hasSize(1);
    assertThat(gates.getFirst().holders()).map(UnitUse::context).containsExactly(first);
    assertThat(gates.getFirst().waiters()).map(UnitUse::context).containsExactly(second);
    notices.deliverMessages();
    read.awaitResult();
    write.awaitResult();
    assertThat(AccessInspector.listGates(table)).isEmpty();
  }

  @Test
  void readWaitsForAnAcknowledgedDeployment() {
    Gate notices = commitWithoutApplying(0, run -> run.incrementVersion(0));
    Call read = submitRead(run -> run.readSystemCounter(0, SystemContexts.APPLICATION));
    cluster.clock.runFor(20);
    notices.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("1");
  }

  @Test
  void snapshotIncludesTheVersion() {
    cluster.workerDelayMs = 50;
    Call read =
        submitRead(run ->
            List.of(run.readSystemCounter(0, SystemContexts.APPLICATION), run.readField(first, 0)));
    cluster.clock.runFor(1);
    cluster.submitEvent(0, run -> run.incrementVersion(0) + run.incrementField(first, 0));

    assertThat(read.awaitResult()).isEqualTo("[0, 0]");
  }

  @Test
  void readOfTheOutboxTakesAccess() {
    assertThat(submitRead(run -> run.readSystemCounter(0, SystemContexts.OUTBOX)).awaitResult())
        .isEqualTo("0");
    assertThat(cluster.getCount("read.snapshot_results")).isZero();
  }

  @Test
  void readHasALaterTimeThanTheWritersThatItSees() {
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call read =
        submitRead(run -> run.readField(second, 0) == 1 ? run.readTimeUs() : readBoth.apply(run));
    cluster.clock.runFor(20);
    Call write =
        cluster.submitExclusiveEvent(
            0, second, run -> run.incrementField(second, 0) * run.readTimeUs());
    long writeTimeUs = Long.parseLong(write.awaitResult());
    notices.deliverMessages();

    assertThat(Long.parseLong(read.awaitResult())).isGreaterThan(writeTimeUs);
    assertThat(cluster.getCount("read.snapshot_results")).isOne();
  }

  @Test
  void equalCallJoinsBeforeTheSnapshotAndNotAfterIt() {
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call earliest = submitRead(readBoth);
    cluster.clock.runFor(2);
    Call joining = earliest.createEqualCall().sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(5);
    cluster.workerDelayMs = 50;
    notices.deliverMessages();
    cluster.clock.runFor(1);
    cluster.workerDelayMs = 0;
    // The late call's first run is void, so it needs a gate while the shared run is under way.
    notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call late = earliest.createEqualCall().sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(10);
    notices.deliverMessages();

    assertThat(earliest.awaitResult()).isEqualTo("[1, 0]");
    assertThat(joining.awaitResult()).isEqualTo("[1, 0]");
    assertThat(late.awaitResult()).isEqualTo("[2, 0]");
    assertThat(cluster.getCount("read.shared_runs")).isOne();
  }

  @Test
  void callThatLatelyNeededAGateRunsOnce() {
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call earlier = submitRead(readBoth);
    cluster.clock.runFor(5);
    notices.deliverMessages();
    earlier.awaitResult();
    cluster.clock.runFor(5_000);
    notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call later = earlier.createEqualCall().sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(30);
    notices.deliverMessages();

    assertThat(later.awaitResult()).isEqualTo("[2, 0]");
    assertThat(cluster.getCount("event.worker_runs")).isEqualTo(3);
    cluster.clock.runFor(10_000);
    earlier.createEqualCall().sendCopy(Request.Kind.ONLY_COPY).awaitResult();
    assertThat(cluster.getCount("read.local_gates")).isEqualTo(2);
  }

  /** The first runs neither write nor read the seed, so the calls do join one gate. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runThatWritesOrReadsItsSeedIsNotShared(boolean isWriting) {
    AtomicInteger randomNumber = new AtomicInteger();
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call earlier =
        submitRead(run -> {
          if (run.readField(first, 0) == 0) {
            return 0;
          } else if (isWriting) {
            return run.incrementField(second, 0);
          }
          run.getView().recordSeedRead();
          return randomNumber.incrementAndGet();
        });
    Call later = earlier.createEqualCall().sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(5);
    notices.deliverMessages();

    assertThat(List.of(earlier.awaitResult(), later.awaitResult()))
        .containsExactlyInAnyOrder("1", "2");
    assertThat(cluster.getCount("read.shared_runs")).isOne();
  }

  @Test
  void eachCallerOfASharedRunKeepsItsDeadline() {
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call urgent =
        createRead(LARGE_FIELD_COUNT, readBoth).setTimeoutMs(200).sendCopy(Request.Kind.ONLY_COPY);
    Call other = urgent.createEqualCall().sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(5);
    cluster.workerDelayMs = 500;
    notices.deliverMessages();

    assertThat(urgent.awaitReply().status()).isEqualTo(Reply.Status.REFUSED);
    assertThat(other.replies).isEmpty();
    assertThat(other.awaitResult()).isEqualTo("[1, 0]");
    assertThat(cluster.getCount("read.shared_runs")).isOne();
  }

  @Test
  void stuckHolderStopsOtherWritersOnlyBriefly() {
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call read = submitRead(readBoth);
    int delayedCount = 0;
    for (int index = 0; index < 28; index++) {
      Call write = cluster.submitEvent(1, run -> run.addBelowLimit(second, 1, 99));
      cluster.clock.runFor(5);
      delayedCount += write.replies.isEmpty() ? 1 : 0;
      cluster.clock.runFor(105);
      assertThat(write.replies).hasSize(1);
    }
    notices.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[1, 0]");
    assertThat(delayedCount).isBetween(1, 4);
    assertThat(cluster.getCount("gate.closings")).isEqualTo(4);
    assertThat(cluster.getCount("read.fallbacks")).isOne();
  }

  /** The gate waits for the holder, the holder for the writer's grant, and that at the gate. */
  @Test
  void writerAtAGateGivesUpItsEarlierContexts() {
    ContextKey middle = cluster.createContext(2, 2);
    Gate prepare = cluster.holdMessages(3, 0, ShardMessage.Prepare.class);
    Call writer =
        cluster.submitEvent(
            3, run -> run.incrementField(middle, 0) + run.incrementField(second, 0));
    cluster.clock.runFor(2);
    Call holder =
        cluster.submitEvent(1, run -> run.incrementField(first, 0) + run.readField(middle, 0));
    cluster.clock.runFor(2);
    Call read = submitRead(readBoth);
    cluster.clock.runFor(1);
    prepare.deliverMessages();

    assertCommitsWithin(6, read);
    assertThat(holder.awaitResult()).isEqualTo("1");
    writer.awaitResult();
    assertThat(cluster.getCount("gate.yields")).isOne();
    assertThat(cluster.getCount("coordinator.stuck_yields")).isZero();
  }

  @Test
  void writerAtAGateKeepsWhatNobodyAwaits() {
    ContextKey own = cluster.createContext(1, 1);
    ContextKey remote = cluster.createContext(2, 5);
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call read = submitRead(readBoth);
    cluster.clock.runFor(1);
    Call write = cluster.submitEvent(1, incrementFields(own, second, remote));
    cluster.clock.runFor(60);
    assertThat(write.replies).isEmpty();
    notices.deliverMessages();

    assertCommitsWithin(2, write);
    assertThat(read.awaitResult()).isEqualTo("[1, 0]");
    assertThat(cluster.getCount("coordinator.withdrawn_stages")).isZero();
    assertThat(cluster.sentEnvelopes)
        .noneMatch(envelope -> envelope.message() instanceof ShardMessage.Release);
  }

  /** The gate waits for the holder, and the holder for the own unit of the staged writer. */
  @Test
  void stagedWriterAtAGateGivesUpItsAwaitedOwnUnits() {
    ContextKey own = cluster.createContext(1, 2);
    cluster.submitEvent(2, readFields(first, own)).awaitResult();
    Gate prepare = cluster.holdMessages(2, 1, ShardMessage.Prepare.class);
    Call holder =
        cluster.submitEvent(2, run -> run.incrementField(first, 0) + run.readField(own, 0));
    cluster.clock.runFor(2);
    Call read = submitRead(readBoth);
    cluster.clock.runFor(1);
    Call writer = cluster.submitEvent(1, incrementFields(own, second));
    cluster.clock.runFor(3);
    prepare.deliverMessages();

    assertCommitsWithin(6, read);
    assertThat(holder.awaitResult()).isEqualTo("1");
    assertThat(writer.awaitResult()).isEqualTo("[1, 1]");
    assertThat(cluster.getCount("gate.yields")).isOne();
  }

  @Test
  void writersAtOneGateDoNotTakeTurnsAtAUnitThatBothNeed() {
    ContextKey shared = cluster.createContext(2, 5);
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call read = submitRead(readBoth);
    cluster.clock.runFor(1);
    Script script = run -> run.addBelowLimit(second, 0, 9) + run.incrementField(shared, 0);
    Call writer = cluster.submitEvent(1, script);
    // A reader of the unit is not handed down to its shard, and so keeps asking for it.
    Call other =
        cluster.submitEvent(3, run -> run.addBelowLimit(second, 0, 9) + run.readField(shared, 0));
    cluster.clock.runFor(80);
    notices.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[1, 0]");
    assertThat(writer.awaitResult()).isEqualTo("1");
    other.awaitResult();
    assertThat(cluster.getCount("gate.yields")).isOne();
    assertThat(cluster.getCount("event.escalations")).isZero();
  }

  @Test
  void readTakesNoAccessWhileItsGatesDelayManyWriters() {
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call read = createRead(LARGE_FIELD_COUNT, readBoth).setTimeoutMs(3_000);
    read.sendCopy(Request.Kind.ONLY_COPY);
    List<Call> writes = new ArrayList<>();
    for (int index = 0; index < 1_000; index++) {
      writes.add(cluster.submitEvent(1, run -> run.addBelowLimit(second, 1, 9_999)));
      cluster.clock.runFor(3);
    }

    assertThat(read.awaitReply().status()).isEqualTo(Reply.Status.REFUSED);
    writes.forEach(Call::awaitResult);
    assertThat(cluster.getCount("gate.closings")).as("one gate in 400 ms").isEqualTo(8);
    assertThat(cluster.getCount("read.fallbacks")).isZero();
    notices.deliverMessages();
  }

  /** No writer arrives at the gates, as when the windows of their shards are full. */
  @Test
  void readTakesNoAccessWhileManyWritersAreQueued() {
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    List<Call> writes = IntStream.range(0, 20).mapToObj(_ -> submitIncrement(0, first)).toList();
    Call read = submitRead(readBoth);
    cluster.clock.runFor(3_000);
    notices.deliverMessages();

    writes.forEach(Call::awaitResult);
    assertThat(read.awaitResult()).isEqualTo("[21, 0]");
    assertThat(cluster.getCount("gate.closings")).isGreaterThan(4);
    assertThat(cluster.getCount("read.fallbacks")).isZero();
  }

  @Test
  void gateStaysClosedLongerOnASlowCluster() {
    ContextKey remote = cluster.createContext(1, 1);
    cluster.delayMessages(0, 1, ShardMessage.Prepare.class, 40);
    for (int index = 0; index < 100; index++) {
      cluster.submitEvent(0, run -> run.addBelowLimit(remote, 0, 999)).awaitResult();
    }
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call read = submitRead(readBoth);
    cluster.clock.runFor(150);
    notices.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[1, 0]");
    assertThat(cluster.getCount("gate.timeouts")).isZero();
  }

  @Test
  void readIsNotRefusedAfterOneLongPauseOfManyWriters() {
    ContextKey remote = cluster.createContext(1, 1);
    cluster.delayMessages(0, 1, ShardMessage.Prepare.class, 80);
    for (int index = 0; index < 200; index++) {
      cluster.submitEvent(0, run -> run.addBelowLimit(remote, 0, 999)).awaitResult();
    }
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call read = submitRead(readBoth);
    cluster.clock.runFor(1);
    for (int index = 0; index < 20; index++) {
      var _ = cluster.submitEvent(2, run -> run.addBelowLimit(second, 1, 99));
    }
    cluster.clock.runFor(450);
    notices.deliverMessages();
    cluster.clock.runFor(5_000);

    assertThat(read.awaitResult()).isEqualTo("[1, 0]");
    assertThat(cluster.getCount("gate.timeouts")).isOne();
  }

  @Test
  void gateHastensTheCommitNoticeOfItsHolder() {
    cluster.submitEvent(3, run -> run.addBelowLimit(first, 0, 9)).awaitResult();

    assertThat(submitRead(readBoth).awaitResult()).isEqualTo("[1, 0]");
    assertThat(cluster.sentEnvelopes)
        .anyMatch(envelope -> envelope.message() instanceof ShardMessage.Awaited);
  }

  @Test
  void rankedWriterPassesAGate() {
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call read = submitRead(readBoth);
    cluster.clock.runFor(1);
    assertCommitsWithin(5, submitRankedIncrement(1, second));
    cluster.clock.runFor(5);
    notices.deliverMessages();

    assertThat(read.awaitResult()).isEqualTo("[1, 1]");
  }

  @Test
  void endOfTheTermOpensEveryGateAndGrantsNothing() {
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    Call read = submitRead(readBoth);
    cluster.clock.runFor(1);
    Call write = submitIncrement(1, second);
    cluster.clock.runFor(2);
    assertThat(cluster.getCount("gate.waits")).isOne();
    ScriptedLeader deposed = cluster.replaceLeader(0, false);
    int entryCount = deposed.log.size();
    deposed.stateMachine.onLeadershipLost();
    notices.stopHolding();

    assertThat(read.awaitReply().status()).isEqualTo(Reply.Status.NOT_LEADER);
    assertThat(write.awaitResult()).isEqualTo("1");
    cluster.clock.runFor(200);
    assertThat(deposed.log).hasSize(entryCount);
    assertThat(cluster.getCount("gate.timeouts")).isZero();
  }

  @Test
  void runIsRepeatedIfItsBeforeImagesExceedTheLimit() {
    IntStream.range(1, 4).forEach(field -> writeLargeField(field, 400 << 10));
    cluster.workerDelayMs = 50;
    Call read = submitRead(readBoth);
    cluster.clock.runFor(1);
    cluster.workerDelayMs = 0;
    submitIncrement(0, first).awaitResult();
    IntStream.range(1, 3).forEach(field -> writeLargeField(field, 1));
    assertThat(countOpenSnapshots(0)).isOne();
    writeLargeField(3, 1);
    assertThat(countOpenSnapshots(0)).isZero();

    assertThat(read.awaitResult()).isEqualTo("[1, 0]");
    assertThat(cluster.getCount("read.local_gates")).isOne();
  }

  @Test
  void fewGatedReadsRunAtOnce() {
    Gate notices = commitWithoutApplying(0, run -> run.incrementField(first, 0));
    List<Call> reads = new ArrayList<>();
    IntStream.range(0, 30).forEach(_ -> reads.add(submitRead(readBoth)));
    cluster.clock.runFor(5);
    cluster.workerDelayMs = 100;
    notices.deliverMessages();
    cluster.clock.runFor(90);

    assertThat(countOpenSnapshots(0)).isEqualTo(8);
    assertThat(reads).allSatisfy(read -> assertThat(read.awaitResult()).isEqualTo("[1, 0]"));
  }

  private void writeLargeField(int field, int byteCount) {
    cluster.submitEvent(0, run -> run.writeField(second, field, byteCount)).awaitResult();
  }
}
