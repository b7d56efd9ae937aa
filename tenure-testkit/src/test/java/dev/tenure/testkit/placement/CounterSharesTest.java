package dev.tenure.testkit.placement;

import static dev.tenure.client.TenureClient.asContext;
import static dev.tenure.testkit.workload.QuotaWorkload.BUDGET;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.client.Watch;
import dev.tenure.client.WatchListener;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.scenario.SplitCounters;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.workload.quotas.Budget;
import dev.tenure.testkit.workload.quotas.Budget.Caller;
import dev.tenure.testkit.workload.quotas.Budget.Quota;
import dev.tenure.testkit.workload.quotas.Budget.QuotaState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The traps of a counter that is split into shares. Each shard has a node and a caller of its own,
 * and shard 0 also has the quota.
 */
class CounterSharesTest {
  private static final ApplicationCode APPLICATION = ApplicationLoader.loadClasses(Budget.class);
  private static final Ref<Quota> QUOTA = Ref.of(Quota.class, "quota0");
  private static final int SHARD_COUNT = 4;
  private static final int INITIAL_USED = 1_000;
  private static final int LIMIT = 2_000;

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(APPLICATION)
          .setNodeCount(SHARD_COUNT)
          .configureNodes(config -> config.setShardCount(SHARD_COUNT).setBalancerEnabled(false))
          .start();
  private final TenureClient client = cluster.getClient();

  @BeforeEach
  void createBudget() {
    client.create(
        Budget::new, BUDGET.getId(), List.of(new QuotaState(INITIAL_USED, LIMIT)), SHARD_COUNT);
    moveContext(BUDGET, 0);
    moveContext(QUOTA, 0);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      moveContext(Ref.of(Caller.class, "caller" + shard), shard);
    }
  }

  @AfterEach
  void checkThatNoShareRemains() {
    SplitCounters.checkMerges(cluster, ProtocolOptions.DEFAULT);
    cluster.checkInvariants();
  }

  @Test
  void additionsDoNotNeedTheHomeShard() {
    splitQuota(0, LIMIT);
    int addedCount = obtainCopies(1);

    PacketFilter prepares = holdPrepares();
    assertThat(addAmount(1, 5)).isEqualTo(new Outcome.Committed<>(null, 1));
    assertThat(prepares.hasPackets()).isFalse();

    prepares.stopCapture();
    assertThat(readUsed(2)).isEqualTo(INITIAL_USED + addedCount + 5);
    assertThat(isSplit()).isTrue();
  }

  @Test
  void uncheckedAdditionThatWasPlannedBeforeTheSplitRunsAgain() {
    addAmount(1, 1).getOrThrow();
    PacketFilter prepares = holdPrepares();
    CompletableFuture<Outcome<Void>> addition =
        onShard(1).submit(BUDGET, Budget::addWithoutCheck, getCaller(1), 0, 5);
    cluster.runUntil(prepares::hasPackets, "the addition is planned");
    splitQuota(0, LIMIT);
    prepares.releasePackets();

    cluster.await(addition).getOrThrow();
    assertThat(readUsed(2)).isEqualTo(INITIAL_USED + 6);
    assertThat(isSplit()).isTrue();
  }

  @Test
  void exhaustedShareMergesAndDoesNotReject() {
    splitQuota(0, LIMIT);
    addAmount(2, 7).getOrThrow();

    addAmount(1, 900).getOrThrow();

    assertThat(isSplit()).isFalse();
    assertThat(readUsed(3)).isEqualTo(INITIAL_USED + 907);
  }

  @Test
  void guardMustHoldWhateverTheOtherSharesAre() {
    splitQuota(-100 * LIMIT, 100 * LIMIT);
    onShard(2).call(BUDGET, Budget::addWithoutCheck, getCaller(2), 0, 990);

    assertThat(onShard(1).call(BUDGET, Budget::isBelow, getCaller(1), 0, 1_500)).isFalse();
    assertThat(addAmount(1, 11)).isInstanceOf(Outcome.Rejected.class);
    onShard(2).call(BUDGET, Budget::addWithoutCheck, getCaller(2), 0, -1_980);
    assertThat(addAmount(1, -11)).isInstanceOf(Outcome.Rejected.class);
    assertThat(isSplit()).isTrue();
  }

  @Test
  void uncheckedAdditionBeyondItsShareMerges() {
    splitQuota(0, LIMIT);
    PacketFilter reports = holdShareReports();

    onShard(2).call(BUDGET, Budget::addWithoutCheck, getCaller(2), 0, 900);

    assertThat(addAmount(1, 200)).isInstanceOf(Outcome.Rejected.class);
    assertThat(isSplit()).isFalse();
    reports.stopCapture();
  }

  /** Each is valid alone, and both are planned on the share's value 0. */
  @Test
  void concurrentAdditionsKeepTheirShareWithinItsBounds() {
    splitQuota(0, LIMIT);
    PacketFilter reports = holdShareReports();
    for (int shard : List.of(0, 2, 3)) {
      addAmount(shard, 250).getOrThrow();
    }
    assertThat(isSplit()).isTrue();

    List<CompletableFuture<Outcome<Void>>> additions =
        List.of(
            onShard(1).submit(BUDGET, Budget::addAmount, getCaller(3), 0, 200),
            onShard(1).submit(BUDGET, Budget::addAmount, getCaller(2), 0, 200));

    assertThat(additions)
        .map(cluster::await)
        .filteredOn(Outcome.Committed.class::isInstance)
        .hasSize(1);
    assertThat(readUsed(0)).isEqualTo(INITIAL_USED + 950);
    reports.stopCapture();
  }

  @Test
  void swapWithoutANetDeltaSeesThatTheSplitHasEnded() {
    splitQuota(500, LIMIT);
    obtainCopies(1);

    onShard(2).call(BUDGET, Budget::setUsed, getCaller(2), 0, 0);

    assertThat(cluster.await(onShard(1).submit(BUDGET, Budget::swapAmount, getCaller(1), 0, 0, 1)))
        .isInstanceOf(Outcome.Rejected.class);
  }

  @Test
  void nextSplitHasOtherBoundsAndOtherSharesOnEveryShard() {
    splitQuota(0, LIMIT);
    obtainCopies(1);

    onShard(2).call(BUDGET, Budget::setUsed, getCaller(2), 0, LIMIT - 1);
    splitQuota(0, LIMIT);

    assertThat(addAmount(1, 2)).isInstanceOf(Outcome.Rejected.class);
    assertThat(readUsed(1)).isEqualTo(LIMIT - 1);
  }

  @Test
  void loweredLimitAppliesToEveryShare() {
    splitQuota(0, LIMIT);
    int used = INITIAL_USED + obtainCopies(1);
    addAmount(3, 10).getOrThrow();

    onShard(2).call(BUDGET, Budget::setLimit, getCaller(2), 0, used + 11);

    assertThat(addAmount(1, 2)).isInstanceOf(Outcome.Rejected.class);
    addAmount(1, 1).getOrThrow();
    assertThat(readUsed(0)).isEqualTo(used + 11);
  }

  @Test
  void rejectedEventLeavesItsShareUnchanged() {
    splitQuota(0, LIMIT);

    assertThat(cluster.await(onShard(1).submit(BUDGET, Budget::swapAmount, getCaller(1), 0, 1, 3)))
        .isInstanceOf(Outcome.Rejected.class);

    assertThat(readUsed(1)).isEqualTo(INITIAL_USED);
  }

  @Test
  void oneShardCanFillTheQuotaWhichThenStaysMerged() {
    splitQuota(0, LIMIT);

    for (int count = 0; count < (LIMIT - INITIAL_USED) * 3 / 4; count++) {
      addAmount(1, 1).getOrThrow();
    }
    assertThat(isSplit()).as("balancing has brought the room of other shares").isTrue();
    for (int count = 0; count < (LIMIT - INITIAL_USED) / 4; count++) {
      addAmount(1, 1).getOrThrow();
    }

    assertThat(isSplit()).isFalse();
    assertThat(addAmount(2, 1))
        .isInstanceOfSatisfying(
            Outcome.Rejected.class, rejected -> assertThat(rejected.shardCount()).isEqualTo(2));
    assertThat(cluster.getCounters().getOrDefault("shares.exact_reads", 0L)).isZero();
  }

  @Test
  void readOnTheHomeShardSeesAllShares() {
    splitQuota(0, LIMIT);
    for (int expected = INITIAL_USED + 3; expected < INITIAL_USED + 10; expected += 3) {
      addAmount(2, 3).getOrThrow();

      assertThat(onShard(0).call(QUOTA, Quota::getUsed)).isEqualTo(expected);
    }
  }

  @Test
  void watchSeesTheAdditionsToEveryShare() {
    splitQuota(0, LIMIT);
    List<Object> reports = new ArrayList<>();
    Watch watch =
        client.watch(
            QUOTA,
            Quota::getUsed,
            new WatchListener<Integer>() {
              @Override
              public void onValue(Integer used) {
                reports.add(used - INITIAL_USED);
              }

              @Override
              public void onFailure(Throwable failure) {
                reports.add(failure);
              }
            });

    for (int shard = 1; shard < SHARD_COUNT; shard++) {
      cluster.runFor(Duration.ofSeconds(1));
      addAmount(shard, 1).getOrThrow();
    }
    cluster.runFor(Duration.ofSeconds(1));
    watch.close();

    assertThat(reports).containsExactly(0, 1, 2, 3);
    assertThat(isSplit()).isTrue();
  }

  @Test
  void frequentExactReadsMergeTheCounter() {
    splitQuota(0, LIMIT);

    for (int count = 0; count < 30; count++) {
      readUsed(count % SHARD_COUNT);
    }

    assertThat(isSplit()).isFalse();
  }

  @Test
  void exactReadWithAnAdditionMerges() {
    splitQuota(0, LIMIT);
    addAmount(2, 7).getOrThrow();

    assertThat(onShard(1).call(BUDGET, Budget::takeTicket, getCaller(1), 0))
        .isEqualTo(INITIAL_USED + 8);

    assertThat(isSplit()).isFalse();
    assertThat(readUsed(3)).isEqualTo(INITIAL_USED + 8);
  }

  @Test
  void readBehindGatesSeesTheSharesOfOneInstant() {
    splitQuota(0, LIMIT);
    cluster.getNodes().forEach(node -> node.setWorkerDuration(Duration.ofMillis(10)));

    List<CompletableFuture<Outcome<Budget.State>>> reads = new ArrayList<>();
    for (int count = 0; count < 400; count++) {
      int shard = count % SHARD_COUNT;
      var _ = onShard(shard).submit(BUDGET, Budget::addAmount, getCaller(shard), 0, 1);
      if (count % 81 == 0) {
        reads.add(onShard(shard).submit(BUDGET, Budget::readState, getCaller(shard), true));
      }
      cluster.runFor(Duration.ofMillis(2));
    }

    assertThat(reads)
        .map(read -> cluster.await(read).getOrThrow())
        .allSatisfy(state ->
            assertThat((long) state.quotas().getFirst().used() - INITIAL_USED)
                .isEqualTo(state.balances().stream().mapToLong(Long::longValue).sum()));
    assertThat(cluster.getCounters()).containsEntry("read.snapshot_results", (long) reads.size());
    assertThat(isSplit()).isTrue();
  }

  @Test
  void movedCounterKeepsItsShares() {
    splitQuota(0, LIMIT);
    int addedCount = obtainCopies(1);

    moveContext(QUOTA, 3);
    addAmount(1, 5).getOrThrow();

    assertThat(isSplit()).isTrue();
    assertThat(readUsed(2)).isEqualTo(INITIAL_USED + addedCount + 5);
  }

  @Test
  void deletedCounterTakesNoAddition() {
    splitQuota(0, LIMIT);
    obtainCopies(1);

    onShard(2).call(BUDGET, Budget::replaceQuota, getCaller(2), 0, new QuotaState(0, 4));

    assertThat(addAmount(1, 5)).isInstanceOf(Outcome.Rejected.class);
    assertThat(readUsed(1)).isZero();
  }

  private void splitQuota(long min, long max) {
    SplitCounters.splitCounter(cluster, StoredNames.getContextKey(QUOTA), "used", min, max);
  }

  private boolean isSplit() {
    cluster.runUntilSettled();
    return !SplitCounters.listSplitContexts(cluster).isEmpty();
  }

  /** Adds on {@code shard} until it has copies of the marker and the limit. Returns the sum. */
  private int obtainCopies(int shard) {
    int additionCount = ProtocolOptions.DEFAULT.standingReadThreshold() + 8;
    for (int count = 0; count < additionCount; count++) {
      addAmount(shard, 1).getOrThrow();
    }
    assertThat(cluster.getCounters().get("standing.reads")).isPositive();
    return additionCount;
  }

  private PacketFilter holdPrepares() {
    return cluster
        .getNetwork()
        .holdPackets(packet -> packet.findShardMessage() instanceof ShardMessage.Prepare);
  }

  /** The report of an exhausted share would merge the counter. */
  private PacketFilter holdShareReports() {
    return cluster
        .getNetwork()
        .holdPackets(packet -> packet.findShardMessage() instanceof ShardMessage.ShareReport);
  }

  private Outcome<Void> addAmount(int shard, int amount) {
    return cluster.await(
        onShard(shard).submit(BUDGET, Budget::addAmount, getCaller(shard), 0, amount));
  }

  private int readUsed(int shard) {
    return onShard(shard).call(BUDGET, Budget::readUsed, getCaller(shard), 0);
  }

  private TenureClient onShard(int shard) {
    return client.withShard(shard);
  }

  private static Caller getCaller(int shard) {
    return asContext(Ref.of(Caller.class, "caller" + shard));
  }

  private void moveContext(Ref<?> context, int shard) {
    ContextMoveRequest move = new ContextMoveRequest(StoredNames.getContextKey(context), shard, 0);
    Clusters.runOnLeader(cluster, shard, ContextMoveRequest.COMMAND, move);
    cluster.runUntilSettled();
  }
}
