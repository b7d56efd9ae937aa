package dev.tenure.server.warmup;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells whether a node's leaders are idle. They are busy if they start requests and the event loops
 * use CPU time. A node that only follows is idle at any load, since no answer depends on it alone.
 */
final class IdleDetector {
  static final Duration WINDOW = Duration.ofMillis(200);

  /** An idle loop uses about 1% of a core, and one that serves 500 requests/s over 10%. */
  private static final int MAX_IDLE_CPU_PERCENT = 5;

  private final LongSupplier clockNs;
  private final LongSupplier loopCpuTimeNs;
  private final LongSupplier requestCount;
  private long windowStartNs;
  private long windowStartRequestCount;
  private long windowStartCpuTimeNs;
  private boolean isIdle;

  IdleDetector(LongSupplier clockNs, LongSupplier loopCpuTimeNs, LongSupplier requestCount) {
    this.clockNs = clockNs;
    this.loopCpuTimeNs = loopCpuTimeNs;
    this.requestCount = requestCount;
    windowStartNs = clockNs.getAsLong();
    windowStartRequestCount = requestCount.getAsLong();
    windowStartCpuTimeNs = loopCpuTimeNs.getAsLong();
  }

  /** Returns whether the node was idle in the last complete window, and false before the first. */
  boolean isIdle() {
    long windowNs = clockNs.getAsLong() - windowStartNs;
    if (windowNs >= WINDOW.toNanos()) {
      long cpuTimeNs = loopCpuTimeNs.getAsLong() - windowStartCpuTimeNs;
      long startedCount = requestCount.getAsLong() - windowStartRequestCount;
      isIdle = startedCount == 0 || 100 * cpuTimeNs <= MAX_IDLE_CPU_PERCENT * windowNs;
      windowStartRequestCount += startedCount;
      windowStartNs += windowNs;
      windowStartCpuTimeNs += cpuTimeNs;
    }
    return isIdle;
  }
}
