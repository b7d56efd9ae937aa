package dev.tenure.core.store;

import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys about which a row of a {@link CopyStore} is informed, as disjoint half-open ranges that
 * do not touch. A range is a unit of that row, after all others: its key is {@link UnitKeys#MAX}
 * and the range's end, and its value is the range's start.
 */
final class KnownRanges {
  private KnownRanges() {}

  /** Returns the end of the range that contains {@code key}, or null if none does. */
  static byte @Nullable [] findEnd(RowTable rows, long row, byte[] key, EntryView range) {
    return containsKey(rows, row, key, range) ? copyEnd(range) : null;
  }

  /** Returns whether a range contains {@code key}, and makes {@code range} view it if so. */
  static boolean containsKey(RowTable rows, long row, byte[] key, EntryView range) {
    return findRange(rows, row, key, true, range) && compareStart(range, key) <= 0;
  }

  /** Returns the start of the range that contains the keys just below {@code end}, or null. */
  static byte @Nullable [] findStart(RowTable rows, long row, byte[] end, EntryView range) {
    return findRange(rows, row, end, false, range) && compareStart(range, end) < 0
        ? range.copyValue()
        : null;
  }

  /** Returns the key of the unit of a range that ends at {@code end}. */
  static byte[] createKey(byte[] end) {
    return UnitKeys.concatenate(UnitKeys.MAX, end);
  }

  private static boolean findRange(
      RowTable rows, long row, byte[] minEnd, boolean isExclusive, EntryView range) {
    byte[] key = createKey(minEnd);
    return rows.findCeiling(row, key, 0, key.length, isExclusive, range);
  }

  private static int compareStart(EntryView range, byte[] key) {
    return UnitKeys.compare(range.data, range.valueOffset, range.valueLength, key);
  }

  private static byte[] copyEnd(EntryView range) {
    byte[] key = range.copyKey();
    return Arrays.copyOfRange(key, UnitKeys.MAX.length, key.length);
  }
}
