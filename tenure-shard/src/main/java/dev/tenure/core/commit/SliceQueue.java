package dev.tenure.core.commit;

import java.util.ArrayDeque;

/**
 * Runs one leader's slices of long work, one in each task. The event loop's own queue is first
 * come, first served, so the slices of many concurrent events would together delay a heartbeat
 * there.
 */
final class SliceQueue {
  private final LeaderTerm leader;

  /** The first is scheduled or running. */
  private final ArrayDeque<Runnable> slices = new ArrayDeque<>();

  SliceQueue(LeaderTerm leader) {
    this.leader = leader;
  }

  void addSlice(Runnable slice) {
    slices.add(slice);
    if (slices.size() == 1) {
      leader.scheduleTask(0, this::runSlice);
    }
  }

  private void runSlice() {
    slices.element().run();
    slices.remove();
    if (!slices.isEmpty()) {
      leader.scheduleTask(0, this::runSlice);
    }
  }
}
