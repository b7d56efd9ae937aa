package dev.tenure.core.cache;

import dev.tenure.core.store.ContextMap;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One node's copies of units of remote shards, on which its coordinators plan.
 *
 * <p>Nothing keeps a copy fresh: a prepare finds out that it is stale, and corrects it. The event
 * loop changes the cache, and workers may read it. Eviction is by second chance, a context at a
 * time.
 */
public final class UnitCache {
  /** By shard, the copies that are not in {@link #homes}. */
  private final List<ContextMap<CachedContext>> shards = new ArrayList<>();

  /**
   * The last copy of each context that had a resident header. It makes the directory unnecessary.
   */
  private final ContextMap<CachedContext> homes = new ContextMap<>();

  /** Every unpinned copy, and some that have been pinned or removed since they were added. */
  private final Queue<CachedContext> evictionQueue = new ArrayDeque<>();

  private final long capacityBytes;
  private long byteCount;

  /** At least the size of the removed copies that the eviction queue retains. */
  private long removedBytes;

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
      }
    }

    public void releaseAll() {
      while (!pinned.isEmpty()) {
        CachedContext cached = pinned.removeLast();
        cached.pinCount--;
        queueForEviction(cached);
      }
    }
  }

  public UnitCache(int shardCount, long capacityBytes) {
    this.capacityBytes = capacityBytes;
    for (int shard = 0; shard < shardCount; shard++) {
      shards.add(new ContextMap<>());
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
      if (!Arrays.equals(fetchedHeader, cached.getValue(UnitKeys.HEADER, null))) {
        removeContext(cached);
        cached = null;
      }
    }
    if (cached == null) {
      cached = new CachedContext(shard, slice.context());
    }
    cached.isReferenced = true;
    cached.putSlice(slice);
    indexContext(cached);
    updateSize(cached);
    queueForEviction(cached);
  }

  /** Returns whether summaries that no run has asked for can be stored without evicting any. */
  public boolean hasRoomForReadAhead() {
    return byteCount < capacityBytes / 2;
  }

  /** Stores a summary that no run has asked for, unless its context is cached. */
  public void putIfAbsent(int shard, Slice summary) {
    if (findContext(shard, summary.context()) == null) {
      putSlice(shard, summary);
    }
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

  /** Replaces all that is known of {@code context} by its {@code header} at {@code shard}. */
  public void correctHeader(int shard, ContextKey context, byte @Nullable [] header, Pins pins) {
    forgetContext(shard, context);
    putValue(shard, context, UnitKeys.HEADER, header);
    pins.pinContext(shard, context);
    int hashShard = context.getHashShard(shards.size());
    if (header != null && shard != hashShard) {
      // Without a directory entry, a run that creates this id would assume again that it is free.
      putValue(hashShard, context, UnitKeys.HEADER, new Header.Forward(shard).encode());
      pins.pinContext(hashShard, context);
    }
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
      indexContext(cached);
      updateSize(cached);
    }
  }

  /** Forgets {@code context} at {@code shard}, at its presumed home and in the directory. */
  public void forgetContext(int shard, ContextKey context) {
    removeContext(findContext(shard, context));
    removeContext(findHome(context));
    removeContext(findContext(context.getHashShard(shards.size()), context));
  }

  /**
   * Evicts contexts until the cache fits. Called before a fetch is stored, so that its run finds
   * it.
   */
  public void evictExcess() {
    while (byteCount > capacityBytes && !evictionQueue.isEmpty()) {
      CachedContext oldest = evictionQueue.remove();
      oldest.isQueued = false;
      if (oldest.isReferenced) {
        oldest.isReferenced = false;
        queueForEviction(oldest);
      } else if (oldest.pinCount == 0) {
        removeContext(oldest);
      }
    }
  }

  @Nullable CachedContext findContext(int shard, ContextKey context) {
    CachedContext home = findHome(context);
    return home != null && home.shard == shard ? home : shards.get(shard).findEntry(context);
  }

  /** Returns the copy of {@code context} at the shard on which it was last seen to live. */
  @Nullable CachedContext findHome(ContextKey context) {
    return homes.findEntry(context);
  }

  /**
   * Enters {@code cached} in exactly one map: {@link #homes} if it is resident, else its shard's.
   */
  private void indexContext(CachedContext cached) {
    CachedContext home = findHome(cached.getContext());
    if (!cached.isResident()) {
      indexAwayFromHome(cached);
    } else if (!cached.equals(home)) {
      if (home != null) {
        indexAwayFromHome(home);
      }
      homes.addEntry(cached);
      shards.get(cached.shard).removeEntry(cached);
    }
  }

  private void indexAwayFromHome(CachedContext cached) {
    ContextMap<CachedContext> copies = shards.get(cached.shard);
    if (copies.findEntry(cached.getContext()) == null) {
      copies.addEntry(cached);
      homes.removeEntry(cached);
    }
  }

  private void queueForEviction(CachedContext cached) {
    if (!cached.isQueued && cached.pinCount == 0 && cached.accountedBytes > 0) {
      cached.isQueued = true;
      evictionQueue.add(cached);
    }
  }

  private void updateSize(CachedContext cached) {
    long size = cached.estimateBytes();
    byteCount += size - cached.accountedBytes;
    cached.accountedBytes = size;
  }

  private void removeContext(@Nullable CachedContext cached) {
    if (cached == null) {
      return;
    }
    shards.get(cached.shard).removeEntry(cached);
    homes.removeEntry(cached);
    byteCount -= cached.accountedBytes;
    removedBytes += cached.isQueued ? cached.accountedBytes : 0;
    cached.accountedBytes = 0;
    if (removedBytes > byteCount / 8) {
      evictionQueue.removeIf(queued -> queued.accountedBytes == 0);
      removedBytes = 0;
    }
  }
}
