package dev.tenure.server.storage;

/**
 * Spaces log syncs by the time that they spend in the device's queue. A batch that waits there is
 * sealed, whereas one that waits in the node still collects records. A disk that nobody else uses
 * has almost no queue, and so almost no pause. See journal/pacing.md.
 */
final class SyncPacer {
  /** Keeps one stall from lengthening the pauses after it. */
  private static final long MAX_SAMPLE_NS = 3_000_000;

  private static final int MEAN_SAMPLE_COUNT = 8;

  /** The minimum rises this slowly, so that it follows a device that has become slower. */
  private static final int MINIMUM_SAMPLE_COUNT = 4_096;

  private long meanNs;
  private long minimumNs = MAX_SAMPLE_NS;

  void recordSync(long durationNs) {
    long sampleNs = Math.min(durationNs, MAX_SAMPLE_NS);
    meanNs += (sampleNs - meanNs) / MEAN_SAMPLE_COUNT;
    minimumNs = Math.min(sampleNs, minimumNs + (sampleNs - minimumNs) / MINIMUM_SAMPLE_COUNT);
  }

  long getPauseNs() {
    return Math.max(0, meanNs - minimumNs);
  }
}
