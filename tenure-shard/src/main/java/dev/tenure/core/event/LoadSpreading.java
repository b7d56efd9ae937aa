package dev.tenure.core.event;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves busy subtrees to their hash shards when this shard receives more prepares than one thread
 * should serve. What most prepares have in common stays, since moving it would only move the load.
 * The shard still takes part in those events, but with few contexts, which stay in the processor's
 * cache.
 *
 * <p>With it, a hot leader was 73% busy at 80,000 requests/s instead of 89% at 70,000. It is off by
 * default, because the moves cause several seconds of refusals at that load. Turn it on if a
 * shard's leader stays saturated. See journal/load-spreading.md.
 */
final class LoadSpreading {
  /** About half of what one event loop can serve, if each prepare is for other contexts. */
  private static final int MAX_PREPARES_PER_SECOND = 10_000;

  /** The rate is measured over, and a sample consists of, this many prepares. */
  private static final int PREPARES_PER_PERIOD = 4_096;

  /** A context in more of the sample than this is common, and one in fewer than 2 is idle. */
  private static final int MAX_BUSY_COUNT = PREPARES_PER_PERIOD / 4;

  private static final int MAX_CONCURRENT_MOVES = 4;
  private static final int MAX_DESCENDANTS_PER_MOVE = 64;
  private static final int MAX_ROOT_BYTES = 256 << 10;
  private static final long SAMPLE_INTERVAL_NS = 10_000_000_000L;

  private final EventCoordinator events;
  private final LeaderTerm leader;
  private final ResidentTree tree;
  private final Deque<ContextKey> pendingRoots = new ArrayDeque<>();
  private @Nullable Map<ContextKey, Integer> sample;
  private int prepareCount;
  private long periodStartNs;
  private long nextSampleNs;

  LoadSpreading(EventCoordinator events) {
    this.events = events;
    this.leader = events.leader;
    this.tree = new ResidentTree(leader.getStore());
    this.periodStartNs = leader.getNowNs();
    this.nextSampleNs = periodStartNs;
  }

  void recordPrepare(List<ContextClaims> contexts) {
    if (sample != null) {
      for (ContextClaims claims : contexts) {
        sample.merge(claims.context(), 1, Integer::sum);
      }
    }
    if (++prepareCount == PREPARES_PER_PERIOD) {
      endPeriod(leader.getNowNs());
    }
  }

  private void endPeriod(long nowNs) {
    double preparesPerSecond = prepareCount * 1e9 / (nowNs - periodStartNs);
    Map<ContextKey, Integer> counts = sample;
    sample = null;
    prepareCount = 0;
    periodStartNs = nowNs;
    if (preparesPerSecond <= MAX_PREPARES_PER_SECOND
        || nowNs - nextSampleNs < 0
        || !pendingRoots.isEmpty()) {
      return;
    }
    if (counts == null) {
      sample = new LinkedHashMap<>();
      return;
    }
    nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
    counts.keySet().stream()
        .filter(context -> isRootOfBusySubtree(context, counts))
        .sorted((left, right) -> getCount(right, counts) - getCount(left, counts))
        .forEach(pendingRoots::add);
    for (int count = 0; count < MAX_CONCURRENT_MOVES; count++) {
      leader.scheduleTask(0, this::moveNextSubtree);
    }
  }

  private boolean isRootOfBusySubtree(ContextKey context, Map<ContextKey, Integer> counts) {
    ContextKey parent = tree.findParent(context);
    return isBusy(context, counts)
        && parent != null
        && !isBusy(parent, counts)
        && getHashShard(context) != leader.getShard()
        && leader.getStore().getByteCount(context) <= MAX_ROOT_BYTES;
  }

  private static boolean isBusy(ContextKey context, Map<ContextKey, Integer> counts) {
    int count = getCount(context, counts);
    return count >= 2 && count <= MAX_BUSY_COUNT;
  }

  private static int getCount(ContextKey context, Map<ContextKey, Integer> counts) {
    return counts.getOrDefault(context, 0);
  }

  private void moveNextSubtree() {
    ContextKey root = pendingRoots.poll();
    if (root != null) {
      leader.incrementCounter("event.spread_subtrees");
      events.startUrgentMove(
          root,
          getHashShard(root),
          MAX_DESCENDANTS_PER_MOVE,
          _ -> leader.scheduleTask(0, this::moveNextSubtree));
    }
  }

  private int getHashShard(ContextKey context) {
    return context.getHashShard(events.nodeState.getShardCount());
  }
}
