package dev.tenure.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.load.OpenLoad.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/**
 * Every event adds to one counter, so the CPU of that counter's leader is saturated first. Its
 * capacity is fixed only without the balancer, and with two messages for each event.
 */
@TenureTest(
    value = CounterGroup.class,
    nodeCount = 8,
    placement = PlacementPolicy.SCATTER,
    isBalancerEnabled = false,
    disabledFeatures = "one-phase-commit")
class CpuOverloadTest {
  private static final Duration MESSAGE_COST = Duration.ofNanos(100_000);

  /** About the most that the leader can commit per second at {@link #MESSAGE_COST}. */
  private static final int CAPACITY = 4_000;

  private static final int ONE_PHASE_CAPACITY = 7_000;

  private static final int NORMAL_RATE = CAPACITY * 8 / 10;
  private static final long NORMAL_LATENCY_MS = 50;

  private SimulatedCluster cluster;
  private SimulatedNode hotNode;
  private OpenLoad load;

  @BeforeEach
  void startLoad(SimulatedCluster cluster) {
    this.cluster = cluster;
    load =
        new OpenLoad(
            cluster,
            index ->
                cluster
                    .getClient()
                    .submit(
                        OpenLoad.GROUP,
                        CounterGroup::incrementBoth,
                        OpenLoad.getCounter(1 + index % (OpenLoad.COUNTER_COUNT - 1)),
                        OpenLoad.getCounter(0)));
    // Each shard reaches its preferred leader in the first seconds.
    cluster.runFor(Duration.ofSeconds(3));
    hotNode = cluster.awaitLeader(OpenLoad.getCounterRef(0));
    hotNode.setMessageCost(MESSAGE_COST);
    load.runPhase(CAPACITY / 2, 500);
  }

  @Test
  void threefoldLoadWithRetriesKeepsGoodputAndRecovers() {
    assertThreefoldLoadKeepsGoodput(CAPACITY, CAPACITY * 12 / 10, /* expectedHandoverCount= */ 0);
  }

  @Nested
  @TenureTest(
      value = CounterGroup.class,
      nodeCount = 8,
      placement = PlacementPolicy.SCATTER,
      disabledFeatures = {"one-phase-commit", "shares"})
  class WithBalancer {
    private static final int MESSAGES_PER_SECOND =
        (int) Duration.ofSeconds(1).dividedBy(MESSAGE_COST);

    /** The other counter of one event in 16 is on the same shard, so that event is one message. */
    private static final int LOCAL_EVENT_RATE = 3 * CAPACITY / 16;

    /**
     * The node that leads only the counter's shard handles a prepare and a commit per other event.
     */
    private static final int RELIEVED_CAPACITY =
        LOCAL_EVENT_RATE + (MESSAGES_PER_SECOND - LOCAL_EVENT_RATE) / 2;

    @Test
    void hotNodeHandsOverItsOtherShardUnderThreefoldLoad() {
      assertThreefoldLoadKeepsGoodput(CAPACITY, RELIEVED_CAPACITY, /* expectedHandoverCount= */ 1);
    }
  }

  @Nested
  @TenureTest(
      value = CounterGroup.class,
      nodeCount = 8,
      placement = PlacementPolicy.SCATTER,
      isBalancerEnabled = false)
  class WithOnePhaseCommits {
    @Test
    void busyLeaderSustainsMoreAndStopsAskingForThemWhenTheLoadFalls() {
      Phase busy = load.runPhase(CAPACITY * 14 / 10, 1_500);
      load.runPhase(CAPACITY / 4, 500);
      long onePhaseCount = getCount("coordinator.one_phase_commits");
      load.runPhase(CAPACITY / 4, 500);
      load.awaitOutcomes();

      assertThat(busy.failureReasons).isEmpty();
      assertThat(busy.maxLatencyMs).isLessThan(2 * NORMAL_LATENCY_MS);
      assertThat(getCount("coordinator.one_phase_commits")).isPositive().isEqualTo(onePhaseCount);
    }

    @Test
    void threefoldLoadWithRetriesKeepsGoodputAndRecovers() {
      assertThreefoldLoadKeepsGoodput(
          ONE_PHASE_CAPACITY, ONE_PHASE_CAPACITY * 12 / 10, /* expectedHandoverCount= */ 0);
    }

    @Test
    void pauseOfTheBusyLeaderDelaysNoRequestForASecond() {
      Phase busy = load.runPhase(CAPACITY, 500);
      assertThat(getCount("coordinator.one_phase_commits")).isPositive();
      hotNode.pause();
      Phase pause = load.runPhase(CAPACITY, 1_500);
      hotNode.resume();
      Phase resumed = load.runPhase(CAPACITY, 500);
      load.awaitOutcomes();

      assertThat(List.of(busy, pause, resumed))
          .allSatisfy(phase -> assertThat(phase.failureReasons).isEmpty())
          .allSatisfy(phase -> assertThat(phase.maxLatencyMs).isLessThan(1_000));
    }
  }

  @Nested
  @TenureTest(
      value = CounterGroup.class,
      nodeCount = 8,
      placement = PlacementPolicy.SCATTER,
      disabledFeatures = "shares")
  class WithBalancerAndUnsplitCounter {
    /** The relieved node handles one message for each event. */
    @Test
    void hotNodeHandsOverItsOtherShardUnderThreefoldLoad() {
      assertThreefoldLoadKeepsGoodput(
          ONE_PHASE_CAPACITY, WithBalancer.MESSAGES_PER_SECOND, /* expectedHandoverCount= */ 1);
    }
  }

  @Nested
  @TenureTest(value = CounterGroup.class, nodeCount = 8, placement = PlacementPolicy.SCATTER)
  class WithBalancerAndOnePhaseCommits {
    /** The counter is split, after which only the offered load bounds the goodput. */
    @Test
    void counterIsSplitBeforeThreefoldLoadIsRefused() {
      assertSplitRelievesThreefoldLoad(ONE_PHASE_CAPACITY);
    }
  }

  @Nested
  @TenureTest(
      value = CounterGroup.class,
      nodeCount = 8,
      placement = PlacementPolicy.SCATTER,
      disabledFeatures = "one-phase-commit")
  class WithBalancerAndShares {
    @Test
    void counterIsSplitBeforeThreefoldLoadIsRefused() {
      assertSplitRelievesThreefoldLoad(CAPACITY);
    }
  }

  private void assertSplitRelievesThreefoldLoad(int capacity) {
    List<Long> initialFailureCounts = countLeaderFailures();
    Phase onset = load.runPhase(3 * capacity, 2_000, 5);
    Phase relieved = load.runPhase(3 * capacity, 4_000, 5);
    Phase recovery = load.runPhase(capacity * 8 / 10, 2_000);
    Phase recovered = load.runPhase(capacity * 8 / 10, 500);
    load.awaitOutcomes();

    assertThat(List.of(onset, relieved, recovery, recovered))
        .flatMap(phase -> phase.failureReasons)
        .isEmpty();
    assertThat(relieved.maxLatencyMs).isLessThan(1_000);
    assertThat(load.getMaxPendingCount()).isLessThan(4 * capacity);
    assertThat(recovered.maxLatencyMs).isLessThan(NORMAL_LATENCY_MS);
    assertThat(countLeaderFailures()).isEqualTo(initialFailureCounts);
    assertThat(getCount("shares.splits")).isOne();
  }

  private void assertThreefoldLoadKeepsGoodput(
      int capacity, int maxGoodput, int expectedHandoverCount) {
    int normalRate = capacity * 8 / 10;
    List<Long> initialFailureCounts = countLeaderFailures();
    long initialHandoverCount = getCount("placement.leaders_shed");
    Phase onset = load.runPhase(3 * capacity, 2_000, 5);
    Phase overload = load.runPhase(3 * capacity, 4_000, 5);
    Phase recovery = load.runPhase(normalRate, 2_000);
    Phase recovered = load.runPhase(normalRate, 500);
    load.awaitOutcomes();

    assertThat(List.of(onset, overload, recovery))
        .flatMap(phase -> phase.failureReasons.stream().distinct().toList())
        .isNotEmpty()
        .allMatch(reason -> reason.toString().startsWith("overloaded"));
    assertThat(countLeaderFailures()).isEqualTo(initialFailureCounts);

    assertThat(getCount("placement.leaders_shed") - initialHandoverCount)
        .isEqualTo(expectedHandoverCount);
    assertThat(onset.commitCount / 2).isGreaterThan(normalRate);
    assertThat(overload.commitCount / 4).isBetween(normalRate, maxGoodput);
    assertThat(overload.maxLatencyMs).isLessThan(1_000);
    assertThat(load.getMaxPendingCount()).isLessThan(4 * capacity);
    assertThat(recovered.failureReasons).isEmpty();
    assertThat(recovered.maxLatencyMs).isLessThan(NORMAL_LATENCY_MS);
  }

  @Test
  void fourfoldLoadWithImmediateRetriesKeepsGoodputInEverySecond() {
    List<Long> initialFailureCounts = countLeaderFailures();
    List<Phase> seconds = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      seconds.add(load.runPhase(4 * CAPACITY, 1_000, 5));
    }
    load.runPhase(NORMAL_RATE, 2_000);
    Phase recovered = load.runPhase(NORMAL_RATE, 500);
    load.awaitOutcomes();

    assertThat(seconds.stream().map(second -> second.commitCount))
        .allMatch(commitCount -> commitCount >= CAPACITY * 8 / 10);
    assertThat(seconds.stream().flatMap(second -> second.failureReasons.stream()).distinct())
        .isNotEmpty()
        .allMatch(reason -> reason.startsWith("overloaded"));
    assertThat(countLeaderFailures()).isEqualTo(initialFailureCounts);
    assertThat(recovered.failureReasons).isEmpty();
    assertThat(recovered.maxLatencyMs).isLessThan(NORMAL_LATENCY_MS);
  }

  @Test
  void stepFromIdleRefusesNothing() {
    cluster.runFor(Duration.ofSeconds(10));
    Phase step = load.runPhase(CAPACITY, 4_000);
    load.awaitOutcomes();

    assertThat(step.failureReasons).isEmpty();
  }

  @Test
  void shortPauseDrainsWithoutRefusals() {
    hotNode.pause();
    Phase pause = load.runPhase(NORMAL_RATE, 50);
    hotNode.resume();
    assertBacklogDrains(pause, 500);
  }

  @Test
  void slowSecondDrainsWithoutRefusals() {
    hotNode.setMessageCost(MESSAGE_COST.multipliedBy(3).dividedBy(2));
    Phase warmUp = load.runPhase(NORMAL_RATE, 1_000);
    hotNode.setMessageCost(MESSAGE_COST);
    assertBacklogDrains(warmUp, 1_500);
  }

  @Test
  void secondAtAQuarterOfTheSpeedDrainsWithoutRefusals() {
    hotNode.setMessageCost(MESSAGE_COST.multipliedBy(4));
    Phase warmUp = load.runPhase(NORMAL_RATE, 1_000);
    hotNode.setMessageCost(MESSAGE_COST);
    assertBacklogDrains(warmUp, 3_000);
  }

  @Test
  void burstOfOneSecondDrainsWithoutRefusals() {
    Phase burst = load.runPhase(2 * CAPACITY, 1_000);
    Phase drain = load.runPhase(CAPACITY / 2, 2_000);
    load.awaitOutcomes();

    assertThat(List.of(burst, drain)).flatMap(phase -> phase.failureReasons).isEmpty();
  }

  private void assertBacklogDrains(Phase spike, int drainMs) {
    Phase drain = load.runPhase(NORMAL_RATE, drainMs);
    Phase drained = load.runPhase(NORMAL_RATE, 500);
    load.awaitOutcomes();

    assertThat(List.of(spike, drain, drained)).flatMap(phase -> phase.failureReasons).isEmpty();
    assertThat(spike.maxLatencyMs).isGreaterThan(NORMAL_LATENCY_MS);
    assertThat(drained.maxLatencyMs).isLessThan(NORMAL_LATENCY_MS);
  }

  /** Returns the counts of unplanned elections, of leader timeouts and of lost majorities. */
  private List<Long> countLeaderFailures() {
    return List.of(
        getCount("replication.elections_started") - getCount("placement.leaders_shed"),
        getCount("replication.leader_timeouts"),
        getCount("replication.majorities_lost"));
  }

  private long getCount(String name) {
    return cluster.getCounters().getOrDefault(name, 0L);
  }
}
