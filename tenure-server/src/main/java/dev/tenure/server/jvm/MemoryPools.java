package dev.tenure.server.jvm;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Periodic checks of this JVM's memory pools. */
final class MemoryPools {
  private MemoryPools() {}

  /** Returns the source of the bytes used in {@code poolName}, if the collector has that pool. */
  static Optional<LongSupplier> findUsedBytes(String poolName) {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals(poolName))
        .findAny()
        .map(pool -> () -> pool.getUsage().getUsed());
  }

  /**
   * Runs {@code check} on a new daemon thread, with a pause of {@code interval} before each run.
   */
  static void scheduleChecks(String threadName, Duration interval, Runnable check) {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(threadName).daemon().factory())
            .scheduleWithFixedDelay(
                check, interval.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
  }
}
