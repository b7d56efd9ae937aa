package dev.tenure.server.jvm;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.LongSupplier;

/** The methods that wait for the JIT compilers. Their time shows whether any are left. */
public final class CompilerQueue {
  /** A compilation counts only once it has ended, and few take longer than this. */
  static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private static final int MAX_IDLE_PERCENT = 20;

  private CompilerQueue() {}

  /** Waits until the compilers are nearly idle, or for {@code timeout}. */
  public static void awaitEmptyQueue(Duration timeout) throws InterruptedException {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    if (compilers != null && compilers.isCompilationTimeMonitoringSupported()) {
      awaitEmptyQueue(timeout, compilers::getTotalCompilationTime);
    }
  }

  static void awaitEmptyQueue(Duration timeout, LongSupplier compilationTimeMs)
      throws InterruptedException {
    for (long poll = 0; poll < timeout.dividedBy(POLL_INTERVAL); poll++) {
      long startMs = compilationTimeMs.getAsLong();
      Thread.sleep(POLL_INTERVAL);
      long busyMs = compilationTimeMs.getAsLong() - startMs;
      if (100 * busyMs <= MAX_IDLE_PERCENT * POLL_INTERVAL.toMillis()) {
        return;
      }
    }
  }
}
