package dev.tenure.instrument;

import dev.tenure.core.hook.RunAbortedError;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** An application breaks the class rules. Each violation names the field or method and a remedy. */
public final class InvalidApplicationException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;
  private static final int MAX_VIOLATIONS_IN_MESSAGE = 30;

  InvalidApplicationException(Collection<String> violations) {
    super(formatMessage(violations));
  }

  InvalidApplicationException(String violation, Throwable cause) {
    this(List.of(violation));
    initCause(cause);
  }

  /** Returns whether another node, with more memory or a larger stack, might load the same code. */
  boolean dependsOnNode() {
    return getCause() instanceof RunAbortedError || getCause() instanceof VirtualMachineError;
  }

  static void throwIfAny(Collection<String> violations) {
    if (!violations.isEmpty()) {
      throw new InvalidApplicationException(violations);
    }
  }

  private static String formatMessage(Collection<String> violations) {
    int omittedCount = violations.size() - MAX_VIOLATIONS_IN_MESSAGE;
    return violations.stream()
        .limit(MAX_VIOLATIONS_IN_MESSAGE)
        .collect(
            Collectors.joining(
                "\n  ",
                "the application cannot be loaded:\n  ",
                omittedCount > 0 ? "\n  and " + omittedCount + " more" : ""));
  }
}
