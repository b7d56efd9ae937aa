package dev.tenure.core.commit;

import java.util.ArrayDeque;

/**
 * Runs one leader's slices of long work, in one task at a time. The event loop's own queue is first
 * come, first served, so the slices of many concurrent events would together delay a heartbeat
 * there. A task runs slices for about as long as it has waited, so long work gets half of a
 * saturated loop, and not one slice of each long iteration.
 */
final class SliceQueue {
  /** A slice counts as at least this long, also if the clock stands still within a task. */
  private static final long MIN_SLICE_NS = 1_000_000;

  private static final long MAX_TASK_NS = 30_000_000;

  private final LeaderTerm leader;

  /** The first is scheduled or running. */
  private final ArrayDeque<Runnable> slices = new ArrayDeque<>();

  SliceQueue(LeaderTerm leader) {
    this.leader = leader;
  }

  void addSlice(Runnable slice) {
    slices.add(slice);
    if (slices.size() == 1) {
      scheduleTask();
    }
  }

  private void scheduleTask() {
    long scheduledNs = leader.getNowNs();
    leader.scheduleTask(0, () -> runSlices(leader.getNowNs() - scheduledNs));
  }

  private void runSlices(long waitNs) {
    long remainingNs = Math.min(waitNs, MAX_TASK_NS);
    while (remainingNs >= 0 && !slices.isEmpty() && !leader.isEnded()) {
      long startNs = leader.getNowNs();
      slices.element().run();
      slices.remove();
      remainingNs -= Math.max(MIN_SLICE_NS, leader.getNowNs() - startNs);
    }
    if (!slices.isEmpty()) {
      scheduleTask();
    }
  }
}
