package dev.tenure.server.jvm;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Requests a concurrent collection whenever G1's old generation has grown, so that resident memory
 * follows the live data. G1 by itself waits until garbage fills about half of the heap limit.
 */
public final class OldGenerationMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(60);
  private static final long MIN_GROWTH_BYTES = 4 << 20;
  private static final int MIN_GROWTH_PERCENT = 10;

  private final Runnable collectionRequest;

  /** The lowest occupancy that a check has seen since the last request. */
  private long baselineBytes = Long.MAX_VALUE;

  OldGenerationMonitor(Runnable collectionRequest) {
    this.collectionRequest = collectionRequest;
  }

  /** Does nothing unless the collector is G1 and {@link System#gc} is concurrent. */
  public static void start() {
    if (JvmFlags.isEnabled("ExplicitGCInvokesConcurrent")) {
      MemoryPools.findUsedBytes("G1 Old Gen").ifPresent(OldGenerationMonitor::scheduleChecks);
    }
  }

  void checkOccupancy(long usedBytes) {
    baselineBytes = Math.min(baselineBytes, usedBytes);
    long minGrowthBytes = Math.max(MIN_GROWTH_BYTES, baselineBytes * MIN_GROWTH_PERCENT / 100);
    if (usedBytes - baselineBytes >= minGrowthBytes) {
      baselineBytes = usedBytes;
      collectionRequest.run();
    }
  }

  private static void scheduleChecks(LongSupplier usedBytes) {
    OldGenerationMonitor monitor = new OldGenerationMonitor(System::gc);
    MemoryPools.scheduleChecks(
        "tenure-heap-monitor", CHECK_INTERVAL, () -> monitor.checkOccupancy(usedBytes.getAsLong()));
  }
}
