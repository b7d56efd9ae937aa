package dev.tenure.core.commit;

import java.util.Arrays;

/**
 * Maps hashes to their latest times, in one array with linear probing. Entries are only removed
 * together, so a write costs one cache miss.
 */
final class TimeTable {
  private static final int INITIAL_SLOT_COUNT = 8;

  /** Receives the entries of a table. */
  @FunctionalInterface
  interface Visitor {
    void visitEntry(long hash, long timeUs);
  }

  /** Each slot is a hash and a time, which is 0 if the slot is empty. */
  private long[] slots = new long[2 * INITIAL_SLOT_COUNT];

  private int size;

  int getSize() {
    return size;
  }

  /** Returns the time of {@code hash}, or 0 if it has none. */
  long getTimeUs(long hash) {
    return slots[findSlot(hash) + 1];
  }

  /** Sets the time of {@code hash} to {@code timeUs}, if that is later. */
  void raiseTime(long hash, long timeUs) {
    int slot = findSlot(hash);
    if (timeUs <= slots[slot + 1]) {
      return;
    }
    size += slots[slot + 1] == 0 ? 1 : 0;
    slots[slot] = hash;
    slots[slot + 1] = timeUs;
    if (4 * size > 3 * (slots.length / 2)) {
      long[] oldSlots = slots;
      slots = new long[2 * oldSlots.length];
      size = 0;
      visitSlots(oldSlots, this::raiseTime);
    }
  }

  /** Removes all entries. A sparse array is released. */
  void clear() {
    if (size < slots.length / 8) {
      slots = new long[2 * INITIAL_SLOT_COUNT];
    } else {
      Arrays.fill(slots, 0);
    }
    size = 0;
  }

  void visitEntries(Visitor visitor) {
    visitSlots(slots, visitor);
  }

  private static void visitSlots(long[] slots, Visitor visitor) {
    for (int slot = 0; slot < slots.length; slot += 2) {
      if (slots[slot + 1] != 0) {
        visitor.visitEntry(slots[slot], slots[slot + 1]);
      }
    }
  }

  /**
   * Returns the offset of the slot that has {@code hash}, or of the empty one in which it belongs.
   */
  private int findSlot(long hash) {
    int mask = slots.length - 2;
    int slot = (int) ((hash * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & mask;
    while (slots[slot + 1] != 0 && slots[slot] != hash) {
      slot = (slot + 2) & mask;
    }
    return slot;
  }
}
