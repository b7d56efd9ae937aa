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

  @Override
  public String toString() {
    return label;
  }
}
