package dev.tenure.server.warmup;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Tells from the CPU time of a node's event loop whether the node serves traffic. */
final class IdleDetector {
  static final Duration WINDOW = Duration.ofMillis(200);

  /** An idle loop uses about 1% of a core, and one that serves 500 requests/s over 10%. */
  private static final int MAX_IDLE_CPU_PERCENT = 5;

  private final LongSupplier clockNs;
  private final LongSupplier loopCpuTimeNs;
  private long windowStartNs;
  private long windowStartCpuTimeNs;
  private boolean isIdle;

  IdleDetector(LongSupplier clockNs, LongSupplier loopCpuTimeNs) {
    this.clockNs = clockNs;
    this.loopCpuTimeNs = loopCpuTimeNs;
    windowStartNs = clockNs.getAsLong();
    windowStartCpuTimeNs = loopCpuTimeNs.getAsLong();
  }

  /** Returns whether the loop was idle in the last complete window, and false before the first. */
  boolean isIdle() {
    long windowNs = clockNs.getAsLong() - windowStartNs;
    if (windowNs >= WINDOW.toNanos()) {
      long cpuTimeNs = loopCpuTimeNs.getAsLong() - windowStartCpuTimeNs;
      isIdle = 100 * cpuTimeNs <= MAX_IDLE_CPU_PERCENT * windowNs;
      windowStartNs += windowNs;
      windowStartCpuTimeNs += cpuTimeNs;
    }
    return isIdle;
  }
}
