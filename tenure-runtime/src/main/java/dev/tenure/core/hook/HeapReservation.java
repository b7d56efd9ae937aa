package dev.tenure.core.hook;

import com.sun.management.ThreadMXBean;
import dev.tenure.core.environment.ProcessResources;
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
 * one run continues and the others start again, so that some event ends. That happens sooner while
 * the node is short of memory.
 */
public final class HeapReservation {
  /** What a run has to do after a check. */
  enum Verdict {
    CONTINUE,
    RESTART,
    EXCEEDED
  }

  static final long LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** A run is checked once for each such amount that it allocates, and a smaller run never. */
  static final int CHECK_INTERVAL_BYTES = 256 << 10;

  private static final int FULL_PERCENTAGE = 85;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The pools of the young generation support no usage threshold. */
  private static final List<MemoryPoolMXBean> OLD_POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  private static volatile ProcessResources nodeProcess = new ProcessResources(1);

  /** The run that continues while the total exceeds the limit. */
  private static final AtomicReference<@Nullable HeapReservation> PRIORITY_RUN =
      new AtomicReference<>();

  private final ProcessResources process = nodeProcess;
  private final AtomicLong totalChargedBytes =
      process.getTotalBytes(ProcessResources.MemoryUse.RUNS);
  private final long initialThreadBytes = THREADS.getCurrentThreadAllocatedBytes();
  private long checkedBytes;
  private long minOldBytes = Long.MAX_VALUE;
  private long chargedBytes;
  private boolean hasPriority;

  HeapReservation() {}

  /** Counts all later runs of this JVM against the budget of {@code process}. */
  public static void setProcess(ProcessResources process) {
    nodeProcess = process;
  }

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
    boolean isOldFull = isOldGenerationFull();
    if (isOldFull) {
      newCharge = allocatedBytes + nextBytes;
    }
    long totalBytes = totalChargedBytes.addAndGet(newCharge - chargedBytes);
    chargedBytes = newCharge;
    long sharedBytes =
        isOldFull || process.isOvercommitted()
            ? LIMIT_BYTES / ProcessResources.OVERCOMMITTED_DIVISOR
            : LIMIT_BYTES;
    if (totalBytes <= sharedBytes || newCharge < CHECK_INTERVAL_BYTES) {
      return Verdict.CONTINUE;
    }
    hasPriority = hasPriority || PRIORITY_RUN.compareAndSet(null, this);
    return hasPriority ? Verdict.CONTINUE : Verdict.RESTART;
  }

  /** Returns whether the last collection left so little room that no growth can show. */
  private static boolean isOldGenerationFull() {
    return OLD_POOLS.stream()
        .map(MemoryPoolMXBean::getCollectionUsage)
        .anyMatch(usage ->
            usage != null
                && usage.getMax() > 0
                && usage.getUsed() > usage.getMax() / 100 * FULL_PERCENTAGE);
  }

  /** Returns, after an {@link OutOfMemoryError}, whether the run got less heap than its limit. */
  boolean isHeapFilledByOthers() {
    Runtime runtime = Runtime.getRuntime();
    long freeBytes = runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
    return freeBytes + THREADS.getCurrentThreadAllocatedBytes() - initialThreadBytes < LIMIT_BYTES;
  }

  void release() {
    if (chargedBytes > 0) {
      totalChargedBytes.addAndGet(-chargedBytes);
    }
    if (hasPriority) {
      PRIORITY_RUN.set(null);
    }
  }
}
