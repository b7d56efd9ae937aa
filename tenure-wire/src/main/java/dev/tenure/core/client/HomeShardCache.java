package dev.tenure.core.client;

import dev.tenure.core.unit.ContextKey;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The most recently used home shards of contexts that do not live on their hash shard. A missing or
 * stale entry costs a replication round, and never changes an outcome.
 */
final class HomeShardCache {
  private static final int MAX_ENTRY_COUNT = 1 << 17;

  private final int shardCount;
  private final SequencedMap<ContextKey, Integer> homeShards =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  HomeShardCache(int shardCount) {
    this.shardCount = shardCount;
  }

  int getHomeShard(ContextKey context) {
    Integer homeShard = homeShards.get(context);
    return homeShard == null ? context.getHashShard(shardCount) : homeShard;
  }

  void putHomeShard(ContextKey context, int homeShard) {
    homeShards.put(context, homeShard);
    if (homeShards.size() > MAX_ENTRY_COUNT) {
      homeShards.pollFirstEntry();
    }
  }
}
