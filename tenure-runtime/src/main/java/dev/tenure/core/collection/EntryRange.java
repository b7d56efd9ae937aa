package dev.tenure.core.collection;

import dev.tenure.core.escrow.Counter;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a map or set between two optional bounds, in one direction. Immutable; views share
 * their store.
 */
final class EntryRange {
  /** One end of a range. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Bound(byte[] key, boolean isInclusive) {}

  private final EntryStore store;
  private final @Nullable Bound lower;
  private final @Nullable Bound upper;
  private final boolean isDescending;

  /** Creates the range of all entries, ascending. */
  EntryRange(EntryStore store) {
    this(store, null, null, false);
  }

  private EntryRange(
      EntryStore store, @Nullable Bound lower, @Nullable Bound upper, boolean isDescending) {
    this.store = store;
    this.lower = lower;
    this.upper = upper;
    this.isDescending = isDescending;
  }

  EntryStore getStore() {
    return store;
  }

  /** Returns the size counter, or null if this range may exclude entries. */
  @Nullable Counter findSizeCounter() {
    return isBounded() ? null : store.getSizeCounter();
  }

  int countEntries() {
    if (!isBounded()) {
      return store.readSize();
    }
    int count = 0;
    for (Iterator<Unit> entries = iterateEntries((_, entry) -> entry);
        entries.hasNext();
        entries.next()) {
      count++;
    }
    return count;
  }

  boolean isEmpty() {
    return isBounded() ? findFirstEntry() == null : !store.getSizeCounter().isPositive();
  }

  /** Returns the unit key of {@code key}, or null if this range cannot contain it. */
  byte @Nullable [] findUnitKey(@Nullable Object key) {
    byte[] unitKey = store.acceptsKey(key) ? EntryKeys.locateKey(store, key) : null;
    return unitKey != null && containsKey(unitKey) ? unitKey : null;
  }

  /** Returns whether this range has an entry for {@code key}, and guards only that. */
  boolean hasEntry(@Nullable Object key) {
    byte[] unitKey = findUnitKey(key);
    return unitKey != null && store.getUnits().isUnitPresent(unitKey);
  }

  /** Returns the unit key of {@code key}, which is about to be added. */
  byte[] requireUnitKey(@Nullable Object key) {
    byte[] unitKey = EntryKeys.locateKey(store, key);
    if (!containsKey(unitKey)) {
      throw createRangeException(key);
    }
    return unitKey;
  }

  <T extends @Nullable Object> Iterator<T> iterateEntries(EntryDecoder<T> decoder) {
    return new EntryIterator<>(store, getFrom(), getTo(), isDescending, decoder);
  }

  /** Returns the first entry in this range's direction, and claims nothing beyond it. */
  @Nullable Unit findFirstEntry() {
    return store.findFirstEntry(getFrom(), getTo(), isDescending);
  }

  /**
   * Returns the first entry after {@code key} in this range's direction, or at it if {@code
   * isInclusive}.
   */
  @Nullable Unit findNextEntry(@Nullable Object key, boolean isInclusive) {
    EntryRange rest = replaceStart(new Bound(store.encodeKey(key), isInclusive));
    byte[] from = UnitKeys.compare(rest.getFrom(), getFrom()) > 0 ? rest.getFrom() : getFrom();
    byte[] to = UnitKeys.compare(rest.getTo(), getTo()) < 0 ? rest.getTo() : getTo();
    return store.findFirstEntry(from, to, isDescending);
  }

  /**
   * Removes the first entry and returns what {@code decoder} makes of it, or null if there is none.
   */
  <T> @Nullable T pollFirstEntry(EntryDecoder<T> decoder) {
    Unit entry = findFirstEntry();
    if (entry == null) {
      return null;
    }
    T element = decoder.decodeEntry(store, entry);
    store.removeEntry(entry);
    return element;
  }

  @Nullable Comparator<Object> getComparator() {
    return isDescending ? Collections.reverseOrder() : null;
  }

  void removeEntries() {
    for (Iterator<Unit> entries = iterateEntries((_, entry) -> entry);
        entries.hasNext();
        entries.remove()) {
      entries.next();
    }
  }

  EntryRange reverseDirection() {
    return new EntryRange(store, lower, upper, !isDescending);
  }

  /**
   * Returns the part of this range that starts at {@code key}, with the bounds check of {@link
   * TreeMap#tailMap}.
   */
  EntryRange restrictStart(@Nullable Object key, boolean isInclusive) {
    return replaceStart(createBound(key, isInclusive));
  }

  EntryRange restrictEnd(@Nullable Object key, boolean isInclusive) {
    return reverseDirection().restrictStart(key, isInclusive).reverseDirection();
  }

  EntryRange restrictBothEnds(
      @Nullable Object startKey,
      boolean isStartInclusive,
      @Nullable Object endKey,
      boolean isEndInclusive) {
    Bound start = createBound(startKey, isStartInclusive);
    Bound end = createBound(endKey, isEndInclusive);
    Bound newLower = isDescending ? end : start;
    Bound newUpper = isDescending ? start : end;
    if (UnitKeys.compare(newLower.key, newUpper.key) > 0) {
      throw new IllegalArgumentException("fromKey " + startKey + " is after toKey " + endKey);
    }
    return new EntryRange(store, newLower, newUpper, isDescending);
  }

  private EntryRange replaceStart(Bound start) {
    return isDescending
        ? new EntryRange(store, lower, start, true)
        : new EntryRange(store, start, upper, false);
  }

  private Bound createBound(@Nullable Object key, boolean isInclusive) {
    byte[] unitKey = store.encodeKey(key);
    boolean isAtBound =
        (lower != null && Arrays.equals(lower.key, unitKey))
            || (upper != null && Arrays.equals(upper.key, unitKey));
    if (!containsKey(unitKey) && (isInclusive || !isAtBound)) {
      throw createRangeException(key);
    }
    return new Bound(unitKey, isInclusive);
  }

  private IllegalArgumentException createRangeException(@Nullable Object key) {
    return new IllegalArgumentException(
        "key " + key + " is outside this view of " + store.getField());
  }

  boolean isWholeField() {
    return !isBounded() && !isDescending;
  }

  private boolean isBounded() {
    return lower != null || upper != null;
  }

  private boolean containsKey(byte[] unitKey) {
    return !isBounded()
        || (UnitKeys.compare(getFrom(), unitKey) <= 0 && UnitKeys.compare(unitKey, getTo()) < 0);
  }

  /** Returns the least unit key in the range. */
  private byte[] getFrom() {
    if (lower == null) {
      return store.getModel().entryPrefix();
    }
    return lower.isInclusive ? lower.key : UnitKeys.getSuccessor(lower.key);
  }

  /** Returns the least unit key above the range. */
  private byte[] getTo() {
    if (upper == null) {
      return store.getModel().entryEnd();
    }
    return upper.isInclusive ? UnitKeys.getSuccessor(upper.key) : upper.key;
  }
}
