package dev.tenure.core.deployment;

import dev.tenure.core.schema.SchemaException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The reasons to refuse a deployment, less those that the operator gave {@link Confirmations} for.
 */
final class Problems {
  private final DroppedNames droppedNames;
  private final DroppedNames reusedNames;

  /** A set, because every subclass reports the problems of an inherited member. */
  private final Set<String> messages = new LinkedHashSet<>();

  Problems(DroppedNames droppedNames, DroppedNames reusedNames) {
    this.reusedNames = reusedNames;
    this.droppedNames = droppedNames;
  }

  boolean isDropped(String className, String displayName) {
    return droppedNames.matchName(className, displayName);
  }

  void report(String message) {
    messages.add(message);
  }

  /**
   * Reports a change to the class with the stored name {@code className}. {@code purpose} says what
   * dropping {@code displayName} does, as in "To give up its state".
   */
  void reportUnlessDropped(String className, String displayName, String problem, String purpose) {
    if (!isDropped(className, displayName)) {
      reportUnconfirmedChange(displayName, problem, purpose);
    }
  }

  /** Like {@link #reportUnlessDropped}, for the method {@code displayName}. */
  void reportUnlessMethodDropped(
      String className, String displayName, String problem, String purpose) {
    if (!droppedNames.matchName(className, displayName, DroppedNames.METHOD_SUFFIX)) {
      reportUnconfirmedChange(displayName, problem, purpose);
    }
  }

  /** Reports that the stored values of the field {@code displayName} would be read again. */
  void reportUnlessReused(String className, String displayName, String alternative) {
    if (!reusedNames.matchName(className, displayName)) {
      report(
          "%s was removed by an earlier version, and its stored values would return. To let it start empty, %s. To keep them, run 'tenure deploy' with --reuse-stored %s."
              .formatted(displayName, alternative, displayName));
    }
  }

  private void reportUnconfirmedChange(String displayName, String problem, String purpose) {
    report(
        "%s %s %s, run 'tenure deploy' with --drop %s."
            .formatted(displayName, problem, purpose, displayName));
  }

  void throwIfAny() {
    messages.addAll(droppedNames.describeAmbiguities());
    messages.addAll(reusedNames.describeAmbiguities());
    if (!messages.isEmpty()) {
      throw new SchemaException(List.copyOf(messages));
    }
  }
}
