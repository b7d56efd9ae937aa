package dev.tenure.core.collection;

import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The elements of a list or deque field.
 *
 * <p>The elements occupy the consecutive <em>positions</em> from the <em>head</em> up to the
 * <em>tail</em>, exclusive, and a position is an entry's key. The head, the tail and the size are
 * three units, so an event that appends and an event that removes the first element share only the
 * size, which they can hold in escrow. A change in the middle shifts the shorter side.
 *
 * <p>Consecutive reads are served from a page that is read ahead, so that a loop over a remote
 * sequence does not miss once per element.
 */
final class ElementSequence {
  private final EntryStore store;
  private final byte[] headKey;
  private final byte[] tailKey;

  /** The entries read ahead, by position. Writing a position removes it. */
  private final Map<Long, Unit> page = new HashMap<>();

  private long lastPosition = Long.MIN_VALUE;
  private long consecutiveReadCount;

  ElementSequence(EntryStore store) {
    this.store = store;
    this.headKey = UnitKeys.concatenate(store.getField().getUnitKey(), new byte[] {0});
    this.tailKey = UnitKeys.concatenate(store.getField().getUnitKey(), new byte[] {1});
  }

  EntryStore getStore() {
    return store;
  }

  long readHead() {
    return CounterCodec.decode(store.getUnits().readUnit(headKey));
  }

  long readTail() {
    return CounterCodec.decode(store.getUnits().readUnit(tailKey));
  }

  @Nullable Object getElement(long position) {
    return store.decodeValue(readEntry(position));
  }

  void setElement(long position, @Nullable Object element) {
    store.replaceValue(readEntry(position), element);
    page.remove(position);
  }

  /** Inserts {@code values} before {@code position}, and shifts the elements before it. */
  void insertShiftingHead(long position, List<EntryStore.OwnedValue> values) {
    shiftHead(position, -values.size());
    writeValues(position - values.size(), values);
  }

  /** Inserts {@code values} at {@code position}, and shifts the elements from there on. */
  void insertShiftingTail(long position, List<EntryStore.OwnedValue> values) {
    shiftTail(position, values.size());
    writeValues(position, values);
  }

  /**
   * Removes {@code count} elements from {@code position} on, and shifts the elements before them.
   */
  void removeShiftingHead(long position, int count) {
    removeEntries(position, count);
    shiftHead(position, count);
  }

  /**
   * Removes {@code count} elements from {@code position} on, and shifts the elements after them.
   */
  void removeShiftingTail(long position, int count) {
    removeEntries(position, count);
    shiftTail(position + count, -count);
  }

  /** Removes the elements at {@code indexes}, and moves each later element once. */
  void removeIndexes(BitSet indexes) {
    long head = readHead();
    long tail = readTail();
    int removedCount = 0;
    for (int index = indexes.nextSetBit(0); index >= 0; ) {
      long position = head + index;
      removeEntries(position, 1);
      removedCount++;
      index = indexes.nextSetBit(index + 1);
      moveEntries(position + 1, index < 0 ? tail : head + index, -removedCount);
    }
    shiftTail(tail, -removedCount);
  }

  private void shiftHead(long end, int distance) {
    long head = readHead();
    moveEntries(head, end, distance);
    store.getUnits().writeUnit(headKey, CounterCodec.encode(head + distance));
  }

  private void shiftTail(long start, int distance) {
    long tail = readTail();
    moveEntries(start, tail, distance);
    store.getUnits().writeUnit(tailKey, CounterCodec.encode(tail + distance));
  }

  private void moveEntries(long start, long end, int distance) {
    for (long offset = 0; offset < end - start; offset++) {
      long position = distance < 0 ? start + offset : end - 1 - offset;
      store.moveEntry(readEntry(position), store.encodeKey(position + distance));
      page.remove(position);
    }
  }

  private void writeValues(long start, List<EntryStore.OwnedValue> values) {
    for (int offset = 0; offset < values.size(); offset++) {
      store.insertEntry(store.encodeKey(start + offset), values.get(offset));
    }
  }

  private void removeEntries(long start, int count) {
    for (long position = start; position < start + count; position++) {
      store.removeEntry(readEntry(position));
      page.remove(position);
    }
  }

  /**
   * The entry's presence is the bounds check, so reading an element does not depend on the size.
   */
  private Unit readEntry(long position) {
    if (position == lastPosition + 1 || position == lastPosition - 1) {
      if (++consecutiveReadCount > 1 && !page.containsKey(position)) {
        readAhead(position, position < lastPosition);
      }
    } else if (position != lastPosition) {
      consecutiveReadCount = 0;
    }
    lastPosition = position;
    Unit entry = page.get(position);
    entry = entry != null ? store.refreshEntry(entry) : store.readEntry(store.encodeKey(position));
    if (entry == null) {
      throw new IndexOutOfBoundsException(
          "index "
              + (position - readHead())
              + " is out of bounds for "
              + store.getField()
              + " of size "
              + store.readSize());
    }
    return entry;
  }

  private void readAhead(long position, boolean isDescending) {
    int pageSize = EntryIterator.computePageSize(consecutiveReadCount);
    long start = isDescending ? position + 1 - pageSize : position;
    page.clear();
    for (Unit entry :
        store.scanEntries(
            store.encodeKey(start), store.encodeKey(start + pageSize), isDescending, pageSize)) {
      page.put((Long) store.decodeKey(entry), entry);
    }
  }
}
