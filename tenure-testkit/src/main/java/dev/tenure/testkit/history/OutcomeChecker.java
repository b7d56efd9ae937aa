package dev.tenure.testkit.history;

import java.time.Duration;
import java.util.List;

/** Checks that every request of a history was answered within the deadline, and was resolved. */
public final class OutcomeChecker {
  public static final Duration DEADLINE = Duration.ofSeconds(10);

  private OutcomeChecker() {}

  public static void checkHistory(List<? extends Operation<?>> history) {
    for (Operation<?> operation : history) {
      long latencyNs = operation.answeredNs() - operation.sentNs();
      if (latencyNs > DEADLINE.toNanos()) {
        throw new Violation(
            "deadline", "answered after " + latencyNs / 1_000_000 + " ms: " + operation);
      }
      if (operation.status() == Operation.Status.UNKNOWN) {
        throw new Violation("exactly once", "no look-up resolved " + operation);
      }
    }
  }

  /**
   * Checks that a cluster without faults executed each of {@code operations} and answered directly.
   */
  public static void checkAllExecuted(List<? extends Operation<?>> operations) {
    for (Operation<?> operation : operations) {
      if (!operation.isExecuted() || operation.resolvedNs() != operation.answeredNs()) {
        throw new Violation(
            "progress", "a healthy cluster answered refused or unknown: " + operation);
      }
    }
  }
}
