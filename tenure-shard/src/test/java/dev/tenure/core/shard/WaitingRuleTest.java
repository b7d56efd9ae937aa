package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.access.Correction;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.unit.ContextKey;
import java.util.EnumSet;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Schedules that would deadlock without the waiting rule. */
class WaitingRuleTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(
          5,
          ProtocolOptions.DEFAULT.withDisabledFeatures(
              EnumSet.of(ProtocolOptions.Feature.HAND_DOWN)));
  private final ContextKey owner = cluster.createContext(1, 1);
  private final ContextKey member = cluster.createContext(2, 2);

  @AfterEach
  void assertNoTimeoutEndedAWait() {
    assertThat(cluster.getCount("coordinator.stuck_yields")).isZero();
    cluster.assertNothingLeaked();
  }

  @Test
  void eventsThatEachHoldWhatTheOtherAwaitsBothCommit() {
    List<Call> calls = crossPrepares(shard -> cluster.submitEvent(shard, this::incrementBoth));
    assertThat(calls.stream().map(Call::awaitResult)).containsExactlyInAnyOrder("2", "4");
    assertThat(cluster.getCount("coordinator.ordered_waits")).isPositive();
  }

  @Test
  void trap09_eventsThatTakeTwoFieldsInOppositeOrdersBothCommit() {
    Call forward =
        cluster.submitEvent(0, run -> run.incrementField(owner, 0) + run.incrementField(owner, 1));
    Call backward =
        cluster.submitEvent(3, run -> run.incrementField(owner, 1) + run.incrementField(owner, 0));
    assertThat(List.of(forward.awaitResult(), backward.awaitResult()))
        .containsExactlyInAnyOrder("2", "4");
    assertThat(cluster.getCount("access.waits")).isPositive();
  }

  @Test
  void trap10_secondPlanUpgradesSharedAccessWhileAWriterIsQueued() {
    // A stale first plan keeps nothing, so the shared grant is valid and another part is stale.
    cluster.submitEvent(0, run -> run.readField(member, 0)).awaitResult();
    cluster.submitEvent(2, run -> run.incrementField(member, 0)).awaitResult();
    cluster.submitEvent(1, run -> run.incrementField(owner, 0)).awaitResult();
    assertUpgradeBehindWriterCommits(
        cluster.holdMessages(2, 0, ShardMessage.Stale.class),
        cluster.submitEvent(
            0,
            run ->
                run.readField(member, 0) == 0
                    ? run.readField(owner, 0)
                    : run.incrementField(owner, 0)));
  }

  @Test
  void trap12_exclusiveEventWritesAUnitThatItReadWhileAWriterIsQueued() {
    makeCachesStale();
    assertUpgradeBehindWriterCommits(
        cluster.holdMessages(1, 0, ShardMessage.Stale.class),
        cluster.submitExclusiveEvent(0, member, this::upgradeIfSet));
  }

  @Test
  void twoReadersThatBothUpgradeBothCommit() {
    makeCachesStale();
    Call left = cluster.submitEvent(0, this::upgradeIfSet);
    Call right = cluster.submitEvent(3, this::upgradeIfSet);
    assertThat(List.of(left.awaitResult(), right.awaitResult()))
        .containsExactlyInAnyOrder("2", "3");
  }

  @Test
  void trap11_levelIsNotRaisedWhileAnEventHoldsTheContextAndWaits() {
    Gate decision = cluster.holdMessages(4, 2, ShardMessage.Commit.class);
    cluster.submitEvent(4, run -> run.incrementField(member, 0)).awaitResult();
    Call holder = cluster.submitEvent(0, this::incrementBoth);
    cluster.clock.runFor(2);
    Call raise = cluster.submitEvent(1, run -> run.setLevel(owner, 3));
    cluster.clock.runFor(1);
    Call assumesOldLevel = cluster.submitEvent(3, this::incrementBoth);
    cluster.clock.runFor(10);
    assertThat(raise.replies).isEmpty();

    decision.deliverMessages();
    assertThat(holder.awaitResult()).isEqualTo("3");
    assertThat(raise.awaitResult()).isEqualTo("3");
    assertThat(assumesOldLevel.awaitResult()).isEqualTo("5");
    assertThat(cluster.sentEnvelopes)
        .anyMatch(envelope ->
            envelope.toShard() == 3
                && envelope.message() instanceof ShardMessage.Stale stale
                && stale.corrections().getFirst().kind() == Correction.Kind.HEADER);
  }

  @Test
  void trap13_exclusiveEventsUnderNestedDominatorsBothCommit() {
    ContextKey outer = cluster.createContext(4, 1);
    ContextKey inner = cluster.createContext(4, 2);
    List<Call> calls =
        crossPrepares(shard ->
            cluster.submitExclusiveEvent(shard, shard == 0 ? outer : inner, this::incrementBoth));
    assertThat(calls.stream().map(Call::awaitResult))
        .as("the older goes first")
        .containsExactly("2", "4");
  }

  @Test
  void sharedEventGivesUpEvenEarlierContextsToAnExclusiveEvent() {
    ContextKey dominator = cluster.createContext(4, 1);
    List<Call> calls =
        crossPrepares(shard ->
            shard == 0
                ? cluster.submitExclusiveEvent(shard, dominator, this::incrementBoth)
                : cluster.submitEvent(shard, this::incrementBoth));
    assertThat(calls.stream().map(Call::awaitResult)).containsExactly("2", "4");
  }

  /**
   * Starts events at shards 0 and 3 so that the first holds the member and the second the owner.
   */
  private List<Call> crossPrepares(IntFunction<Call> submitter) {
    Gate toOwner = cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    Call first = submitter.apply(0);
    cluster.clock.runFor(2);
    Call second = submitter.apply(3);
    cluster.clock.runFor(2);
    toOwner.deliverMessages();
    return List.of(first, second);
  }

  private void assertUpgradeBehindWriterCommits(Gate stale, Call upgrader) {
    cluster.clock.runFor(2);
    Call writer = cluster.submitEvent(4, run -> run.incrementField(owner, 0));
    cluster.clock.runFor(5);
    assertThat(writer.replies).isEmpty();

    stale.deliverMessages();
    assertThat(List.of(upgrader.awaitResult(), writer.awaitResult())).containsExactly("2", "3");
  }

  private void makeCachesStale() {
    cluster.submitEvent(0, run -> run.readField(owner, 0)).awaitResult();
    cluster.submitEvent(3, run -> run.readField(owner, 0)).awaitResult();
    cluster.submitEvent(1, run -> run.incrementField(owner, 0)).awaitResult();
  }

  private long upgradeIfSet(ScriptedRun run) {
    return run.readField(owner, 0) == 0 ? 0 : run.incrementField(owner, 0);
  }

  private long incrementBoth(ScriptedRun run) {
    return run.incrementField(owner, 0) + run.incrementField(member, 0);
  }
}
