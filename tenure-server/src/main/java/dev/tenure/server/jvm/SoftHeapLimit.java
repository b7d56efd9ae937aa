package dev.tenure.server.jvm;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Applies {@code -XX:SoftMaxHeapSize} to the old generation of the serial collector, which ignores
 * that flag and grows to {@code -Xmx} before it collects. Hundreds of nodes on one machine can then
 * have a limit that suits the largest of them. It is off by default, because each collection pauses
 * the node; see journal/catalog-import.md.
 */
public final class SoftHeapLimit {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  private final long limitBytes;
  private final LongSupplier usedBytes;
  private final Runnable fullCollection;
  private long liveBytes;

  SoftHeapLimit(long limitBytes, LongSupplier usedBytes, Runnable fullCollection) {
    this.limitBytes = limitBytes;
    this.usedBytes = usedBytes;
    this.fullCollection = fullCollection;
  }

  /** Does nothing unless the collector is serial and the command line has the flag. */
  public static void start() {
    JvmFlags.findSize("SoftMaxHeapSize")
        .ifPresent(limitBytes ->
            MemoryPools.findUsedBytes("Tenured Gen")
                .ifPresent(usedBytes -> scheduleChecks(limitBytes, usedBytes)));
  }

  /** Live data near or above the limit may grow by a third between collections. */
  void checkOccupancy() {
    if (usedBytes.getAsLong() > Math.max(limitBytes, liveBytes + liveBytes / 3)) {
      fullCollection.run();
      liveBytes = usedBytes.getAsLong();
    }
  }

  private static void scheduleChecks(long limitBytes, LongSupplier usedBytes) {
    SoftHeapLimit limit = new SoftHeapLimit(limitBytes, usedBytes, System::gc);
    MemoryPools.scheduleChecks("tenure-heap-limit", CHECK_INTERVAL, limit::checkOccupancy);
  }
}
