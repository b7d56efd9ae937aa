package dev.tenure.core.transaction;

import dev.tenure.core.run.StateView;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One read of a key range: merges stored units with the run's writes, and yields the range's
 * claims.
 */
final class RangeScan {
  private static final int MAX_PAGE_UNITS = 1 << 16;
  private static final int MAX_CLAIM_COST = 4096;

  private final ContextUnits context;
  private final BufferedUnits buffer;
  private final byte[] from;
  private final byte[] to;
  private final boolean isDescending;

  /** The stored units fetched so far, in scan order. */
  private List<Unit> storedUnits = List.of();

  private int consumedCount;
  private boolean isExhausted;

  RangeScan(
      ContextUnits context, BufferedUnits buffer, byte[] from, byte[] to, boolean isDescending) {
    this.context = context;
    this.buffer = buffer;
    this.from = from;
    this.to = to;
    this.isDescending = isDescending;
  }

  /**
   * Returns at most {@code limit} units. {@code root} is the tree of the context's records.
   *
   * @param isPage whether to return no more units once they reach {@link StateView#MAX_PAGE_BYTES}
   */
  List<Unit> mergeUnits(int root, int limit, boolean isPage) {
    UnitRecords records = buffer.records;
    int changed = findChanged(records.findBound(root, isDescending ? to : from, isDescending));
    if (changed == UnitRecords.NONE && limit <= MAX_PAGE_UNITS) {
      fetchPage(limit);
      if (isPage || isExhausted || storedUnits.size() == limit) {
        consumedCount = storedUnits.size();
        return storedUnits;
      }
    }
    List<Unit> result = new ArrayList<>();
    long byteCount = 0;
    while (result.size() < limit && (!isPage || byteCount < StateView.MAX_PAGE_BYTES)) {
      Unit stored = peekStoredUnit(limit);
      if (stored == null && changed == UnitRecords.NONE) {
        break;
      }
      int order = stored == null ? -1 : compareInScanOrder(changed, stored.key());
      if (order >= 0) {
        consumedCount++;
      }
      if (order > 0) {
        result.add(stored);
        byteCount += Objects.requireNonNull(stored).countBytes();
      } else {
        byte[] value = buffer.readChangedValue(changed);
        if (value != null) {
          result.add(new Unit(records.copyKey(changed), value));
          byteCount += result.getLast().countBytes();
        }
        changed = findChanged(records.findNext(changed, isDescending));
      }
    }
    return result;
  }

  /**
   * Adds adjacent claims on the range through {@code lastKey}, or on the whole range if that is
   * null. Each is small enough to be validated in one task.
   *
   * @param isDeferred whether the run is short, so that it may keep the units until its footprint
   *     is built, which a local read and a run that misses never do
   */
  void addClaims(byte @Nullable [] lastKey, boolean isDeferred) {
    List<Unit> consumed =
        consumedCount == storedUnits.size() ? storedUnits : storedUnits.subList(0, consumedCount);
    List<Unit> ascending = isDescending ? consumed.reversed() : consumed;
    byte[] start = isDescending && lastKey != null ? lastKey : from;
    int startIndex = 0;
    int cost = 0;
    for (int index = 0; index < consumedCount; index++) {
      Unit unit = ascending.get(index);
      if (cost >= MAX_CLAIM_COST) {
        addClaim(start, unit.key(), ascending.subList(startIndex, index), isDeferred);
        start = unit.key();
        startIndex = index;
        cost = 0;
      }
      cost += Guard.Range.computeCost(unit);
    }
    byte[] end = isDescending || lastKey == null ? to : UnitKeys.getSuccessor(lastKey);
    List<Unit> last = startIndex == 0 ? ascending : ascending.subList(startIndex, consumedCount);
    addClaim(start, end, last, isDeferred);
  }

  private void addClaim(byte[] start, byte[] end, List<Unit> units, boolean isDeferred) {
    int range = context.openRecord(start, 0, start.length, /* isRange= */ true);
    if (isDeferred) {
      buffer.deferRangeGuard(range, end, units);
    } else {
      buffer.encodeRangeGuard(range, end, units);
    }
  }

  private @Nullable Unit peekStoredUnit(int limit) {
    if (consumedCount == storedUnits.size() && !isExhausted) {
      // Pages double, so that skipping the units that this run deleted takes few fetches.
      fetchPage(Math.min(MAX_PAGE_UNITS, Math.max(limit, consumedCount)));
    }
    return consumedCount < storedUnits.size() ? storedUnits.get(consumedCount) : null;
  }

  private void fetchPage(int pageSize) {
    byte[] pageFrom =
        storedUnits.isEmpty() || isDescending
            ? from
            : UnitKeys.getSuccessor(storedUnits.getLast().key());
    byte[] pageTo = storedUnits.isEmpty() || !isDescending ? to : storedUnits.getLast().key();
    List<Unit> page =
        UnitKeys.compare(pageFrom, pageTo) < 0
            ? context.peekStoredPage(pageFrom, pageTo, isDescending, pageSize)
            : List.of();
    if (storedUnits.isEmpty()) {
      storedUnits = page;
    } else {
      storedUnits = storedUnits instanceof ArrayList ? storedUnits : new ArrayList<>(storedUnits);
      storedUnits.addAll(page);
    }
    isExhausted = StateView.isLastPage(page, pageSize);
  }

  /** Compares {@code changed}, which follows every key if there is none, with {@code key}. */
  private int compareInScanOrder(int changed, byte[] key) {
    if (changed == UnitRecords.NONE) {
      return 1;
    }
    int order = buffer.records.compareKey(changed, key);
    return isDescending ? -order : order;
  }

  /** Returns the first changed unit of the range from the record {@code first} on, if any. */
  private int findChanged(int first) {
    UnitRecords records = buffer.records;
    for (int unit = first; unit != UnitRecords.NONE; unit = records.findNext(unit, isDescending)) {
      if (isDescending ? records.compareKey(unit, from) < 0 : records.compareKey(unit, to) >= 0) {
        break;
      } else if (buffer.isChanged(unit)) {
        return unit;
      }
    }
    return UnitRecords.NONE;
  }
}
