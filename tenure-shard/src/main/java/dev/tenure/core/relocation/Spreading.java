package dev.tenure.core.relocation;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.execution.Displacement;
import dev.tenure.core.execution.Relocation;
import dev.tenure.core.share.CounterSplitter;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves the busy subtrees of a saturated shard to their hash shards. What most prepares have in
 * common stays, since moving it would only move the load. The shard still takes part in those
 * events, but with few contexts, which stay in the processor's cache.
 */
final class Spreading {
  private static final long PERIOD_NS = 2_000_000_000;

  /** A loop that is saturated for less time may only be compiling its code. */
  private static final int MIN_SATURATED_PERIODS = 2;

  private static final int SAMPLE_PREPARES = 8_192;

  /** The clock is read once for this many prepares. */
  private static final int PREPARES_PER_CHECK = 1_024;

  /** A loop that is busy at a lower rate has other work. */
  private static final int MIN_PREPARES_PER_SECOND = 10_000;

  /** Spreading adds a participant to most events, so it pays only at saturation. */
  private static final double MIN_CPU_SHARE = 0.95;

  /**
   * With fewer prepares for each of its own events, the other shards are as busy as this one, or it
   * coordinates contended events, which spreading would slow.
   */
  private static final int MIN_PREPARES_PER_OWN_EVENT = 4;

  /** A context in more of the sample than this is common. */
  private static final int MAX_BUSY_COUNT = SAMPLE_PREPARES / 4;

  /** The move of a context in less of the sample costs more than it saves. */
  private static final int MIN_BUSY_COUNT = SAMPLE_PREPARES / 1_024;

  /** A subtree returns once its rate of use has fallen by this factor. */
  private static final int RETURN_RATE_DIVISOR = 8;

  private static final int MAX_ROOT_BYTES = 256 << 10;

  private final LeaderTerm leader;
  private final Scheduler scheduler;
  private final MoveQueue moves;
  private final CounterSplitter splitter;
  private final ResidentTree tree;
  private @Nullable Map<ContextKey, Integer> sample;
  private long prepareCount;
  private int saturatedPeriodCount;
  private long ownEventCount;
  private long periodStartNs;
  private long periodStartCpuNs;

  Spreading(LeaderTerm leader, MoveQueue moves, CounterSplitter splitter) {
    this.splitter = splitter;
    this.leader = leader;
    this.scheduler = leader.getEnvironment().scheduler();
    this.moves = moves;
    this.tree = new ResidentTree(leader.getStore());
    startPeriod();
  }

  void recordOwnEvent() {
    ownEventCount++;
  }

  void recordPrepare(List<ContextClaims> contexts) {
    prepareCount++;
    if (sample != null) {
      for (ContextClaims claims : contexts) {
        sample.merge(claims.context(), 1, Integer::sum);
      }
      splitter.samplePrepare(contexts);
      if (prepareCount == SAMPLE_PREPARES) {
        splitter.splitCounters();
        spreadSubtrees(sample);
        sample = null;
        startPeriod();
      }
    } else if (prepareCount % PREPARES_PER_CHECK == 0 && getElapsedNs() >= PERIOD_NS) {
      saturatedPeriodCount = isSaturated() && moves.isIdle() ? saturatedPeriodCount + 1 : 0;
      if (saturatedPeriodCount == MIN_SATURATED_PERIODS) {
        saturatedPeriodCount = 0;
        sample = new LinkedHashMap<>();
      }
      startPeriod();
    }
  }

  private void startPeriod() {
    prepareCount = 0;
    ownEventCount = 0;
    periodStartNs = scheduler.getNowNs();
    periodStartCpuNs = scheduler.getCpuTimeNs();
  }

  private double getElapsedNs() {
    return (double) Math.max(1, scheduler.getNowNs() - periodStartNs);
  }

  private boolean isSaturated() {
    double durationNs = getElapsedNs();
    return (double) prepareCount * 1e9 / durationNs >= MIN_PREPARES_PER_SECOND
        && (double) (scheduler.getCpuTimeNs() - periodStartCpuNs) >= MIN_CPU_SHARE * durationNs
        && prepareCount >= MIN_PREPARES_PER_OWN_EVENT * ownEventCount;
  }

  private void spreadSubtrees(Map<ContextKey, Integer> counts) {
    double durationNs = getElapsedNs();
    counts.keySet().stream()
        .filter(context -> isRootOfBusySubtree(context, counts))
        .sorted((left, right) -> getCount(right, counts) - getCount(left, counts))
        .forEach(root -> spreadSubtree(root, getCount(root, counts) * 1e9 / durationNs));
  }

  private void spreadSubtree(ContextKey root, double usesPerSecond) {
    // Rounding lets subtrees of similar rates share a move.
    int minUsesPerSecond =
        Integer.highestOneBit(Math.max(1, (int) (usesPerSecond / RETURN_RATE_DIVISOR)));
    Displacement.Cause cause =
        new Displacement.Cause(Displacement.Cause.NOT_GATHERED, minUsesPerSecond);
    moves.addMoves(
        MoveQueue.Kind.SPREAD, new Relocation(getDefaultShard(root), cause), List.of(root));
  }

  private boolean isRootOfBusySubtree(ContextKey context, Map<ContextKey, Integer> counts) {
    ContextKey parent = isBusy(context, counts) ? tree.findParent(context) : null;
    return parent != null
        && !isBusy(parent, counts)
        && getDefaultShard(context) != leader.getShard()
        && tree.findDisplacement(context) == null
        && leader.getStore().getByteCount(context) <= MAX_ROOT_BYTES;
  }

  private static boolean isBusy(ContextKey context, Map<ContextKey, Integer> counts) {
    int count = getCount(context, counts);
    return count >= MIN_BUSY_COUNT && count <= MAX_BUSY_COUNT;
  }

  private static int getCount(ContextKey context, Map<ContextKey, Integer> counts) {
    return counts.getOrDefault(context, 0);
  }

  private int getDefaultShard(ContextKey context) {
    return leader.getLinks().getShardLayout().getDefaultShard(context);
  }
}
