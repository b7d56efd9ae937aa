package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The first events of a burst on one context of shard 1, which other shards coordinate. */
class BurstOnsetTest {
  private static final int COUNT_FIELD = 0;
  private static final int LIMIT_FIELD = 1;

  /** So many shards have small send windows. */
  private final ScriptedCluster cluster = new ScriptedCluster(128, ProtocolOptions.DEFAULT);

  private final ContextKey hot = cluster.createContext(1, 1);

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void planWithAnOutdatedLimitDoesNotWaitForValidPlans() {
    cacheLimit(10);
    cluster.submitEvent(1, run -> run.assignField(hot, LIMIT_FIELD, 1_000)).awaitResult();
    Gate notices = cluster.holdMessages(2, 1, ShardMessage.Commit.class);
    submitEvents(2, 12, this::addBelowLimit).forEach(Call::awaitResult);

    cluster.submitEvent(0, this::addBelowLimit).awaitResult();
    notices.deliverMessages();

    assertThat(cluster.getCount("admission.hand_downs")).isZero();
    assertThat(cluster.readField(hot, COUNT_FIELD)).isEqualTo(13);
  }

  @Test
  void planThatHasQueuedWithAnOutdatedLimitBlocksNoValidPlan() {
    cacheLimit(10);
    Gate notice = cluster.holdMessages(3, 1, ShardMessage.Commit.class);
    cluster.submitEvent(3, run -> run.assignField(hot, LIMIT_FIELD, 1_000)).awaitResult();
    Call outdated = cluster.submitEvent(0, this::addBelowLimit);
    cluster.clock.runFor(2);
    Gate answer = cluster.holdMessages(1, 0, ShardMessage.Stale.class);
    notice.deliverMessages();
    cluster.clock.runFor(2);

    submitEvents(2, 12, this::addBelowLimit).forEach(Call::awaitResult);
    answer.deliverMessages();
    outdated.awaitResult();

    assertThat(cluster.getCount("admission.hand_downs")).isZero();
    assertThat(cluster.readField(hot, COUNT_FIELD)).isEqualTo(13);
  }

  @Test
  void standingAccessIsRequestedBeforeTheReadsAreValidated() {
    cacheLimit(10);
    Gate confirmations = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    List<Call> calls = submitReaders(ProtocolOptions.DEFAULT.standingReadThreshold());
    cluster.clock.runFor(5);

    assertThat(cluster.sentEnvelopes)
        .anyMatch(envelope ->
            envelope.message() instanceof ShardMessage.Prepare prepare
                && prepare.attempt().shard() == 0
                && prepare.demand().contexts().getFirst().hasEffect());
    confirmations.deliverMessages();
    calls.forEach(Call::awaitResult);
  }

  @Test
  void deferredPlanUsesACopyThatIsCommittedMeanwhile() {
    cacheLimit(10);
    Gate grants = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    List<Call> calls = submitReaders(120);
    cluster.clock.runFor(5);
    grants.deliverMessages();
    calls.forEach(Call::awaitResult);

    assertThat(cluster.getCount("standing.reads")).isPositive();
  }

  private long addBelowLimit(ScriptedRun run) {
    return run.addBelowLimit(hot, COUNT_FIELD, run.readField(hot, LIMIT_FIELD));
  }

  /** Sets the limit, and puts it in the cache of shard 0. */
  private void cacheLimit(long limit) {
    cluster.submitEvent(1, run -> run.assignField(hot, LIMIT_FIELD, limit)).awaitResult();
    cluster
        .submitEvent(0, run -> run.readField(hot, LIMIT_FIELD) + run.readField(hot, COUNT_FIELD))
        .awaitResult();
  }

  private List<Call> submitEvents(int shard, int count, Script script) {
    return IntStream.range(0, count).mapToObj(_ -> cluster.submitEvent(shard, script)).toList();
  }

  /** Submits events of shard 0 that each write a context of their own, and read the limit. */
  private List<Call> submitReaders(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> cluster.createContext(0, 2))
        .map(own ->
            cluster.submitEvent(
                0, run -> run.incrementField(own, 0) + run.readField(hot, LIMIT_FIELD)))
        .toList();
  }
}
