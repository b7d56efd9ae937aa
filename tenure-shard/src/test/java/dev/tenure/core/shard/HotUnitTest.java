package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.request.Reply;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Escrow, handing down, standing access, and holders that stall. */
class HotUnitTest {
  private final ScriptedCluster cluster = new ScriptedCluster(4, ProtocolOptions.DEFAULT);
  private final ContextKey hot = cluster.createContext(1, 1);
  private final ContextKey student = cluster.createContext(0, 2);

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void racingEscrowFillsExactlyTheLimit() {
    List<Call> calls = submitFromEveryShard(400, run -> run.addBelowLimit(hot, 0, 30));
    List<Reply.Status> statuses = calls.stream().map(call -> call.awaitReply().status()).toList();
    assertThat(statuses).filteredOn(Reply.Status.COMMITTED::equals).hasSize(30);
    assertThat(statuses).filteredOn(Reply.Status.REJECTED::equals).hasSize(370);
    assertThat(cluster.readField(hot, 0)).isEqualTo(30);
  }

  @Test
  void escrowFarFromItsLimitNeverWaits() {
    submitFromEveryShard(400, run -> run.addBelowLimit(hot, 0, 1_000)).forEach(Call::awaitResult);
    assertThat(cluster.getCount("access.waits")).isZero();
    assertThat(cluster.readField(hot, 0)).isEqualTo(400);
  }

  @Test
  void contendedUnitIsNotHeldAcrossARoundTripEvenIfTheResultDependsOnIt() {
    long startNs = cluster.clock.getNowNs();
    assertThat(
            submitFromEveryShard(400, run -> run.incrementField(hot, 0)).stream()
                .map(Call::awaitResult))
        .doesNotHaveDuplicates();
    assertThat((cluster.clock.getNowNs() - startNs) / ScriptedLeader.REPLICATION_NS)
        .as("replication rounds")
        .isLessThan(40);
  }

  @Test
  void handedEventBringsTheStateOfItsOwnShard() {
    submitFromEveryShard(40, run -> run.incrementField(hot, 0)).forEach(Call::awaitResult);
    long fetchCount = cluster.getCount("cache.fetches");
    long handDownCount = cluster.getCount("admission.hand_downs");
    Call call =
        cluster.submitEvent(0, run -> run.incrementField(student, 0) + run.incrementField(hot, 0));
    assertThat(call.awaitResult()).isEqualTo("42");
    assertThat(cluster.getCount("admission.hand_downs")).isEqualTo(handDownCount + 1);
    assertThat(cluster.getCount("cache.fetches")).isEqualTo(fetchCount);
  }

  @Test
  void eventsAreHandedDownForAsLongAsTheyConflict() {
    Script increment = run -> run.incrementField(hot, 0);
    submitEveryMillisecond(100, increment);
    cluster.sentEnvelopes.clear();
    submitEveryMillisecond(6_000, increment);
    assertThat(cluster.sentEnvelopes)
        .filteredOn(envelope ->
            envelope.toShard() == 1 && envelope.message() instanceof ShardMessage.Prepare)
        .isEmpty();

    Script add = run -> run.addBelowLimit(hot, 0, Integer.MAX_VALUE);
    submitEveryMillisecond(6_000, add);
    long handDownCount = cluster.getCount("admission.hand_downs");
    submitEveryMillisecond(100, add);
    assertThat(cluster.getCount("admission.hand_downs")).isEqualTo(handDownCount);
  }

  @Test
  void standingAccessKeepsTheHomeShardOffThePathUntilAWriterRecallsIt() {
    obtainStandingAccess();
    cluster.sentEnvelopes.clear();
    assertThat(readHotFromStudent().awaitResult()).isEqualTo("0");
    assertThat(cluster.sentEnvelopes).isEmpty();

    cluster.submitEvent(2, run -> run.incrementField(hot, 0)).awaitResult();
    assertThat(readHotFromStudent().awaitResult()).isEqualTo("1");
  }

  @Test
  void standingAccessIsRecalledAfterBothShardsChangeLeader() {
    obtainStandingAccess();
    cluster.replaceLeader(0, false);
    cluster.replaceLeader(1, false);
    assertThat(readHotFromStudent().awaitResult()).isEqualTo("0");
    cluster.submitEvent(1, run -> run.addBelowLimit(hot, 0, 10)).awaitResult();
    assertThat(readHotFromStudent().awaitResult()).isEqualTo("1");
  }

  @Test
  void stuckRecallBlocksNoReader() {
    obtainStandingAccess();
    Gate recall = cluster.holdMessages(2, 0, ShardMessage.Prepare.class);
    Call writer = cluster.submitEvent(2, run -> run.incrementField(hot, 0));
    cluster.clock.runFor(10);
    assertThat(cluster.readField(hot, 0)).isZero();
    assertThat(writer.replies).isEmpty();
    recall.deliverMessages();
    assertThat(writer.awaitResult()).isEqualTo("1");
  }

  @Test
  void trap20_writersOvertakeAReaderThatWaitsForAPausedCoordinator() {
    cluster.getLeaderNode(0).stallReplication();
    cluster.submitEvent(0, run -> run.addBelowLimit(hot, 0, 100));
    cluster.clock.runFor(5);
    Call reader = cluster.submitEvent(1, run -> run.readField(hot, 0));
    cluster.clock.runFor(1);

    cluster.submitEvent(2, run -> run.addBelowLimit(hot, 0, 100)).awaitResult();
    assertThat(reader.replies).isEmpty();
    cluster.replaceLeader(0, false);
    assertThat(reader.awaitResult()).isEqualTo("1");
  }

  @Test
  void writersOvertakeAnExclusiveEventOnlyOnceItsHolderIsFarSlowerThanOnAnOverloadedShard() {
    cluster.getLeaderNode(0).stallReplication();
    cluster.submitEvent(0, run -> run.addBelowLimit(hot, 0, 100));
    cluster.clock.runFor(5);
    Call reader = cluster.submitExclusiveEvent(1, hot, run -> run.readField(hot, 0));
    cluster.clock.runFor(5);

    Call writer = cluster.submitEvent(2, run -> run.addBelowLimit(hot, 0, 100));
    cluster.clock.runFor(200);
    assertThat(writer.replies).isEmpty();
    cluster.clock.runFor(200);
    assertThat(writer.replies).hasSize(1);
    assertThat(reader.replies).isEmpty();
    cluster.replaceLeader(0, false);
    assertThat(reader.awaitResult()).isEqualTo("1");
  }

  @Test
  void exactReadIsNotStarvedByEventsThatOnlyCompareTheCounter() {
    Script compare = run -> run.requireNonNegative(hot, 0) + run.addBelowLimit(student, 0, 1_000);
    submitEveryMillisecond(10, compare);
    Call reader = cluster.submitEvent(2, run -> run.readField(hot, 0));
    submitEveryMillisecond(15, compare);

    assertThat(reader.replies).hasSize(1);
  }

  @Test
  void readersOfAFrequentlyAssignedUnitDoNotAlternateWithItsWriters() {
    List<Call> calls = new ArrayList<>();
    for (int elapsedMs = 0; elapsedMs < 300; elapsedMs++) {
      calls.add(cluster.submitEvent(1, run -> run.incrementField(hot, 0)));
      calls.addAll(
          submitFromEveryShard(
              4, run -> run.addBelowLimit(student, (int) run.readField(hot, 0), 1_000)));
      cluster.clock.runFor(1);
    }
    cluster.clock.runFor(15);

    assertThat(calls).allMatch(call -> call.replies.size() == 1);
    assertThat(cluster.getCount("admission.hand_downs")).isGreaterThan(800);
    assertThat(cluster.getCount("event.runs")).isLessThan(5L * calls.size());
  }

  @Test
  void planOnACopyIsStaleOnceTheCopyIsRecalled() {
    obtainStandingAccess();
    ContextKey section = cluster.createContext(3, 3);
    Gate prepare = cluster.holdMessages(0, 3, ShardMessage.Prepare.class);
    Call reader =
        cluster.submitEvent(0, run -> run.addBelowLimit(section, 0, 10) + run.readField(hot, 0));
    cluster.clock.runFor(5);
    cluster.submitEvent(2, run -> run.incrementField(hot, 0)).awaitResult();
    prepare.deliverMessages();

    assertThat(reader.awaitResult()).isEqualTo("1");
  }

  @Test
  void unitThatChangedSinceItWasReadIsNotCopied() {
    for (int index = 1; index < ProtocolOptions.DEFAULT.standingReadThreshold(); index++) {
      readHotFromStudent().awaitResult();
    }
    Gate grantRequest = cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    Call lastRead = readHotFromStudent();
    cluster.clock.runFor(1);
    cluster.submitEvent(1, run -> run.incrementField(hot, 0)).awaitResult();
    grantRequest.deliverMessages();
    lastRead.awaitResult();
    cluster.clock.runFor(10);

    assertThat(cluster.getCount("standing.grants")).isZero();
    assertThat(readHotFromStudent().awaitResult()).isEqualTo("1");
  }

  @Test
  void readDoesNotReuseAGrantWhoseGuardIsWiderThanItsOwn() {
    ContextKey limit = cluster.createContext(2, 3);
    cluster.submitEvent(0, run -> run.readField(hot, 0) + run.readField(limit, 0)).awaitResult();
    cluster
        .submitEvent(3, run -> run.incrementField(hot, 0) + run.incrementField(limit, 0))
        .awaitResult();

    Call read =
        cluster.submitEvent(
            0,
            run ->
                run.readField(limit, 0) == 0
                    ? run.requireNonNegative(hot, 0)
                    : run.readField(hot, 0));
    assertThat(read.awaitResult()).isEqualTo("1");
  }

  private void submitEveryMillisecond(int count, Script script) {
    for (int index = 0; index < count; index++) {
      cluster.submitEvent(0, script);
      cluster.clock.runFor(1);
    }
  }

  private void obtainStandingAccess() {
    for (int index = 0; index < ProtocolOptions.DEFAULT.standingReadThreshold(); index++) {
      readHotFromStudent().awaitResult();
    }
    cluster.clock.runFor(500);
    assertThat(cluster.getCount("standing.grants")).isEqualTo(1);
  }

  private Call readHotFromStudent() {
    return cluster.submitEvent(
        0,
        run -> {
          run.incrementField(student, 0);
          return run.readField(hot, 0);
        });
  }

  private List<Call> submitFromEveryShard(int count, Script script) {
    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      calls.add(cluster.submitEvent(index % 4, script));
    }
    return calls;
  }
}
