package dev.tenure.transport;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Finds the part of one timer's lateness in which its loop was runnable but not running. The rest
 * is the loop's CPU time and the sleeps that its {@link IterationPacer} has planned.
 */
final class StallProbe {
  /** Reading the CPU time is a system call, so iterations that end earlier than this skip it. */
  private static final long SAMPLING_HORIZON_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final LongSupplier cpuClock;
  private long dueNs;

  /** The CPU time at or before {@link #dueNs}. An earlier reading only understates the stall. */
  private long dueCpuNs;

  StallProbe(long dueNs, LongSupplier cpuClock) {
    this.cpuClock = cpuClock;
    this.dueNs = dueNs;
    this.dueCpuNs = cpuClock.getAsLong();
  }

  /** Records that an iteration has ended, and that no timer runs for {@code sleepNs}. */
  void recordIterationEnd(long nowNs, long sleepNs) {
    long remainingNs = dueNs - nowNs;
    if (remainingNs > 0 && remainingNs < SAMPLING_HORIZON_NS) {
      dueCpuNs = cpuClock.getAsLong();
    }
    dueNs += Math.max(0, sleepNs - Math.max(0, remainingNs));
  }

  long computeStallNs(long nowNs) {
    return Math.max(0, nowNs - dueNs - (cpuClock.getAsLong() - dueCpuNs));
  }
}
