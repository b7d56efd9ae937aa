package dev.tenure.server.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The JVM profile of {@code bin/tenure}, the heap limit and the cores of each node with which a
 * number of nodes fit on one machine. A heap grows to that limit only with its data.
 *
 * @param minIterationUs how long a loop collects messages at least, if many nodes share the cores
 */
record JvmSizing(String profile, long maxHeapMib, int coreCount, int minIterationUs) {
  private static final double MEMORY_SHARE_OF_NODES = 0.75;

  /** The rest is for code, threads and network buffers. */
  private static final double HEAP_SHARE_OF_NODE = 0.75;

  /** As in {@code bin/tenure}: above it, references double in size. */
  private static final long MAX_HEAP_MIB = 30 << 10;

  private static final long LATENCY_RESIDENT_MIB = 1024;

  /** The highest density at which that profile was measured; see journal/event-cost.md. */
  private static final double MAX_LATENCY_NODES_PER_CORE = 2.5;

  private static final long COMPACT_NON_HEAP_MIB = 80;
  private static final long MIN_COMPACT_HEAP_MIB = 160;

  /** Fewer nodes have few peers, so that waiting would share few writes. */
  private static final int MIN_BATCHING_NODE_COUNT = 16;

  /**
   * A longer iteration saves CPU time and costs latency, so it grows as the idle cores run out; see
   * journal/idle-cores-at-saturation.md.
   */
  private static final int ITERATION_US_PER_EXCESS_NODE_OF_A_CORE = 720;

  private static final int MIN_ITERATION_US = 420;

  /**
   * A wake-up of one of hundreds of nodes finds cold CPU caches; see journal/hundreds-of-nodes.md.
   */
  private static final int DENSE_ITERATION_US_PER_NODE_OF_A_CORE = 1_920;

  private static final int MAX_DENSE_ITERATION_US = 16_000;

  static JvmSizing chooseForThisMachine(int nodeCount) {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return chooseForMachine(
        nodeCount, Runtime.getRuntime().availableProcessors(), memoryBytes >> 20);
  }

  static JvmSizing chooseForMachine(int nodeCount, int coreCount, long memoryMib) {
    long budgetMib = (long) (MEMORY_SHARE_OF_NODES * memoryMib / nodeCount);
    int coresPerNode = Math.max(1, coreCount / nodeCount);
    long heapMib = Math.min((long) (HEAP_SHARE_OF_NODE * budgetMib), MAX_HEAP_MIB);
    int minIterationUs =
        nodeCount < MIN_BATCHING_NODE_COUNT || nodeCount <= coreCount
            ? 0
            : computeMinIterationUs((double) nodeCount / coreCount);
    if (budgetMib >= LATENCY_RESIDENT_MIB && nodeCount <= MAX_LATENCY_NODES_PER_CORE * coreCount) {
      return new JvmSizing("latency", heapMib, coresPerNode, minIterationUs);
    }
    return new JvmSizing(
        "compact",
        Math.max(MIN_COMPACT_HEAP_MIB, Math.min(budgetMib - COMPACT_NON_HEAP_MIB, heapMib)),
        coresPerNode,
        minIterationUs);
  }

  private static int computeMinIterationUs(double nodesPerCore) {
    return (int)
        (nodesPerCore <= MAX_LATENCY_NODES_PER_CORE
            ? MIN_ITERATION_US + ITERATION_US_PER_EXCESS_NODE_OF_A_CORE * (nodesPerCore - 1)
            : Math.min(
                MAX_DENSE_ITERATION_US, DENSE_ITERATION_US_PER_NODE_OF_A_CORE * nodesPerCore));
  }
}
