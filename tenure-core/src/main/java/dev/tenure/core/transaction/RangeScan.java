package dev.tenure.core.transaction;

import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One read of a key range: merges stored units with the run's writes, and yields the range's claim.
 */
final class RangeScan {
  private static final int MAX_PAGE_UNITS = 1 << 16;

  private final ContextUnits context;
  private final byte[] from;
  private final byte[] to;
  private final boolean isDescending;

  /** The stored units fetched so far, in scan order. */
  private final List<Unit> storedUnits = new ArrayList<>();

  private int consumedCount;
  private boolean isExhausted;

  RangeScan(ContextUnits context, byte[] from, byte[] to, boolean isDescending) {
    this.context = context;
    this.from = from;
    this.to = to;
    this.isDescending = isDescending;
  }

  /**
   * Returns at most {@code limit} units. {@code buffered} iterates over the range in scan order.
   */
  List<Unit> mergeUnits(Iterator<BufferedUnit> buffered, int limit) {
    List<Unit> result = new ArrayList<>();
    BufferedUnit changed = findNextChanged(buffered);
    while (result.size() < limit) {
      Unit stored = peekStoredUnit(limit);
      if (stored != null && (changed == null || precedes(stored.key(), changed.key))) {
        result.add(stored);
        consumedCount++;
      } else if (changed != null) {
        if (stored != null && Arrays.equals(stored.key(), changed.key)) {
          consumedCount++;
        }
        byte[] value = changed.readChangedValue();
        if (value != null) {
          result.add(new Unit(changed.key, value));
        }
        changed = findNextChanged(buffered);
      } else {
        break;
      }
    }
    return result;
  }

  /**
   * Returns the claim on the range through {@code lastKey}, or on the whole range if that is null.
   */
  Claim createClaim(byte @Nullable [] lastKey) {
    List<Unit> consumed = storedUnits.subList(0, consumedCount);
    if (isDescending) {
      return new Claim(
          lastKey == null ? from : lastKey, Guard.ofRange(to, consumed.reversed()), Effect.NONE);
    }
    return new Claim(
        from,
        Guard.ofRange(lastKey == null ? to : UnitKeys.getSuccessor(lastKey), consumed),
        Effect.NONE);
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
            ? context.peekStoredUnits(pageFrom, pageTo, isDescending, pageSize)
            : List.of();
    storedUnits.addAll(page);
    isExhausted = page.size() < pageSize;
  }

  private boolean precedes(byte[] left, byte[] right) {
    int order = UnitKeys.compare(left, right);
    return isDescending ? order > 0 : order < 0;
  }

  private static @Nullable BufferedUnit findNextChanged(Iterator<BufferedUnit> buffered) {
    while (buffered.hasNext()) {
      BufferedUnit unit = buffered.next();
      if (unit.isChanged()) {
        return unit;
      }
    }
    return null;
  }
}
