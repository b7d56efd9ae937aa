package dev.tenure.core.cache;

import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Everything that one node can plan on: the shards that it leads, and its cache of the others. */
public final class NodeState {
  private final AtomicReferenceArray<@Nullable UnitStore> ledStores;
  private final UnitCache cache;
  private final boolean isPlacedByOwnership;
  private final Set<Integer> ledShards = new CopyOnWriteArraySet<>();

  public NodeState(int shardCount, boolean isPlacedByOwnership, long cacheCapacityBytes) {
    this.ledStores = new AtomicReferenceArray<>(shardCount);
    this.cache = new UnitCache(shardCount, cacheCapacityBytes);
    this.isPlacedByOwnership = isPlacedByOwnership;
  }

  public int getShardCount() {
    return ledStores.length();
  }

  public UnitCache getCache() {
    return cache;
  }

  /** Sets the store of a shard that this node leads, or null when it stops leading it. */
  public void setLedStore(int shard, @Nullable UnitStore store) {
    ledStores.set(shard, store);
    if (store == null) {
      ledShards.remove(shard);
    } else {
      ledShards.add(shard);
    }
  }

  /** Returns the shard that this node leads and on which {@code context} lives, or -1. */
  int findLedHomeShard(ContextKey context) {
    for (int shard : ledShards) {
      UnitStore store = ledStores.get(shard);
      byte[] header = store == null ? null : store.getValue(context, UnitKeys.HEADER);
      if (Header.isResident(header)) {
        return shard;
      }
    }
    return -1;
  }

  @Nullable UnitStore getLedStore(int shard) {
    return ledStores.get(shard);
  }

  boolean isPlacedByOwnership() {
    return isPlacedByOwnership;
  }
}
