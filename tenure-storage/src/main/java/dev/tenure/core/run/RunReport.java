package dev.tenure.core.run;

import dev.tenure.core.unit.ContextKey;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/**
 * What the node logs and counts if a run turns out to be the final one of its event.
 *
 * @param target null only in {@link #EMPTY}
 * @param isDeadLetter whether the run turns its follow-up into a dead letter
 */
public record RunReport(
    int methodId,
    @Nullable ContextKey target,
    boolean isDeadLetter,
    List<Line> lines,
    @Nullable UndeclaredException undeclaredException) {
  /** The report of a system event, and of a client's event that has nothing to log. */
  public static final RunReport EMPTY = new RunReport(0, null, false, List.of(), null);

  /** A line that the application has logged. */
  public record Line(Level level, String loggerName, String message) {}

  /**
   * An exception that left the application's code, and that the application does not declare.
   *
   * @param stackTrace runs no application code. It is null if the exception was too frequent for
   *     its frames to be read
   */
  public record UndeclaredException(String className, @Nullable Supplier<String> stackTrace) {}
}
