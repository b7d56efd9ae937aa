package dev.tenure.load;

import dev.tenure.client.Outcome;
import java.util.Locale;

/** The kinds of {@link Outcome}. */
public enum OutcomeKind {
  COMMITTED,
  REJECTED,
  REFUSED,
  UNKNOWN;

  private final String label = name().toLowerCase(Locale.ROOT);

  public static OutcomeKind of(Outcome<?> outcome) {
    return switch (outcome) {
      case Outcome.Committed<?> _ -> COMMITTED;
      case Outcome.Rejected<?> _ -> REJECTED;
      case Outcome.Refused<?> _ -> REFUSED;
      case Outcome.Unknown<?> _ -> UNKNOWN;
    };
  }

  /** Returns whether the application decided the outcome. */
  public boolean isAnswer() {
    return this == COMMITTED || this == REJECTED;
  }

  @Override
  public String toString() {
    return label;
  }
}
