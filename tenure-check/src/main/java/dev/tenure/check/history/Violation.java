package dev.tenure.check.history;

/** Evidence that a promise was broken. */
public record Violation(Promise promise, String evidence) {
  /** What the requirements and the manual promise. docs/faults.md states each. */
  public enum Promise {
    DURABILITY,
    SERIALIZABILITY,
    DEADLINE,
    ACYCLIC_OWNERSHIP,
    NO_EFFECT_WITHOUT_COMMIT,
    EXACTLY_ONCE,
    ONE_OUTCOME,
    UNKNOWN_ONLY_IN_OUTAGE,
    RESOLVABLE_OUTCOME,
    DOCUMENTED_ANSWER,
    ESCROW,
    FOLLOW_UPS,
    MESSAGES,
    RECOVERY
  }

  @Override
  public String toString() {
    return promise + ": " + evidence;
  }
}
