package dev.tenure.core.transaction;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.unit.ContextKey;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One run's values by context, in the order of their addition. A small index has no hash table. */
public final class ContextIndex<T> {
  private static final int MAX_LINEAR_COUNT = 20;

  /** Alternating keys and values. */
  private Object[] entries = new Object[MAX_LINEAR_COUNT];

  private int count;

  /** Has a bit for the hash of each key, which spares most searches for an absent one. */
  private long hashBits;

  /**
   * Open addressing, above {@link #MAX_LINEAR_COUNT} entries. A used slot has a key's hash and,
   * below it, the entry's index plus 1. Without an object for each entry, the collector has little
   * to copy.
   */
  private long @Nullable [] slots;

  void clear() {
    if (slots == null) {
      Arrays.fill(entries, 0, 2 * count, null);
    } else {
      entries = new Object[MAX_LINEAR_COUNT];
      slots = null;
    }
    count = 0;
    hashBits = 0;
  }

  public int getCount() {
    return count;
  }

  @SuppressWarnings("unchecked") // The odd elements are values.
  public T getValue(int index) {
    return (T) entries[2 * Objects.checkIndex(index, count) + 1];
  }

  /** Returns the value that was last added for {@code key}, or null. */
  public @Nullable T findValue(ContextKey key) {
    if (slots != null) {
      int index = (int) slots[findSlot(slots, key)] - 1;
      return index < 0 ? null : getValue(index);
    }
    int hash = key.hashCode();
    if ((hashBits & 1L << hash) == 0) {
      return null;
    }
    for (int index = count - 1; index >= 0; index--) {
      ContextKey candidate = (ContextKey) entries[2 * index];
      if (candidate.hashCode() == hash && candidate.equals(key)) {
        return getValue(index);
      }
    }
    return null;
  }

  /** Like {@link #findValue}, for a key as {@link ContextKey#isEncodedAt} takes it. */
  public @Nullable T findEncoded(byte[] data, int offset) {
    if (slots != null) {
      return findValue(ContextKey.readFrom(new ByteReader(data, offset, data.length - offset)));
    }
    for (int index = count - 1; index >= 0; index--) {
      if (((ContextKey) entries[2 * index]).isEncodedAt(data, offset)) {
        return getValue(index);
      }
    }
    return null;
  }

  public void addValue(ContextKey key, T value) {
    if (2 * count == entries.length) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
    }
    entries[2 * count] = key;
    entries[2 * count + 1] = value;
    count++;
    hashBits |= 1L << key.hashCode();
    if (count > MAX_LINEAR_COUNT) {
      indexEntries();
    }
  }

  /** Adds the last entry to the hash table, or all of them if there is none yet. */
  private void indexEntries() {
    int firstIndex = slots == null ? 0 : count - 1;
    if (slots == null || 2 * count > slots.length) {
      slots = copySlots(slots == null ? new long[0] : slots, 4 * Integer.highestOneBit(count));
    }
    for (int index = firstIndex; index < count; index++) {
      ContextKey key = (ContextKey) entries[2 * index];
      slots[findSlot(slots, key)] = (long) key.hashCode() << Integer.SIZE | (index + 1);
    }
  }

  /** Returns the slot of {@code key}, or the free slot for it. */
  private int findSlot(long[] table, ContextKey key) {
    int mask = table.length - 1;
    int slot = key.hashCode() & mask;
    while (table[slot] != 0
        && !(getHash(table[slot]) == key.hashCode()
            && key.equals(entries[2 * ((int) table[slot] - 1)]))) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private static long[] copySlots(long[] table, int capacity) {
    long[] copy = new long[capacity];
    for (long used : table) {
      if (used != 0) {
        int slot = getHash(used) & (capacity - 1);
        while (copy[slot] != 0) {
          slot = (slot + 1) & (capacity - 1);
        }
        copy[slot] = used;
      }
    }
    return copy;
  }

  private static int getHash(long used) {
    return (int) (used >>> Integer.SIZE);
  }
}
