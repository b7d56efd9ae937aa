package dev.tenure.core.admission;

import java.util.ArrayDeque;

/**
 * Limits how many long follow-ups the shards of one node run at once. Each then gets enough CPU to
 * finish or exhaust its steps before its deadline. Event loop only.
 */
public final class LongRunSlots {
  private static final int SLOT_COUNT = 2;

  /** Awaits a slot. */
  interface Waiter {
    /** Returns false to decline the slot. Must not call {@link LongRunSlots}. */
    boolean acceptSlot();
  }

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private int freeCount = SLOT_COUNT;

  void requestSlot(Waiter waiter) {
    waiters.add(waiter);
    grantSlots();
  }

  void releaseSlots(int count) {
    freeCount += count;
    grantSlots();
  }

  private void grantSlots() {
    while (freeCount > 0 && !waiters.isEmpty()) {
      if (waiters.remove().acceptSlot()) {
        freeCount--;
      }
    }
  }
}
