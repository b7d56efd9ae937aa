package dev.tenure.transport;

/**
 * Turns the cost of recent socket writes into an interval, which is zero while they take less than
 * a share of one core, and rises while they take more. A write counts with the measured duration of
 * a small one.
 */
final class WriteBudget {
  static final long WINDOW_NS = 20_000_000;

  /** This part of the maximum lets an interval of zero grow, and a small one return to zero. */
  private static final double OFFSET_SHARE = 0.04;

  /** A larger write mostly pays for its bytes, which batching does not save. */
  private static final int SMALL_WRITE_BYTES = 8 << 10;

  /** A longer write has lost its core. */
  private static final long MAX_WRITE_COST_NS = 200_000;

  private static final int MEAN_SAMPLE_COUNT = 64;

  private final long maxIntervalNs;
  private long meanWriteCostNs;
  private int windowWriteCount;
  private volatile long intervalNs;

  WriteBudget(long maxIntervalNs) {
    this.maxIntervalNs = maxIntervalNs;
  }

  /** Thread-safe. */
  long getIntervalNs() {
    return intervalNs;
  }

  void recordWrite(long durationNs, int byteCount) {
    windowWriteCount++;
    if (byteCount <= SMALL_WRITE_BYTES) {
      long costNs = Math.min(durationNs, MAX_WRITE_COST_NS);
      meanWriteCostNs += (costNs - meanWriteCostNs) / MEAN_SAMPLE_COUNT;
    }
  }

  /** Ends a window of {@code elapsedNs}, whose writes could take {@code coreShare} of it. */
  void finishWindow(long elapsedNs, double coreShare) {
    double usage = windowWriteCount * meanWriteCostNs / (coreShare * elapsedNs);
    // An idle process has one long window, which counts as many.
    double factor = Math.pow(Math.clamp(usage, 0.5, 1.5), (double) elapsedNs / WINDOW_NS);
    double offsetNs = OFFSET_SHARE * maxIntervalNs;
    intervalNs = Math.clamp((long) ((intervalNs + offsetNs) * factor - offsetNs), 0, maxIntervalNs);
    windowWriteCount = 0;
  }
}
