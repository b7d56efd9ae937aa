package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of {@link UnitTable}s by context. One thread writes it, and any thread may read it.
 *
 * <p>It uses linear probing, so an entry costs no object and a look-up one cache miss fewer than in
 * the JDK's maps. A removal leaves a tombstone, so an entry never moves within an array of slots.
 */
public final class ContextMap<T extends UnitTable> {
  private static final int MIN_CAPACITY = 4;
  private static final Object TOMBSTONE = new Object();

  private volatile AtomicReferenceArray<@Nullable Object> slots =
      new AtomicReferenceArray<>(MIN_CAPACITY);
  private int entryCount;

  /** Entries and tombstones, which together fill at most half of the slots. */
  private int usedSlotCount;

  @SuppressWarnings("unchecked")
  public @Nullable T findEntry(ContextKey context) {
    AtomicReferenceArray<@Nullable Object> current = slots;
    int mask = current.length() - 1;
    for (int index = context.hashCode() & mask; ; index = (index + 1) & mask) {
      Object slot = current.getAcquire(index);
      if (slot == null || (slot instanceof UnitTable entry && entry.belongsTo(context))) {
        return (T) slot;
      }
    }
  }

  /** Adds {@code entry}, whose context must have no entry. */
  public void addEntry(T entry) {
    if (2 * (usedSlotCount + 1) > slots.length()) {
      rebuildSlots();
    }
    int index = findFreeSlot(slots, entry);
    usedSlotCount += slots.getPlain(index) == null ? 1 : 0;
    entryCount++;
    slots.setRelease(index, entry);
  }

  /** Removes {@code entry} itself, and returns whether it was present. */
  public boolean removeEntry(T entry) {
    int mask = slots.length() - 1;
    for (int index = entry.contextHash & mask;
        slots.getPlain(index) != null;
        index = (index + 1) & mask) {
      if (entry.equals(slots.getPlain(index))) {
        slots.setRelease(index, TOMBSTONE);
        entryCount--;
        return true;
      }
    }
    return false;
  }

  /**
   * Returns a live view of the contexts. An iteration includes every context that is present from
   * its start to its end.
   */
  Set<ContextKey> getContexts() {
    return new AbstractSet<>() {
      @Override
      public Iterator<ContextKey> iterator() {
        AtomicReferenceArray<@Nullable Object> current = slots;
        return IntStream.range(0, current.length())
            .mapToObj(current::getAcquire)
            .filter(UnitTable.class::isInstance)
            .map(slot -> ((UnitTable) Objects.requireNonNull(slot)).getContext())
            .iterator();
      }

      @Override
      public boolean contains(@Nullable Object element) {
        return element instanceof ContextKey context && findEntry(context) != null;
      }

      @Override
      public int size() {
        return entryCount;
      }
    };
  }

  void clear() {
    slots = new AtomicReferenceArray<>(MIN_CAPACITY);
    entryCount = 0;
    usedSlotCount = 0;
  }

  /** Drops the tombstones, and leaves the entries in at most a third of the slots. */
  private void rebuildSlots() {
    int capacity = Math.max(MIN_CAPACITY, 2 * Integer.highestOneBit(3 * entryCount));
    AtomicReferenceArray<@Nullable Object> rebuilt = new AtomicReferenceArray<>(capacity);
    AtomicReferenceArray<@Nullable Object> current = slots;
    for (int index = 0; index < current.length(); index++) {
      if (current.getPlain(index) instanceof UnitTable entry) {
        rebuilt.setPlain(findFreeSlot(rebuilt, entry), entry);
      }
    }
    usedSlotCount = entryCount;
    slots = rebuilt;
  }

  private static int findFreeSlot(AtomicReferenceArray<@Nullable Object> slots, UnitTable entry) {
    int mask = slots.length() - 1;
    int index = entry.contextHash & mask;
    while (slots.getPlain(index) != null && !TOMBSTONE.equals(slots.getPlain(index))) {
      index = (index + 1) & mask;
    }
    return index;
  }
}
