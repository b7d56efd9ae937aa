package dev.tenure.server;

/** How many event loops a node runs. */
public final class LoopCount {
  /** The environment variable that overrides how many of the machine's cores a node counts on. */
  public static final String CORE_COUNT_VARIABLE = "TENURE_CORE_COUNT";

  /** The kernel's network work, the log threads and the collector need a share of the cores. */
  private static final int MIN_RESERVED_CORES = 2;

  private static final int CORES_PER_RESERVED_CORE = 4;
  private static final long MIN_HEAP_BYTES_PER_LOOP = 512 << 20;

  /** One I/O thread serves all loops, and more loops share fewer log entries and syncs. */
  private static final int MAX_DEFAULT_COUNT = 16;

  private LoopCount() {}

  /** Returns the default of a new node in this JVM. */
  private static int computeDefault() {
    String coreCount = System.getenv(CORE_COUNT_VARIABLE);
    Runtime runtime = Runtime.getRuntime();
    return computeDefault(
        coreCount == null || coreCount.isEmpty()
            ? runtime.availableProcessors()
            : Integer.parseInt(coreCount),
        runtime.maxMemory());
  }

  static int computeDefault(int coreCount, long heapBytes) {
    int reservedCount = Math.max(MIN_RESERVED_CORES, coreCount / CORES_PER_RESERVED_CORE);
    return Math.clamp(
        Math.min(coreCount - reservedCount, heapBytes / MIN_HEAP_BYTES_PER_LOOP),
        1,
        MAX_DEFAULT_COUNT);
  }

  /**
   * Returns the count to start with.
   *
   * @param requestedCount that of {@code --loops}, or 0 without it
   * @param storedCount that of the data directory, or 0 if it holds no cluster
   */
  static int chooseCount(int requestedCount, int storedCount) {
    if (requestedCount == 0) {
      return storedCount == 0 ? computeDefault() : storedCount;
    }
    requireStoredLoops(requestedCount, storedCount);
    return requestedCount;
  }

  /** Throws if {@code --loops} was given, and is below {@code storedCount}. */
  public static void requireStoredLoops(int requestedCount, int storedCount) {
    if (requestedCount > 0 && requestedCount < storedCount) {
      throw new IllegalArgumentException(
          ("--loops is %d, but the data directory holds %d loops. Nothing was changed. To run fewer,"
                  + " replace the node with one that has an empty data directory")
              .formatted(requestedCount, storedCount));
    }
  }
}
