package dev.tenure.core.cache;

import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One node's copies of units of remote shards, on which its coordinators plan.
 *
 * <p>Nothing keeps a copy fresh: a prepare finds out that it is stale, and corrects it. The event
 * loop changes the cache, and workers may read it. Eviction is by second chance, a context at a
 * time.
 */
public final class UnitCache {
  private final List<Map<ContextKey, CachedContext>> shards = new ArrayList<>();
  private final LinkedHashSet<CachedContext> evictionOrder = new LinkedHashSet<>();
  private final long capacityBytes;
  private long byteCount;

  /**
   * Exempts what was fetched or corrected for one event from eviction until the event ends. A full
   * cache could otherwise evict each fetch to make room for the next, and no run would complete.
   */
  public final class Pins {
    private final List<CachedContext> pinned = new ArrayList<>();

    private Pins() {}

    public void pinContext(int shard, ContextKey context) {
      CachedContext cached = findContext(shard, context);
      if (cached != null) {
        cached.pinCount++;
        pinned.add(cached);
        evictionOrder.remove(cached);
      }
    }

    public void releaseAll() {
      while (!pinned.isEmpty()) {
        CachedContext cached = pinned.removeLast();
        if (--cached.pinCount == 0 && cached.equals(findContext(cached.shard, cached.context))) {
          evictionOrder.add(cached);
        }
      }
    }
  }

  public UnitCache(int shardCount, long capacityBytes) {
    this.capacityBytes = capacityBytes;
    for (int shard = 0; shard < shardCount; shard++) {
      shards.add(new ConcurrentHashMap<>());
    }
  }

  public Pins createPins() {
    return new Pins();
  }

  /** Returns the cached value of a unit, or null if it is absent or unknown. */
  public byte @Nullable [] findValue(int shard, ContextKey context, byte[] key) {
    CachedContext cached = findContext(shard, context);
    return cached == null ? null : cached.getValue(key, null);
  }

  public void putSlice(int shard, Slice slice) {
    CachedContext cached = findContext(shard, slice.context());
    Header header = slice.findHeader();
    if (cached != null && header != null) {
      byte[] fetchedHeader = slice.units().getFirst().value();
      if (!Arrays.equals(fetchedHeader, cached.getValue(UnitKeys.HEADER, fetchedHeader))) {
        removeContext(cached);
        cached = null;
      }
    }
    if (cached == null) {
      cached = new CachedContext(shard, slice.context());
      shards.get(shard).put(slice.context(), cached);
      evictionOrder.add(cached);
      if (header instanceof Header.Resident) {
        putDirectoryEntry(slice.context(), shard);
      }
    }
    cached.isReferenced = true;
    cached.putSlice(slice);
    updateSize(cached);
  }

  public void putValue(int shard, ContextKey context, byte[] key, byte @Nullable [] value) {
    putSlice(
        shard,
        new Slice(
            context,
            key,
            UnitKeys.getSuccessor(key),
            value == null ? List.of() : List.of(new Unit(key, value))));
  }

  /** Applies the effects of a committed event to those of its units that are cached. */
  public void applyEffects(ContextClaims claims) {
    CachedContext cached =
        claims.hasEffect() ? findContext(claims.shard(), claims.context()) : null;
    if (cached == null) {
      return;
    }
    if (!claims.context().isSystem() && claims.claims().getFirst().hasEffect()) {
      removeContext(cached);
      return;
    }
    for (Claim claim : claims.claims()) {
      if (claim.hasEffect()) {
        cached.applyEffect(claim);
      }
    }
    updateSize(cached);
  }

  public void forgetRange(int shard, ContextKey context, byte[] from, byte[] to) {
    CachedContext cached = findContext(shard, context);
    if (cached != null) {
      cached.forgetRange(from, to);
      updateSize(cached);
    }
  }

  /** Forgets {@code context} at {@code shard}, and its directory entry. */
  public void forgetContext(int shard, ContextKey context) {
    removeContext(findContext(shard, context));
    removeContext(findContext(context.getHashShard(shards.size()), context));
  }

  /**
   * Evicts contexts until the cache fits. Called before a fetch is stored, so that its run finds
   * it.
   */
  public void evictExcess() {
    while (byteCount > capacityBytes && !evictionOrder.isEmpty()) {
      CachedContext oldest = evictionOrder.getFirst();
      if (oldest.isReferenced) {
        oldest.isReferenced = false;
        evictionOrder.addLast(oldest);
      } else {
        removeContext(oldest);
      }
    }
  }

  @Nullable CachedContext findContext(int shard, ContextKey context) {
    return shards.get(shard).get(context);
  }

  private void putDirectoryEntry(ContextKey context, int homeShard) {
    int hashShard = context.getHashShard(shards.size());
    if (hashShard != homeShard && findContext(hashShard, context) == null) {
      Unit forward = new Unit(UnitKeys.HEADER, new Header.Forward(homeShard).encode());
      putSlice(hashShard, new Slice(context, UnitKeys.MIN, UnitKeys.ENTRIES, List.of(forward)));
    }
  }

  private void updateSize(CachedContext cached) {
    long size = cached.estimateBytes();
    byteCount += size - cached.accountedBytes;
    cached.accountedBytes = size;
  }

  private void removeContext(@Nullable CachedContext cached) {
    if (cached != null) {
      shards.get(cached.shard).remove(cached.context);
      evictionOrder.remove(cached);
      byteCount -= cached.accountedBytes;
    }
  }
}
