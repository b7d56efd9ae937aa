package dev.tenure.core.admission;

import java.util.ArrayDeque;

/**
 * Limits how many long follow-ups the shards of one node run at once. Each then gets enough CPU to
 * finish or exhaust its steps before its deadline. Event loop only.
 *
 * <p>Follow-ups whose last try stalled at a silent shard have their own queue. The two queues
 * alternate, so neither the length of one nor its retries starve the other.
 */
public final class LongRunSlots {
  private static final int SLOT_COUNT = 2;

  /** Awaits a slot. */
  interface Waiter {
    /** Returns false to decline the slot. Must not call {@link LongRunSlots}. */
    boolean acceptSlot();
  }

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final ArrayDeque<Waiter> stalledWaiters = new ArrayDeque<>();
  private boolean wasLastWaiterStalled;
  private int freeCount = SLOT_COUNT;

  void requestSlot(Waiter waiter, boolean wasStalled) {
    (wasStalled ? stalledWaiters : waiters).add(waiter);
    grantSlots();
  }

  /** Returns whether a follow-up that has not stalled awaits a slot. */
  boolean hasUnstalledWaiter() {
    return !waiters.isEmpty();
  }

  void releaseSlots(int count) {
    freeCount += count;
    grantSlots();
  }

  private void grantSlots() {
    while (freeCount > 0 && !(waiters.isEmpty() && stalledWaiters.isEmpty())) {
      wasLastWaiterStalled =
          waiters.isEmpty() || (!wasLastWaiterStalled && !stalledWaiters.isEmpty());
      if ((wasLastWaiterStalled ? stalledWaiters : waiters).remove().acceptSlot()) {
        freeCount--;
      }
    }
  }
}
