package dev.tenure.core.log;

import java.util.concurrent.TimeUnit;

/**
 * Spaces syncs in proportion to their duration. A batch that waits in a saturated device's queue is
 * sealed, whereas one that waits here still collects records.
 */
final class SyncPacer {
  /** Keeps one stall from lengthening the pauses after it. */
  private static final long MAX_SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final int SMOOTHING_SAMPLE_COUNT = 8;

  private final int pausePercent;
  private long meanSyncNs;
  private long lastSyncEndNs;

  SyncPacer(int pausePercent) {
    this.pausePercent = pausePercent;
  }

  void recordSync(long startNs, long endNs) {
    meanSyncNs += (Math.min(endNs - startNs, MAX_SAMPLE_NS) - meanSyncNs) / SMOOTHING_SAMPLE_COUNT;
    lastSyncEndNs = endNs;
  }

  /** Returns how long the next sync should wait, which is zero or negative if it may start. */
  long getRemainingPauseNs(long nowNs) {
    long pauseNs = meanSyncNs * pausePercent / 100;
    return pauseNs == 0 ? 0 : pauseNs - (nowNs - lastSyncEndNs);
  }
}
