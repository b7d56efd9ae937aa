package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.StandingKeys;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The units of one replica of a shard. Any thread may read it; only {@link ReplicatedStore} writes.
 * On a leader it includes writes that are not yet committed.
 */
public final class UnitStore {
  private final ContextMap<UnitTable> contexts = new ContextMap<>();

  /**
   * How many standing holders each context records, so that most writes need not search for any.
   */
  private final Map<ContextKey, Integer> holderCounts = new HashMap<>();

  private long holderBytes;
  private long byteCount;

  public byte @Nullable [] getValue(ContextKey context, byte[] key) {
    UnitTable units = contexts.findEntry(context);
    return units == null ? null : units.getValue(key);
  }

  /**
   * Returns the first {@code limit} units in {@code [from, to)}, or the last in descending order.
   */
  public List<Unit> scanUnits(
      ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    UnitTable units = contexts.findEntry(context);
    return units == null ? List.of() : units.scanUnits(from, to, isDescending, limit);
  }

  /**
   * Starts to load {@code context} into the processor's cache. The cache misses of consecutive
   * calls overlap. Event loop only.
   */
  public void prefetchContext(ContextKey context) {
    if (contexts.findEntry(context) instanceof UnitMap units) {
      units.prefetchPages();
    }
  }

  public List<Unit> getAllUnits(ContextKey context) {
    return scanUnits(context, UnitKeys.MIN, UnitKeys.MAX, false, Integer.MAX_VALUE);
  }

  /** Returns a live, weakly consistent view of the stored contexts. Some may have no units. */
  public Set<ContextKey> getContexts() {
    return contexts.getContexts();
  }

  /** Returns the size of all keys and values. Event loop only. */
  public long getByteCount() {
    return byteCount;
  }

  public int getUnitCount(ContextKey context) {
    UnitTable units = contexts.findEntry(context);
    return units == null ? 0 : units.getUnitCount();
  }

  public long getByteCount(ContextKey context) {
    UnitTable units = contexts.findEntry(context);
    return units == null ? 0 : units.getByteCount();
  }

  /**
   * Returns whether another shard has standing access to a unit of {@code context}. Event loop
   * only.
   */
  public boolean hasStandingHolders(ContextKey context) {
    return holderCounts.containsKey(context);
  }

  /** Returns the size of the holder units of all contexts. Event loop only. */
  public long getHolderBytes() {
    return holderBytes;
  }

  public byte @Nullable [] putValue(ContextKey context, byte[] key, byte @Nullable [] value) {
    UnitTable units = contexts.findEntry(context);
    if (units == null) {
      units = hasShortLivedUnits(context) ? new HashedUnits(context) : new UnitMap(context);
      contexts.addEntry(units);
    }
    byte[] previous = units.putValue(key, value);
    int addedBytes = Page.getEntrySize(key, value) - Page.getEntrySize(key, previous);
    byteCount += addedBytes;
    if ((previous == null) != (value == null) && StandingKeys.isHolderKey(context, key)) {
      holderBytes += addedBytes;
      holderCounts.merge(
          context,
          value == null ? -1 : 1,
          (count, change) -> count + change == 0 ? null : count + change);
    }
    return previous;
  }

  void removeIfEmpty(ContextKey context) {
    UnitTable units = contexts.findEntry(context);
    if (units != null && units.getByteCount() == 0) {
      contexts.removeEntry(units);
    }
  }

  void clear() {
    contexts.clear();
    holderCounts.clear();
    holderBytes = 0;
    byteCount = 0;
  }

  private static boolean hasShortLivedUnits(ContextKey context) {
    return context.equals(SystemContexts.PREPARES) || context.equals(SystemContexts.DECISIONS);
  }
}
