package dev.tenure.chaos;

import dev.tenure.client.Outcome;
import dev.tenure.testkit.history.OutcomeChecker;
import dev.tenure.testkit.history.Violation;
import java.time.Duration;

/** Checks and describes the outcomes of single requests. */
final class Outcomes {
  private Outcomes() {}

  /** Checks that {@code outcome}, which has just arrived, met the deadline of its request. */
  static void checkDeadline(long sentNs, Outcome<?> outcome) {
    Duration latency = Duration.ofNanos(System.nanoTime() - sentNs);
    if (latency.compareTo(OutcomeChecker.DEADLINE) > 0) {
      throw new Violation(
          "deadline",
          "a request was %s after %d ms".formatted(describeOutcome(outcome), latency.toMillis()));
    }
  }

  static String describeOutcome(Outcome<?> outcome) {
    return switch (outcome) {
      case Outcome.Committed<?> _ -> "committed";
      case Outcome.Rejected<?> rejected -> "rejected (" + rejected.exception() + ")";
      case Outcome.Refused<?> refused -> "refused (" + refused.reason() + ")";
      case Outcome.Unknown<?> unknown -> "unknown (" + unknown.reason() + ")";
    };
  }
}
