package dev.tenure.transport;

import java.util.concurrent.atomic.AtomicLong;

/** Lets other threads tell a loop that is stuck in one task from one that is idle or slow. */
final class ProgressMonitor {
  /** Above the stalls of a single thread on a shared machine, which no failover would shorten. */
  static final long STUCK_TIMEOUT_NS = 1_000_000_000;

  private static final long IDLE = 0;

  /** The number of the current task, or {@link #IDLE}. */
  private final AtomicLong currentTask = new AtomicLong(IDLE);

  private long taskCount;
  private long observedTask = IDLE;
  private long observedNs;

  /** Called on the loop. */
  void recordTaskStart() {
    currentTask.lazySet(++taskCount);
  }

  /** Called on the loop. */
  void recordIdle() {
    currentTask.lazySet(IDLE);
  }

  /** Returns whether a call at least {@link #STUCK_TIMEOUT_NS} ago saw the current task. */
  synchronized boolean isStuck(long nowNs) {
    long task = currentTask.get();
    if (task != observedTask) {
      observedTask = task;
      observedNs = nowNs;
    }
    return task != IDLE && nowNs - observedNs >= STUCK_TIMEOUT_NS;
  }
}
