package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The units of one replica of a shard. Any thread may read it; only {@link ReplicatedStore} writes.
 * On a leader it includes writes that are not yet committed.
 */
public final class UnitStore {
  private final Map<ContextKey, UnitTable> contexts = new ConcurrentHashMap<>();

  /**
   * How many standing holders each context records, so that most writes need not search for any.
   */
  private final Map<ContextKey, Integer> holderCounts = new HashMap<>();

  private long byteCount;

  public byte @Nullable [] getValue(ContextKey context, byte[] key) {
    UnitTable units = contexts.get(context);
    return units == null ? null : units.getValue(key);
  }

  /**
   * Returns the first {@code limit} units in {@code [from, to)}, or the last in descending order.
   */
  public List<Unit> scanUnits(
      ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    UnitTable units = contexts.get(context);
    return units == null ? List.of() : units.scanUnits(from, to, isDescending, limit);
  }

  public List<Unit> getAllUnits(ContextKey context) {
    return scanUnits(context, UnitKeys.MIN, UnitKeys.MAX, false, Integer.MAX_VALUE);
  }

  /** Returns a live, weakly consistent view of the stored contexts. Some may have no units. */
  public Set<ContextKey> getContexts() {
    return Collections.unmodifiableSet(contexts.keySet());
  }

  /** Returns the size of all keys and values. Event loop only. */
  public long getByteCount() {
    return byteCount;
  }

  public int getUnitCount(ContextKey context) {
    UnitTable units = contexts.get(context);
    return units == null ? 0 : units.getUnitCount();
  }

  public long getByteCount(ContextKey context) {
    UnitTable units = contexts.get(context);
    return units == null ? 0 : units.getByteCount();
  }

  /**
   * Returns whether another shard has standing access to a unit of {@code context}. Event loop
   * only.
   */
  public boolean hasStandingHolders(ContextKey context) {
    return holderCounts.containsKey(context);
  }

  public byte @Nullable [] putValue(ContextKey context, byte[] key, byte @Nullable [] value) {
    UnitTable units = contexts.get(context);
    if (units == null) {
      units = hasShortLivedUnits(context) ? new HashedUnits() : new UnitMap();
      contexts.put(context, units);
    }
    byte[] previous = units.putValue(key, value);
    byteCount += Page.getEntrySize(key, value) - Page.getEntrySize(key, previous);
    if ((previous == null) != (value == null)
        && !context.isSystem()
        && UnitKeys.hasPrefix(key, UnitKeys.HOLDERS)) {
      holderCounts.merge(
          context,
          value == null ? -1 : 1,
          (count, change) -> count + change == 0 ? null : count + change);
    }
    return previous;
  }

  void removeIfEmpty(ContextKey context) {
    if (getByteCount(context) == 0) {
      contexts.remove(context);
    }
  }

  void clear() {
    contexts.clear();
    holderCounts.clear();
    byteCount = 0;
  }

  private static boolean hasShortLivedUnits(ContextKey context) {
    return context.equals(SystemContexts.PREPARES) || context.equals(SystemContexts.DECISIONS);
  }
}
