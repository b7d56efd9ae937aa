package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.request.Reply;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests that shard 0 hands down to shard 1, together with its own runs of them. */
class HandedRunTest {
  private static final int SENDER = 0;
  private static final int ANCHOR = 1;
  private static final int THIRD = 2;

  /** The value of the contended counter once it is marked. */
  private static final int INITIAL_COUNT = 10;

  private static final int LIMIT = INITIAL_COUNT + 3;

  private final ScriptedCluster cluster = new ScriptedCluster(4, ProtocolOptions.DEFAULT);
  private final ContextKey hot = cluster.createContext(ANCHOR, 1);
  private final ContextKey student = cluster.createContext(SENDER, 2);
  private int anchorRunCount;

  @BeforeEach
  void markHotCounter() {
    IntStream.range(0, INITIAL_COUNT)
        .mapToObj(_ -> cluster.submitEvent(SENDER, run -> run.incrementField(hot, 0)))
        .toList()
        .forEach(Call::awaitResult);
    cluster.clock.runFor(5);
    cluster.sentEnvelopes.clear();
  }

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void anchorRunsNeitherTheWinnersNorTheLosersOfARace() {
    List<ContextKey> students =
        IntStream.range(0, 20).mapToObj(_ -> cluster.createContext(SENDER, 2)).toList();

    List<Call> calls =
        students.stream().map(other -> submitEvent(run -> enroll(run, other))).toList();

    List<Boolean> commits =
        calls.stream().map(call -> call.awaitReply().status() == Reply.Status.COMMITTED).toList();
    assertThat(commits).filteredOn(isCommitted -> isCommitted).hasSize(LIMIT - INITIAL_COUNT);
    assertThat(cluster.countMessages(SENDER, ANCHOR, ShardMessage.HandDown.class)).isEqualTo(20);
    assertThat(anchorRunCount).isZero();
    assertThat(cluster.readField(hot, 0)).isEqualTo(LIMIT);
    for (int index = 0; index < students.size(); index++) {
      assertThat(cluster.readField(students.get(index), 0)).isEqualTo(commits.get(index) ? 1 : 0);
    }
  }

  @Test
  void eventThatWaitsForTheLastUnitIsRejectedByItsOtherRun() {
    cluster.submitEvent(ANCHOR, run -> run.assignField(hot, 0, LIMIT - 1)).awaitResult();
    Gate decision = cluster.holdMessages(2, ANCHOR, ShardMessage.Commit.class);
    cluster.submitEvent(2, run -> run.addBelowLimit(hot, 0, 1_000)).awaitResult();

    Call call = submitEvent(run -> enroll(run, student));
    cluster.clock.runFor(5);
    decision.deliverMessages();

    assertThat(call.awaitReply().status()).isEqualTo(Reply.Status.REJECTED);
    assertThat(anchorRunCount).isZero();
    assertThat(cluster.readField(student, 0)).isZero();
  }

  @Test
  void assumedValueOfTheCounterDoesNotStayInTheCache() {
    List<Long> counts = new ArrayList<>();
    Script script =
        run -> {
          counts.add(run.readField(hot, 0));
          return enroll(run, student);
        };

    submitEvent(script).awaitResult();
    submitEvent(script).awaitResult();

    long cachedCount = counts.getFirst();
    assertThat(counts).containsExactly(cachedCount, (long) LIMIT, cachedCount, (long) LIMIT);
  }

  @Test
  void assumedValueOfTheCounterIsNeverInTheCache() {
    Set<Long> cachedCounts = new HashSet<>();
    submitEvent(
            run -> {
              byte[] key = UnitKeys.createFieldKey(0);
              cachedCounts.add(CounterCodec.decode(getSenderCache().findValue(ANCHOR, hot, key)));
              return enroll(run, student);
            })
        .awaitResult();
    assertThat(cluster.getCount("event.reused_runs")).isPositive();
    assertThat(cachedCounts).hasSize(1).doesNotContain((long) LIMIT);
  }

  @Test
  void assumedValueOfTheCounterFitsAnIntIfTheCachedValueDoes() {
    byte[] key = UnitKeys.createFieldKey(0);
    getSenderCache().putValue(ANCHOR, hot, key, CounterCodec.encode(Integer.MAX_VALUE - 5));
    List<Long> counts = new ArrayList<>();
    submitEvent(
            run -> {
              counts.add(run.readField(hot, 0));
              return run.incrementField(student, 0)
                  + run.addBelowLimit(hot, 0, Integer.MAX_VALUE + 1L);
            })
        .awaitResult();
    assertThat(counts).containsExactly(Integer.MAX_VALUE - 5L);
  }

  /** One run's decision may be cached and then lost, and a resend may commit the other. */
  @Test
  void runsOnBothSidesOfTheLimitCreateDifferentIncarnations() {
    List<Long> incarnations = new ArrayList<>();

    submitEvent(
            run -> {
              incarnations.add(run.computeIncarnation());
              return enroll(run, student);
            })
        .awaitResult();

    assertThat(incarnations).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void anchorRunsAnEventWhoseOtherReadsAreStale() {
    cluster.submitEvent(ANCHOR, run -> run.assignField(hot, 1, 7)).awaitResult();

    Call call = submitEvent(run -> enroll(run, student) + run.readField(hot, 1));

    assertThat(call.awaitResult()).isEqualTo("8");
    assertThat(anchorRunCount).isOne();
    assertThat(cluster.countMessages(ANCHOR, SENDER, ShardMessage.Fetch.class)).isZero();
  }

  @Test
  void runWithoutAGrantIsValidatedAtTheSender() {
    cluster.clock.runFor(150);
    Gate handDown = cluster.holdMessages(SENDER, ANCHOR, ShardMessage.HandDown.class);
    Call call = submitEvent(run -> enroll(run, student));
    cluster.clock.runFor(5);
    cluster.submitEvent(SENDER, run -> run.incrementField(student, 0)).awaitResult();

    handDown.deliverMessages();

    assertThat(call.awaitResult()).isEqualTo("2");
    assertThat(cluster.getCount("event.reused_runs")).isPositive();
    assertThat(cluster.readField(hot, 0)).isEqualTo(INITIAL_COUNT + 1);
  }

  @Test
  void runIsReusedOnlyUnderTheVersionOfTheAnchor() {
    Script readVersion =
        run -> {
          enroll(run, student);
          return run.readSystemCounter(
              run.getView().getCoordinatorShard(), SystemContexts.APPLICATION);
        };
    assertThat(submitEvent(readVersion).awaitResult()).isEqualTo("0");
    assertThat(anchorRunCount).isZero();

    cluster.submitEvent(ANCHOR, run -> run.incrementVersion(ANCHOR)).awaitResult();

    assertThat(submitEvent(readVersion).awaitResult()).isEqualTo("1");
  }

  @Test
  void runThatHasReadTheTimeIsNotReused() {
    submitEvent(run -> enroll(run, student) + run.readTimeUs()).awaitResult();

    assertThat(anchorRunCount).isOne();
  }

  @Test
  void runBeyondTheLimitThatHasReadTheTimeIsNotReused() {
    cluster.submitEvent(ANCHOR, run -> run.assignField(hot, 0, LIMIT)).awaitResult();

    submitEvent(
            run -> {
              run.readField(student, 0);
              try {
                return run.addBelowLimit(hot, 0, LIMIT);
              } catch (ScriptedRun.Rejection _) {
                return run.assignField(student, 0, run.readTimeUs());
              }
            })
        .awaitResult();

    assertThat(anchorRunCount).isOne();
  }

  @Test
  void runThatHasReadAnotherSystemContextIsNotReused() {
    submitEvent(run ->
            enroll(run, student)
                + run.readSystemCounter(
                    run.getView().getCoordinatorShard(), SystemContexts.MIGRATIONS))
        .awaitResult();

    assertThat(anchorRunCount).isOne();
  }

  @Test
  void firstHandDownToAShardThatHasAnsweredAPrepareCarriesAGrant() {
    ContextKey section = cluster.createContext(3, 1);
    cluster.submitEvent(SENDER, run -> run.addBelowLimit(section, 0, 10)).awaitResult();
    cluster.submitEvent(3, run -> run.assignField(section, 0, 9)).awaitResult();
    cluster.clock.runFor(500);
    Gate decision = cluster.holdMessages(2, 3, ShardMessage.Commit.class);
    cluster.submitEvent(2, run -> run.addBelowLimit(section, 0, 1_000)).awaitResult();
    // Only an event that queues behind another waiter is handed down.
    cluster.submitEvent(2, run -> run.assignField(section, 0, run.readField(section, 0)));
    cluster.clock.runFor(3);
    long carriedCount = cluster.getCount("participant.carried_grants");

    Call call =
        submitEvent(run -> run.incrementField(student, 0) + run.addBelowLimit(section, 0, 10));
    cluster.clock.runFor(10);
    decision.deliverMessages();

    assertThat(call.awaitReply().status()).isEqualTo(Reply.Status.REJECTED);
    assertThat(cluster.getCount("participant.carried_grants")).isEqualTo(carriedCount + 1);
  }

  @Test
  void eventThatTakesOneOfTheLastUnitsIsHandedDownWithoutAPrepare() {
    ContextKey section = cluster.createContext(3, 1);
    Script takeSeat = run -> run.incrementField(student, 0) + run.addBelowLimit(section, 0, 10);
    for (int index = 0; index < 7; index++) {
      submitEvent(takeSeat).awaitResult();
    }
    assertThat(cluster.countMessages(SENDER, 3, ShardMessage.HandDown.class)).isZero();

    submitEvent(takeSeat).awaitResult();

    assertThat(cluster.countMessages(SENDER, 3, ShardMessage.HandDown.class)).isOne();
    assertThat(cluster.countMessages(SENDER, 3, ShardMessage.Prepare.class)).isEqualTo(7);
  }

  @Test
  void counterThatHasLeftItsLimitIsPreparedAgain() {
    ContextKey section = cluster.createContext(3, 1);
    Script takeSeat = run -> run.incrementField(student, 0) + run.addBelowLimit(section, 0, 10);
    for (int index = 0; index < 8; index++) {
      submitEvent(takeSeat).awaitResult();
    }
    cluster.submitEvent(3, run -> run.assignField(section, 0, -1_000)).awaitResult();

    for (int index = 0; index < 20; index++) {
      submitEvent(takeSeat).awaitResult();
    }

    assertThat(cluster.countMessages(SENDER, 3, ShardMessage.HandDown.class)).isEqualTo(3);
  }

  @Test
  void eventsOfAContendedCallerStayAtItsShard() {
    ContextKey section = cluster.createContext(3, 1);
    Gate decision = cluster.holdMessages(2, SENDER, ShardMessage.Commit.class);
    cluster.submitEvent(2, run -> run.incrementField(student, 0)).awaitResult();
    List<Call> earlier =
        IntStream.range(0, 12)
            .mapToObj(_ -> submitEvent(run -> run.incrementField(student, 0)))
            .toList();
    cluster.clock.runFor(5);
    decision.deliverMessages();
    earlier.forEach(Call::awaitResult);

    Script takeSeat = run -> run.incrementField(student, 0) + run.addBelowLimit(section, 0, 2);
    List<Call> calls = IntStream.range(0, 10).mapToObj(_ -> submitEvent(takeSeat)).toList();

    assertThat(calls.stream().map(call -> call.awaitReply().status()).toList())
        .filteredOn(status -> status == Reply.Status.COMMITTED)
        .hasSize(2);
    assertThat(cluster.countMessages(3, SENDER, ShardMessage.Waiting.class)).isGreaterThan(1);
    assertThat(cluster.countMessages(SENDER, 3, ShardMessage.HandDown.class)).isZero();
  }

  @Test
  void anchorRunsAnEventOnceAlthoughItsUnitsChangeWhileAThirdShardPrepares() {
    ContextKey product = cluster.createContext(THIRD, 1);
    submitEvent(run -> run.readField(product, 0)).awaitResult();
    cluster.submitEvent(THIRD, run -> run.assignField(product, 0, 100)).awaitResult();
    cluster.sentEnvelopes.clear();
    Gate grant = cluster.holdMessages(THIRD, ANCHOR, ShardMessage.Granted.class);

    Call call = submitEvent(run -> run.incrementField(hot, 0) + run.incrementField(product, 0));
    cluster.clock.runFor(5);
    cluster.submitEvent(ANCHOR, run -> run.incrementField(hot, 0)).awaitResult();
    grant.deliverMessages();

    assertThat(call.awaitResult()).isEqualTo(Integer.toString(INITIAL_COUNT + 2 + 101));
    assertThat(anchorRunCount).isOne();
    assertThat(cluster.countMessages(ANCHOR, THIRD, ShardMessage.Prepare.class)).isOne();
    assertThat(cluster.countMessages(ANCHOR, THIRD, ShardMessage.Fetch.class)).isZero();
  }

  @Test
  void effectsOfAProvisionalPlanNeverCommit() {
    ContextKey product = cluster.createContext(THIRD, 1);

    for (int count = 1; count <= 2; count++) {
      submitEvent(run -> run.assignField(product, 0, run.incrementField(hot, 0))).awaitResult();
      cluster.clock.runFor(5);

      assertThat(cluster.readField(product, 0)).isEqualTo(INITIAL_COUNT + count);
    }
    assertThat(anchorRunCount).isEqualTo(2);
  }

  @Test
  void provisionalGrantIsReleasedIfTheRunDoesNotWriteItsShard() {
    ContextKey product = cluster.createContext(THIRD, 1);
    cluster.submitEvent(ANCHOR, run -> run.assignField(hot, 0, 100)).awaitResult();

    submitEvent(run -> run.incrementField(hot, 0) > 100 ? 0 : run.incrementField(product, 0))
        .awaitResult();
    cluster.clock.runFor(5);

    assertThat(cluster.countMessages(ANCHOR, THIRD, ShardMessage.Prepare.class)).isOne();
    assertThat(cluster.readField(product, 0)).isZero();
  }

  private long enroll(ScriptedRun run, ContextKey enrolled) {
    return run.incrementField(enrolled, 0) + run.addBelowLimit(hot, 0, LIMIT);
  }

  private Call submitEvent(Script script) {
    return cluster.submitEvent(
        SENDER,
        run -> {
          anchorRunCount += run.getView().getCoordinatorShard() == ANCHOR ? 1 : 0;
          return script.apply(run);
        });
  }

  private UnitCache getSenderCache() {
    return cluster.getLeaderNode(SENDER).host.nodeState.getCache();
  }
}
