package dev.tenure.core.hook;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One worker run's part of the heap that all runs of the process share. Its thread uses it.
 *
 * <p>The JVM counts what a thread allocates, in library code too, but not what it retains. A run is
 * charged the lesser of two upper bounds: its allocation, and the growth of the old generation
 * while it ran. Short-lived garbage is therefore free. When the charges together exceed the limit,
 * one run continues and the others start again, so that some event ends.
 */
final class HeapReservation {
  /** What a run has to do after a check. */
  enum Verdict {
    CONTINUE,
    RESTART,
    EXCEEDED
  }

  static final long LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** A run is checked once for each such amount that it allocates, and a smaller run never. */
  static final int CHECK_INTERVAL_BYTES = 256 << 10;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The pools of the young generation support no usage threshold. */
  private static final List<MemoryPoolMXBean> OLD_POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  private static final AtomicLong TOTAL_CHARGED_BYTES = new AtomicLong();

  /** The run that continues while the total exceeds the limit. */
  private static final AtomicReference<@Nullable HeapReservation> PRIORITY_RUN =
      new AtomicReference<>();

  private final long initialThreadBytes = THREADS.getCurrentThreadAllocatedBytes();
  private long checkedBytes;
  private long minOldBytes = Long.MAX_VALUE;
  private long chargedBytes;
  private boolean hasPriority;

  /** Charges the run for what it retains, and for the {@code nextBytes} that it will allocate. */
  Verdict reserveBytes(long nextBytes) {
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - initialThreadBytes;
    if (allocatedBytes - checkedBytes + nextBytes < CHECK_INTERVAL_BYTES) {
      return Verdict.CONTINUE;
    }
    checkedBytes = allocatedBytes;
    long oldBytes = OLD_POOLS.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    minOldBytes = Math.min(minOldBytes, oldBytes);
    long newCharge = Math.min(allocatedBytes, oldBytes - minOldBytes) + nextBytes;
    if (newCharge > LIMIT_BYTES) {
      return Verdict.EXCEEDED;
    }
    long totalBytes = TOTAL_CHARGED_BYTES.addAndGet(newCharge - chargedBytes);
    chargedBytes = newCharge;
    if (totalBytes <= LIMIT_BYTES || newCharge < CHECK_INTERVAL_BYTES) {
      return Verdict.CONTINUE;
    }
    hasPriority = hasPriority || PRIORITY_RUN.compareAndSet(null, this);
    return hasPriority ? Verdict.CONTINUE : Verdict.RESTART;
  }

  /** Returns, after an {@link OutOfMemoryError}, whether the run got less heap than its limit. */
  boolean isHeapFilledByOthers() {
    Runtime runtime = Runtime.getRuntime();
    long freeBytes = runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
    return freeBytes + THREADS.getCurrentThreadAllocatedBytes() - initialThreadBytes < LIMIT_BYTES;
  }

  void release() {
    if (chargedBytes > 0) {
      TOTAL_CHARGED_BYTES.addAndGet(-chargedBytes);
    }
    if (hasPriority) {
      PRIORITY_RUN.set(null);
    }
  }
}
