package dev.tenure.core.cache;

import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A set of keys, kept as disjoint half-open ranges that do not touch. A change returns the set to
 * use from then on, so that the commonest sets can be shared.
 */
final class KeyRanges {
  private static final NavigableMap<byte[], byte[]> NO_RANGES =
      Collections.unmodifiableNavigableMap(new TreeMap<>(UnitKeys.ORDER));

  static final KeyRanges NONE = new KeyRanges(UnitKeys.MIN);
  private static final KeyRanges SUMMARY = new KeyRanges(UnitKeys.ENTRIES);

  /** The end of the range that starts at the least key. Most cached contexts have no other. */
  private byte[] firstEnd;

  /** The other ranges, from start to end. */
  private NavigableMap<byte[], byte[]> ranges = NO_RANGES;

  private KeyRanges(byte[] firstEnd) {
    this.firstEnd = firstEnd;
  }

  int getRangeCount() {
    return ranges.size() + 1;
  }

  /** Returns the end of the range that contains {@code key}, or null if none does. */
  byte @Nullable [] findEnd(byte[] key) {
    if (UnitKeys.compare(key, firstEnd) < 0) {
      return firstEnd;
    }
    Map.Entry<byte[], byte[]> range = ranges.floorEntry(key);
    return range != null && UnitKeys.compare(key, range.getValue()) < 0 ? range.getValue() : null;
  }

  /** Returns the start of the range that contains the keys just below {@code end}, or null. */
  byte @Nullable [] findStart(byte[] end) {
    if (UnitKeys.compare(end, firstEnd) <= 0) {
      return UnitKeys.MIN;
    }
    Map.Entry<byte[], byte[]> range = ranges.lowerEntry(end);
    return range != null && UnitKeys.compare(end, range.getValue()) <= 0 ? range.getKey() : null;
  }

  KeyRanges addRange(byte[] from, byte[] to) {
    KeyRanges changed = copyIfShared();
    changed.mergeRange(from, to);
    return changed.shareIfSummary();
  }

  KeyRanges removeRange(byte[] from, byte[] to) {
    KeyRanges changed = copyIfShared();
    changed.subtractRange(from, to);
    return changed.shareIfSummary();
  }

  private KeyRanges copyIfShared() {
    return equals(NONE) || equals(SUMMARY) ? new KeyRanges(firstEnd) : this;
  }

  private KeyRanges shareIfSummary() {
    return ranges.isEmpty() && Arrays.equals(firstEnd, UnitKeys.ENTRIES) ? SUMMARY : this;
  }

  private void mergeRange(byte[] from, byte[] to) {
    byte[] start = Objects.requireNonNullElse(findStart(from), from);
    byte[] end = Objects.requireNonNullElse(findEnd(to), to);
    removeRangesStartingIn(start, end);
    putRange(start, end);
  }

  private void subtractRange(byte[] from, byte[] to) {
    byte[] start = findStart(from);
    byte[] end = findEnd(to);
    removeRangesStartingIn(from, to);
    if (start != null) {
      putRange(start, from);
    }
    if (end != null) {
      putRange(to, end);
    }
  }

  private void removeRangesStartingIn(byte[] from, byte[] to) {
    if (!ranges.isEmpty()) {
      ranges.subMap(from, to).clear();
    }
  }

  private void putRange(byte[] start, byte[] end) {
    if (start.length == 0) {
      firstEnd = end;
      return;
    }
    if (ranges.isEmpty()) {
      ranges = new TreeMap<>(UnitKeys.ORDER);
    }
    ranges.put(start, end);
  }
}
