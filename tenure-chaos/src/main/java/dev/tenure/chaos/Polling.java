package dev.tenure.chaos;

import dev.tenure.testkit.history.Violation;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Blocking waits. A condition that a repaired cluster never meets is a violation of progress. */
public final class Polling {
  /** Far above any expected duration, so that a slow machine causes no violation. */
  static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** A condition that may query the cluster. */
  @FunctionalInterface
  public interface Condition {
    boolean isMet() throws IOException;
  }

  private Polling() {}

  public static void waitUntil(String description, Condition condition) throws IOException {
    waitUntil(description, POLL_INTERVAL, condition);
  }

  static void waitUntil(String description, Duration pollInterval, Condition condition)
      throws IOException {
    long startNs = System.nanoTime();
    while (!condition.isMet()) {
      if (System.nanoTime() - startNs > PROGRESS_TIMEOUT.toNanos()) {
        throw new Violation(
            "progress",
            "timed out after %d s waiting until %s"
                .formatted(PROGRESS_TIMEOUT.toSeconds(), description));
      }
      sleepFor(pollInterval);
    }
  }

  static void sleepFor(Duration duration) {
    sleepUntil(System.nanoTime() + duration.toNanos());
  }

  static void sleepUntil(long deadlineNs) {
    while (deadlineNs - System.nanoTime() > 0) {
      LockSupport.parkNanos(deadlineNs - System.nanoTime());
    }
  }
}
