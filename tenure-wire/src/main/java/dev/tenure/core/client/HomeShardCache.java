package dev.tenure.core.client;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.ShardLayout;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The most recently used home shards of contexts that do not live on their default shard. A missing
 * or stale entry costs a replication round, and never changes an outcome.
 */
final class HomeShardCache {
  private static final int MAX_ENTRY_COUNT = 1 << 17;

  /**
   * Requests shift to opened shards over this period. Their nodes have cold code and caches, and
   * their contexts have yet to arrive.
   */
  private static final long SHIFT_PERIOD_NS = TimeUnit.SECONDS.toNanos(20);

  private static final int SHIFT_STEP_COUNT = 1_024;

  private static final long DEPARTURE_PERIOD_NS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_DEPARTURES_PER_PERIOD = 32;

  private final Scheduler scheduler;
  private final Map<Integer, Integer> departureCounts = new HashMap<>();
  private long departurePeriodStartNs;
  private ShardLayout layout;

  /** The layout before shards last opened, until {@link #SHIFT_PERIOD_NS} after that. */
  private @Nullable ShardLayout previousLayout;

  private long openingNs;
  private final SequencedMap<ContextKey, Integer> homeShards =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  HomeShardCache(Scheduler scheduler, ShardLayout layout) {
    this.scheduler = scheduler;
    this.layout = layout;
    this.departurePeriodStartNs = scheduler.getNowNs();
  }

  void setLayout(ShardLayout newLayout) {
    if (newLayout.openShardCount() > layout.openShardCount()) {
      previousLayout = layout;
      openingNs = scheduler.getNowNs();
    }
    layout = newLayout;
  }

  int getHomeShard(ContextKey context) {
    Integer homeShard = homeShards.get(context);
    return homeShard == null ? chooseLayout(context).getDefaultShard(context) : homeShard;
  }

  private ShardLayout chooseLayout(ContextKey context) {
    if (previousLayout == null) {
      return layout;
    }
    long step = (scheduler.getNowNs() - openingNs) / (SHIFT_PERIOD_NS / SHIFT_STEP_COUNT);
    if (step >= SHIFT_STEP_COUNT) {
      previousLayout = null;
      return layout;
    }
    return Math.floorMod(context.hashCode(), SHIFT_STEP_COUNT) < step ? layout : previousLayout;
  }

  void putHomeShard(ContextKey context, int homeShard) {
    if (homeShard >= layout.shardCount()) {
      return; // This client has yet to receive the map that adds the shard.
    }
    Integer previousShard = homeShards.put(context, homeShard);
    if (previousShard != null && previousShard != homeShard) {
      recordDeparture(previousShard);
    }
    if (homeShards.size() > MAX_ENTRY_COUNT) {
      homeShards.pollFirstEntry();
    }
  }

  /**
   * Forgets the residents of a shard that many contexts are leaving. It is probably overloaded, and
   * would run one request for each of the others remotely. Their default shards share that work.
   */
  private void recordDeparture(int shard) {
    long nowNs = scheduler.getNowNs();
    if (nowNs - departurePeriodStartNs > DEPARTURE_PERIOD_NS) {
      departurePeriodStartNs = nowNs;
      departureCounts.clear();
    }
    if (departureCounts.merge(shard, 1, Integer::sum) == MAX_DEPARTURES_PER_PERIOD) {
      departureCounts.remove(shard);
      homeShards.values().removeIf(homeShard -> homeShard == shard);
    }
  }
}
