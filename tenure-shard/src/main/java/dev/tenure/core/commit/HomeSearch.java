package dev.tenure.core.commit;

import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.commit.ShardMessage.Fetch;
import dev.tenure.core.commit.ShardMessage.Fetched;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Finds the homes of contexts whose directory entry or former home is on a shard without a leader,
 * by asking all shards in batches. The header at the home validates the result, like any cached
 * route.
 */
final class HomeSearch {
  /** The id of every message of a search, which keeps no state for its answers. */
  static final long FETCH_ID = 0;

  private static final int MAX_BATCH_CONTEXTS = 256;
  private static final long INTERVAL_NS = 100_000_000;

  private final LeaderTerm leader;
  private final UnitCache cache;
  private final Set<ContextKey> batch = new LinkedHashSet<>();
  private long nextSendNs;

  HomeSearch(LeaderTerm leader, UnitCache cache) {
    this.leader = leader;
    this.cache = cache;
    this.nextSendNs = leader.getNowNs();
  }

  /** Adds {@code context} to the batch of this tick, unless that is full. */
  void addContext(ContextKey context) {
    if (!context.isSystem() && batch.size() < MAX_BATCH_CONTEXTS) {
      batch.add(context);
    }
  }

  /** Sends the batch if the interval has passed, and starts the next. */
  void sendReadsIfDue(long nowNs) {
    if (!batch.isEmpty() && nowNs - nextSendNs >= 0) {
      nextSendNs = nowNs + INTERVAL_NS;
      Fetch fetch = new Fetch(FETCH_ID, batch.stream().map(RangeRead::ofSummary).toList(), false);
      for (int shard = 0; shard < leader.getLinks().getShardCount(); shard++) {
        if (!leader.getLinks().isLeaderMissing(shard)) {
          leader.sendMessage(shard, fetch, Urgency.IMMEDIATE);
        }
      }
    }
    batch.clear();
  }

  /** Caches the contexts of {@code answer} that live on {@code shard}, and returns them. */
  Set<ContextKey> cacheResidents(int shard, Fetched answer) {
    Set<ContextKey> residents = new HashSet<>();
    cache.evictExcess();
    for (Slice slice : answer.slices()) {
      if (slice.findHeader() instanceof Header.Resident) {
        cache.putSlice(shard, slice);
        residents.add(slice.context());
      }
    }
    return residents;
  }
}
