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
  private static final byte[] HEAD_SUFFIX = {0};
  private static final byte[] TAIL_SUFFIX = {1};

  private final EntryStore store;
  private byte @Nullable [] headKey;
  private byte @Nullable [] tailKey;

  /** The entries read ahead, by position. Writing a position removes it. */
  private @Nullable Map<Long, Unit> page;

  private long lastPosition = Long.MIN_VALUE;
  private long consecutiveReadCount;

  ElementSequence(EntryStore store) {
    this.store = store;
  }

  EntryStore getStore() {
    return store;
  }

  long readHead() {
    return CounterCodec.decode(store.getUnits().readUnit(getHeadKey()));
  }

  long readTail() {
    return CounterCodec.decode(store.getUnits().readUnit(getTailKey()));
  }

  /** Takes the place of {@code previous}, the field's store so far, with {@code elements}. */
  void replaceElements(EntryStore previous, List<@Nullable Object> elements) {
    List<EntryStore.OwnedValue> values = store.prepareValues(elements);
    previous.detachEntries();
    if (!values.isEmpty()) {
      insertShiftingTail(readTail(), values);
    }
  }

  /** Empties the range of positions, and returns the units that held its ends. */
  List<Unit> removeEnds() {
    byte[] tail = CounterCodec.encode(readTail());
    List<Unit> ends =
        List.of(
            new Unit(getHeadKey(), CounterCodec.encode(readHead())), new Unit(getTailKey(), tail));
    store.getUnits().writeUnit(getHeadKey(), tail);
    return ends;
  }

  @Nullable Object getElement(long position) {
    return store.decodeValue(readEntry(position));
  }

  void setElement(long position, @Nullable Object element) {
    store.replaceValue(readEntry(position), element);
    removeFromPage(position);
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
    store.getUnits().writeUnit(getHeadKey(), CounterCodec.encode(head + distance));
  }

  private void shiftTail(long start, int distance) {
    long tail = readTail();
    moveEntries(start, tail, distance);
    store.getUnits().writeUnit(getTailKey(), CounterCodec.encode(tail + distance));
  }

  private void moveEntries(long start, long end, int distance) {
    for (long offset = 0; offset < end - start; offset++) {
      long position = distance < 0 ? start + offset : end - 1 - offset;
      store.moveEntry(readEntry(position), store.encodeKey(position + distance));
      removeFromPage(position);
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
      removeFromPage(position);
    }
  }

  /**
   * The entry's presence is the bounds check, so reading an element does not depend on the size.
   */
  private Unit readEntry(long position) {
    if (position == lastPosition + 1 || position == lastPosition - 1) {
      if (++consecutiveReadCount > 1 && findInPage(position) == null) {
        readAhead(position, position < lastPosition);
      }
    } else if (position != lastPosition) {
      consecutiveReadCount = 0;
    }
    lastPosition = position;
    Unit entry = findInPage(position);
    entry = entry != null ? store.refreshEntry(entry) : store.readEntry(store.encodeKey(position));
    if (entry == null) {
      throw new IndexOutOfBoundsException(
          "Index " + (position - readHead()) + " out of bounds for length " + store.readSize());
    }
    return entry;
  }

  private void readAhead(long position, boolean isDescending) {
    int pageSize = EntryIterator.computePageSize(consecutiveReadCount);
    long start = isDescending ? position + 1 - pageSize : position;
    page = new HashMap<>();
    for (Unit entry :
        store.scanEntries(
            store.encodeKey(start), store.encodeKey(start + pageSize), isDescending, pageSize)) {
      page.put((Long) store.decodeKey(entry), entry);
    }
  }

  private @Nullable Unit findInPage(long position) {
    return page == null ? null : page.get(position);
  }

  private void removeFromPage(long position) {
    if (page != null) {
      page.remove(position);
    }
  }

  private byte[] getHeadKey() {
    if (headKey == null) {
      headKey = UnitKeys.concatenate(store.getField().getUnitKey(), HEAD_SUFFIX);
    }
    return headKey;
  }

  private byte[] getTailKey() {
    if (tailKey == null) {
      tailKey = UnitKeys.concatenate(store.getField().getUnitKey(), TAIL_SUFFIX);
    }
    return tailKey;
  }
}
