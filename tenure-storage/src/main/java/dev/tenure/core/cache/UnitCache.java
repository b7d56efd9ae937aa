package dev.tenure.core.cache;

import dev.tenure.core.store.CopyCursor;
import dev.tenure.core.store.CopyStore;
import dev.tenure.core.store.StoreLayout;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One node's copies of units of remote shards, on which its coordinators plan.
 *
 * <p>Nothing keeps a copy fresh: a prepare finds out that it is stale, and corrects it. The event
 * loop changes the cache, and workers may read it. Eviction is by second chance, a context at a
 * time.
 */
public final class UnitCache {
  private static final long MAX_WARM_CONTEXTS = 1 << 18;

  /** Every node copies the same contexts, so this bounds the work of a large cluster. */
  private static final long MAX_WARM_CONTEXTS_TIMES_SHARDS = 20 << 20;

  private static final long TYPICAL_SUMMARY_BYTES = 512;

  /** How many pinned copies eviction may pass over for each one that is stored or unpinned. */
  private static final int MAX_SKIPS_PER_COPY = 16;

  private static final int BYTES_PER_REFERENCE_MARK = 64;

  private final CopyStore copies;
  private final int hashShardCount;
  private final long capacityBytes;

  /** By {@link CopyStore#computeCopyId}, how many {@link Pins} exempt a copy from eviction. */
  private final Map<Integer, Integer> pinCounts = new HashMap<>();

  private long remainingSkipCount;

  /**
   * Exempts what was fetched or corrected for one event from eviction until the event ends. A full
   * cache could otherwise evict each fetch to make room for the next, and no run would complete.
   */
  public final class Pins {
    private List<Integer> copyIds = List.of();

    private Pins() {}

    public void pinContext(int shard, ContextKey context) {
      if (copyIds.isEmpty()) {
        copyIds = new ArrayList<>();
      }
      copyIds.add(CopyStore.computeCopyId(shard, context));
      pinCounts.merge(copyIds.getLast(), 1, Integer::sum);
    }

    public void releaseAll() {
      while (!copyIds.isEmpty()) {
        pinCounts.compute(copyIds.removeLast(), (_, count) -> count == 1 ? null : count - 1);
        allowSkips();
      }
    }
  }

  public UnitCache(int hashShardCount, long capacityBytes, StoreLayout layout) {
    this.copies = new CopyStore(layout);
    this.hashShardCount = hashShardCount;
    this.capacityBytes = capacityBytes;
  }

  public Pins createPins() {
    return new Pins();
  }

  /** Returns the size, which exceeds the capacity while events pin more than that. */
  public long getByteCount() {
    return copies.getByteCount();
  }

  /** Returns the cached value of a unit, or null if it is absent or unknown. */
  public byte @Nullable [] findValue(int shard, ContextKey context, byte[] key) {
    return openCursor(shard, context).getValue(key, null);
  }

  /** Returns the shard on which the cached copy of {@code context} lives, or -1. */
  public int findHomeShard(ContextKey context) {
    return openCursor(0, context).moveToHome(context);
  }

  public void putSlice(int shard, Slice slice) {
    if (!hasRoomForReadAhead()) {
      copies.trackReferences((int) (capacityBytes / BYTES_PER_REFERENCE_MARK));
    }
    copies.putRange(shard, slice.context(), slice.from(), slice.to(), slice.units());
    allowSkips();
  }

  /** Returns whether summaries that no run has asked for can be stored without evicting any. */
  public boolean hasRoomForReadAhead() {
    return getByteCount() < capacityBytes / 2;
  }

  /** Returns how many summaries that no run has asked for a node selects at most. */
  public long getMaxWarmContextCount() {
    return Math.min(
        Math.min(MAX_WARM_CONTEXTS, MAX_WARM_CONTEXTS_TIMES_SHARDS / hashShardCount),
        capacityBytes / TYPICAL_SUMMARY_BYTES);
  }

  /** Returns whether warming may add summaries. It leaves room for what the first runs fetch. */
  public boolean hasRoomForWarming() {
    return getByteCount() < capacityBytes - capacityBytes / 8;
  }

  /** Stores or refreshes {@code summaries} that no run has asked for, while there is room. */
  public void putSummaries(int shard, List<Slice> summaries) {
    for (int index = 0; index < summaries.size() && hasRoomForWarming(); index++) {
      putSlice(shard, summaries.get(index));
    }
  }

  /** Stores a summary that no run has asked for, unless its context is cached. */
  public void putIfAbsent(int shard, Slice summary) {
    if (openCursor(shard, summary.context()).getByteCount() == 0) {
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

  /**
   * Replaces all that is known of {@code context} by its {@code header} at {@code shard}. A copy on
   * another shard stays if the header agrees with it, as for a plan that preceded {@link
   * #moveCopy}.
   */
  public void correctHeader(int shard, ContextKey context, byte @Nullable [] header, Pins pins) {
    int hashShard = context.getHashShard(hashShardCount);
    int homeShard = findHomeShard(context);
    if (homeShard < 0
        || homeShard == shard
        || !Arrays.equals(
            header, shard == hashShard ? new Header.Forward(homeShard).encode() : null)) {
      forgetContext(shard, context);
    }
    putValue(shard, context, UnitKeys.HEADER, header);
    pins.pinContext(shard, context);
    if (header != null && shard != hashShard) {
      // Without a directory entry, a run that creates this id would assume again that it is free.
      putValue(hashShard, context, UnitKeys.HEADER, new Header.Forward(shard).encode());
      pins.pinContext(hashShard, context);
    }
  }

  /** Keeps the copy of {@code context}, which has moved to {@code shard}, as its copy there. */
  public void moveCopy(ContextKey context, int shard) {
    int hashShard = context.getHashShard(hashShardCount);
    copies.moveHomeCopy(context, shard);
    if (shard != hashShard && openCursor(hashShard, context).getByteCount() > 0) {
      putValue(hashShard, context, UnitKeys.HEADER, new Header.Forward(shard).encode());
    }
  }

  /** Applies the effects of a committed event to those of its units that are cached. */
  public void applyEffects(ContextClaims claims) {
    if (claims.affectsCache()) {
      copies.applyEffects(claims);
    }
  }

  public void forgetRange(int shard, ContextKey context, byte[] from, byte[] to) {
    copies.forgetRange(shard, context, from, to);
  }

  /** Forgets {@code context} at {@code shard}, at its presumed home and in the directory. */
  public void forgetContext(int shard, ContextKey context) {
    copies.removeCopy(shard, context);
    copies.removeHomeCopy(context);
    copies.removeCopy(context.getHashShard(hashShardCount), context);
  }

  /**
   * Evicts contexts until the cache fits. Called before a fetch is stored, so that its run finds
   * it.
   */
  public void evictExcess() {
    while (getByteCount() > capacityBytes && copies.getCopyCount() > 0 && remainingSkipCount >= 0) {
      if (!copies.evictCopy(pinCounts::containsKey)) {
        remainingSkipCount--;
      }
    }
  }

  CopyCursor openCursor(int shard, ContextKey context) {
    return copies.openCursor(shard, context);
  }

  /** Two passes over all copies find every unpinned one, since the first clears the marks. */
  private void allowSkips() {
    remainingSkipCount =
        Math.min(remainingSkipCount + MAX_SKIPS_PER_COPY, 2L * copies.getCopyCount());
  }
}
