package dev.tenure.server.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The JVM profile of {@code bin/tenure} and the heap limit with which a number of nodes fit on one
 * machine.
 */
record JvmSizing(String profile, long maxHeapMib) {
  private static final double MEMORY_SHARE_OF_NODES = 0.75;
  private static final long LATENCY_HEAP_MIB = 768;
  private static final long LATENCY_RESIDENT_MIB = 1024;
  private static final int MAX_LATENCY_NODES_PER_CORE = 2;
  private static final long COMPACT_NON_HEAP_MIB = 80;
  private static final long MIN_COMPACT_HEAP_MIB = 160;

  static JvmSizing chooseForThisMachine(int nodeCount) {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return chooseForMachine(
        nodeCount, Runtime.getRuntime().availableProcessors(), memoryBytes >> 20);
  }

  static JvmSizing chooseForMachine(int nodeCount, int coreCount, long memoryMib) {
    long budgetMib = (long) (MEMORY_SHARE_OF_NODES * memoryMib / nodeCount);
    if (budgetMib >= LATENCY_RESIDENT_MIB && nodeCount <= MAX_LATENCY_NODES_PER_CORE * coreCount) {
      return new JvmSizing("latency", LATENCY_HEAP_MIB);
    }
    return new JvmSizing(
        "compact",
        Math.clamp(budgetMib - COMPACT_NON_HEAP_MIB, MIN_COMPACT_HEAP_MIB, LATENCY_HEAP_MIB));
  }
}
