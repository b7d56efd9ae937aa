package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.RestoredAttempts;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.SystemContexts;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Events of shard 0 that run again after shard 1 has granted their first plan. */
class LateEffectsTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(
          4,
          ProtocolOptions.DEFAULT.withDisabledFeatures(Set.of(ProtocolOptions.Feature.HAND_DOWN)));
  private final ContextKey own = cluster.createContext(0, 1);
  private final ContextKey remote = cluster.createContext(1, 2);
  private final ContextKey third = cluster.createContext(2, 3);

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void decisionCarriesAnotherValueForAUnitThatIsHeldExclusively() {
    submitRepeatedEvent(this::copyNumber).awaitResult();

    assertPrepareCount(1);
    assertThat(cluster.readField(remote, 0)).isEqualTo(2);
  }

  @Test
  void effectThatTheLaterPlanLacksIsNotApplied() {
    submitRepeatedEvent(
            (run, number) -> number == 1 ? run.incrementField(remote, 0) : run.readField(remote, 0))
        .awaitResult();

    assertPrepareCount(1);
    assertThat(cluster.readField(remote, 0)).isZero();
  }

  @Test
  void lateEffectsSurviveAChangeOfBothLeaders() {
    Gate notice = cluster.holdMessages(0, 1, ShardMessage.Commit.class);
    submitRepeatedEvent(this::copyNumber).awaitResult();
    notice.stopHolding();
    cluster.replaceLeader(0, false);
    cluster.replaceLeader(1, false);

    assertThat(cluster.readField(remote, 0)).isEqualTo(2);
  }

  @Test
  void backupBetweenTheDecisionAndItsApplicationKeepsTheLateEffects() {
    Gate notice = cluster.holdMessages(0, 1, ShardMessage.Commit.class);
    submitRepeatedEvent(this::copyNumber).awaitResult();
    RestoredAttempts backup = new RestoredAttempts();
    for (ContextKey table : List.of(SystemContexts.PREPARES, SystemContexts.DECISIONS)) {
      for (int shard : List.of(0, 1)) {
        cluster
            .getLeaderNode(shard)
            .host
            .getStore(shard)
            .getAllUnits(table)
            .forEach(unit -> backup.interceptWrite(shard, table, unit.key(), unit.value()));
      }
    }
    RestoredAttempts restored = new RestoredAttempts();
    backup
        .renumberRecords()
        .forEach(write ->
            restored.interceptWrite(
                write.shard(), write.context(), write.unit().key(), write.unit().value()));

    assertThat(restored.listDecidedClaims())
        .filteredOn(claims -> claims.context().equals(remote))
        .flatExtracting(claims -> claims.claims().stream().filter(Claim::hasEffect).toList())
        .extracting(claim -> CounterCodec.decode(Effect.applyTo(claim.effect(), null)))
        .containsExactly(2L);
    notice.deliverMessages();
  }

  @Test
  void newContextIsCoveredWhicheverUnitsThePlanWrites() {
    ContextKey created = cluster.createKey(1);
    submitRepeatedEvent((run, number) ->
            run.setLevel(created, 4) + run.assignField(created, (int) (long) number, 7))
        .awaitResult();

    assertPrepareCount(1);
    assertThat(List.of(cluster.readField(created, 1), cluster.readField(created, 2)))
        .containsExactly(0L, 7L);
  }

  @Test
  void unitThatWasOnlyReadIsPreparedAgainForAWrite() {
    assertPreparedAgain(
        (run, number) -> number == 1 ? run.readField(remote, 0) : run.incrementField(remote, 0));
  }

  @Test
  void unitThatIsNotHeldIsPreparedAgain() {
    assertPreparedAgain((run, number) -> run.incrementField(remote, (int) (long) number));
  }

  @Test
  void otherEscrowDeltaIsPreparedAgain() {
    assertPreparedAgain((run, number) -> run.addBelowLimit(remote, 0, 100, number));
  }

  @Test
  void otherChangeOfAnExistingHeaderIsPreparedAgain() {
    assertPreparedAgain((run, number) -> run.setLevel(remote, 10 + number));
  }

  @Test
  void largeEffectsArePreparedAgain() {
    assertPreparedAgain((run, number) -> run.writeField(remote, 0, number == 1 ? 8 : 9_000));
  }

  @Test
  void planThatReadsTheTimeIsPreparedAgainIfTheGrantHasNone() {
    assertPreparedAgain((run, number) -> {
      if (number == 2) {
        run.getView().recordTimeRead();
      }
      return copyNumber(run, number);
    });
  }

  @Test
  void fullShardValidatesEveryWrite() {
    cluster
        .getLeaderNode(1)
        .host
        .getLeader(1)
        .getLeaderTerm()
        .getMemory()
        .getShardStorage()
        .recordLevel(StorageLevel.FULL);
    Call call =
        submitRepeatedEvent((run, number) -> run.writeField(remote, 0, number == 1 ? 1 : 100));

    assertThat(call.awaitReply().status()).isEqualTo(Reply.Status.REFUSED);
  }

  @Test
  void contextWithStandingCopiesIsPreparedAgain() {
    Script readCopy = run -> run.incrementField(third, 0) + run.readField(remote, 1);
    for (int index = 0; index < ProtocolOptions.DEFAULT.standingReadThreshold(); index++) {
      cluster.submitEvent(2, readCopy).awaitResult();
    }
    cluster.clock.runFor(10);
    assertThat(cluster.getCount("standing.grants")).isOne();

    assertPreparedAgain(this::copyNumber);
  }

  @Test
  void laterLeaderCommitsTheEffectsOfAStagedPlanThatWasAcknowledged() {
    cluster.submitEvent(0, run -> run.readField(third, 0)).awaitResult();
    cluster.submitEvent(2, run -> run.incrementField(third, 0)).awaitResult();
    Gate stale = cluster.holdMessages(2, 0, ShardMessage.Stale.class);
    Call call =
        cluster.submitEvent(0, run -> run.assignField(remote, 0, run.incrementField(third, 0)));
    cluster.clock.runFor(5);
    Gate grant = cluster.holdMessages(2, 0, ShardMessage.Granted.class);
    stale.deliverMessages();
    cluster.clock.runFor(5);
    cluster.getLeaderNode(0).stallReplication();
    grant.deliverMessages();
    assertThat(call.awaitResult()).isEqualTo("2");
    cluster.replaceLeader(0, false);

    assertThat(cluster.readField(remote, 0)).isEqualTo(2);
    assertThat(cluster.getCount("coordinator.recovered_stage_commits")).isOne();
  }

  @Test
  void rejectionUnderALoggedGrantNeedsNoConfirmationFromItsShard() {
    Call call = submitRepeatedEvent(this::rejectSecondRun);

    assertThat(call.awaitReply().status()).isEqualTo(Reply.Status.REJECTED);
    assertThat(cluster.countMessages(0, 1, ShardMessage.Confirm.class)).isZero();
    assertPrepareCount(1);
    assertThat(cluster.readField(remote, 0)).isZero();
  }

  @Test
  void deposedLeaderDoesNotRejectUnderAGrantThatItsSuccessorHasRevoked() {
    Call call = createRepeatedCall(this::rejectSecondRun);
    Gate grant = runUntilSecondPlanIsDue(call);
    cluster.replaceLeader(0, false);
    cluster.submitEvent(1, run -> run.incrementField(remote, 0)).awaitResult();
    grant.deliverMessages();
    cluster.clock.runFor(500);

    assertThat(call.replies).isEmpty();
  }

  private long copyNumber(ScriptedRun run, long number) {
    return run.assignField(remote, 0, number);
  }

  private long rejectSecondRun(ScriptedRun run, long number) {
    long value = run.incrementField(remote, 0);
    if (number == 2) {
      throw new ScriptedRun.Rejection();
    }
    return value;
  }

  private void assertPreparedAgain(BiFunction<ScriptedRun, Long, Long> script) {
    submitRepeatedEvent(script).awaitResult();
    assertPrepareCount(2);
    assertThat(cluster.getCount("coordinator.late_effects")).isZero();
  }

  private void assertPrepareCount(int expectedCount) {
    assertThat(cluster.countMessages(0, 1, ShardMessage.Prepare.class)).isEqualTo(expectedCount);
  }

  /** Runs {@code script} with the number 1 and, once shard 1 has granted that plan, with 2. */
  private Call submitRepeatedEvent(BiFunction<ScriptedRun, Long, Long> script) {
    Call call = createRepeatedCall(script);
    runUntilSecondPlanIsDue(call).deliverMessages();
    return call;
  }

  private Call createRepeatedCall(BiFunction<ScriptedRun, Long, Long> script) {
    return cluster.createCall(0, run -> script.apply(run, run.incrementField(own, 0)));
  }

  /** Sends {@code call}, holds back its grant, and increments the own counter. */
  private Gate runUntilSecondPlanIsDue(Call call) {
    // After a wait for the own context, plans that need it are not staged, and take it last.
    Gate decision = cluster.holdMessages(3, 0, ShardMessage.Commit.class);
    cluster.submitEvent(3, run -> run.incrementField(own, 1)).awaitResult();
    Call waiter = cluster.submitEvent(0, run -> run.incrementField(own, 1));
    cluster.clock.runFor(5);
    decision.deliverMessages();
    waiter.awaitResult();

    Gate grant = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    call.sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(5);
    cluster.submitEvent(0, run -> run.incrementField(own, 0)).awaitResult();
    return grant;
  }
}
