package dev.tenure.core.cache;

import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.store.StoreLayout;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.ShardLayout;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Everything that one node can plan on: the shards that it leads, and its cache of the others. */
public final class NodeState {
  private final AtomicReferenceArray<@Nullable UnitStore> ledStores;
  private final UnitCache cache;
  private final boolean isPlacedByOwnership;
  private volatile ShardLayout shardLayout;
  private volatile int activeVersion = ClusterVersion.LATEST;
  private volatile int[] ledShards = {};
  private volatile boolean hasRecoveredShard;

  /** See {@link #wasClassLocal}. It only orders searches, so races are benign. */
  private long localClassBits;

  private long placementChangeCount;
  private long useCount;

  public NodeState(int shardCount, boolean isPlacedByOwnership, long cacheCapacityBytes) {
    this(shardCount, isPlacedByOwnership, cacheCapacityBytes, StoreLayout.DEFAULT);
  }

  public NodeState(
      int shardCount, boolean isPlacedByOwnership, long cacheCapacityBytes, StoreLayout layout) {
    this.shardLayout = ShardLayout.of(shardCount);
    this.ledStores = new AtomicReferenceArray<>(shardLayout.getCapacity());
    this.cache = new UnitCache(shardCount, cacheCapacityBytes, layout);
    this.isPlacedByOwnership = isPlacedByOwnership;
  }

  public ShardLayout getShardLayout() {
    return shardLayout;
  }

  /** Returns the newest {@link ClusterVersion} whose formats this node may send and store. */
  public int getActiveVersion() {
    return activeVersion;
  }

  public void setActiveVersion(int version) {
    activeVersion = version;
  }

  /** Records added shards. The constructor's {@code shardCount} stays that of the hash shards. */
  public void setShardLayout(ShardLayout layout) {
    shardLayout = layout;
  }

  /** Makes later runs look for a context that has moved at its new {@code home}. */
  public void recordMove(ContextHome home) {
    recordPlacementChange();
    if (getLedStore(home.shard()) == null) {
      cache.moveCopy(home.context(), home.shard());
    } else {
      cache.forgetContext(home.shard(), home.context());
    }
  }

  /** Notes that a context has moved or a counter has been split. Event loop only. */
  public void recordPlacementChange() {
    placementChangeCount++;
  }

  /**
   * Returns a number whose rise shows that an earlier plan may name other shards than a new one.
   */
  public long getPlacementChangeCount() {
    return placementChangeCount;
  }

  /** Counts an event or a prepare of any shard that this loop leads. Event loop only. */
  public void recordUse() {
    useCount++;
  }

  public long getUseCount() {
    return useCount;
  }

  public UnitCache getCache() {
    return cache;
  }

  /** Sets the store of a shard that this node leads, or null when it stops leading it. */
  public void setLedStore(int shard, @Nullable UnitStore store) {
    ledStores.set(shard, store);
    ledShards =
        IntStream.range(0, ledStores.length()).filter(led -> ledStores.get(led) != null).toArray();
  }

  /** Returns the shards that this node leads. The array must not be changed. */
  int[] getLedShards() {
    return ledShards;
  }

  @Nullable UnitStore getLedStore(int shard) {
    return ledStores.get(shard);
  }

  /**
   * Returns whether the last context that a run has located with the class of {@code context}, or
   * with one that shares its bit, was on that run's coordinator.
   */
  boolean wasClassLocal(ContextKey context) {
    return (localClassBits & 1L << context.getClassId()) != 0;
  }

  void recordLocality(ContextKey context, boolean isLocal) {
    if (wasClassLocal(context) != isLocal) {
      localClassBits ^= 1L << context.getClassId();
    }
  }

  /** Records that some shard of the cluster has had a forced recovery. */
  public void recordRecoveredShard() {
    hasRecoveredShard = true;
  }

  boolean hasRecoveredShard() {
    return hasRecoveredShard;
  }

  boolean isPlacedByOwnership() {
    return isPlacedByOwnership;
  }
}
