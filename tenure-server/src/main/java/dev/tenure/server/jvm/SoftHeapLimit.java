package dev.tenure.server.jvm;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Applies {@code -XX:SoftMaxHeapSize} to the old generation of the serial collector, which ignores
 * that flag and grows to {@code -Xmx} before it collects. Hundreds of nodes on one machine can then
 * have a limit that suits the largest of them. It is off by default, because each collection pauses
 * the node; see journal/catalog-import.md.
 */
public final class SoftHeapLimit {
  private static final long CHECK_INTERVAL_MS = 200;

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
            ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("Tenured Gen"))
                .forEach(pool -> scheduleChecks(pool, limitBytes)));
  }

  /** Live data near or above the limit may grow by a third between collections. */
  void checkOccupancy() {
    if (usedBytes.getAsLong() > Math.max(limitBytes, liveBytes + liveBytes / 3)) {
      fullCollection.run();
      liveBytes = usedBytes.getAsLong();
    }
  }

  private static void scheduleChecks(MemoryPoolMXBean pool, long limitBytes) {
    SoftHeapLimit limit =
        new SoftHeapLimit(limitBytes, () -> pool.getUsage().getUsed(), System::gc);
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("tenure-heap-limit").daemon().factory())
            .scheduleWithFixedDelay(
                limit::checkOccupancy, CHECK_INTERVAL_MS, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }
}
