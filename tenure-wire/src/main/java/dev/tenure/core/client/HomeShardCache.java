package dev.tenure.core.client;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.ShardLayout;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The most recently used home shards of contexts that do not live on their default shard. A missing
 * or stale entry costs a replication round, and never changes an outcome.
 */
final class HomeShardCache {
  private static final int MAX_ENTRY_COUNT = 1 << 17;

  private ShardLayout layout;
  private final SequencedMap<ContextKey, Integer> homeShards =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  HomeShardCache(int shardCount) {
    this.layout = ShardLayout.of(shardCount);
  }

  /** Forgets all homes once shards have opened, since most contexts then move. */
  void setLayout(ShardLayout newLayout) {
    if (newLayout.openShardCount() != layout.openShardCount()) {
      homeShards.clear();
    }
    layout = newLayout;
  }

  int getHomeShard(ContextKey context) {
    Integer homeShard = homeShards.get(context);
    return homeShard == null ? layout.getDefaultShard(context) : homeShard;
  }

  void putHomeShard(ContextKey context, int homeShard) {
    if (homeShard >= layout.shardCount()) {
      return; // This client has yet to receive the map that adds the shard.
    }
    homeShards.put(context, homeShard);
    if (homeShards.size() > MAX_ENTRY_COUNT) {
      homeShards.pollFirstEntry();
    }
  }
}
