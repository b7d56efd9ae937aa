package dev.tenure.server.cli;

import java.util.concurrent.TimeUnit;

/** Prints how many contexts a long command has reached, every few seconds. */
final class CountReporter {
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  private long lastReportNs = System.nanoTime();

  void reportCount(long contextCount) {
    if (System.nanoTime() - lastReportNs >= INTERVAL_NS) {
      lastReportNs = System.nanoTime();
      System.err.printf("%d contexts so far%n", contextCount);
    }
  }
}
