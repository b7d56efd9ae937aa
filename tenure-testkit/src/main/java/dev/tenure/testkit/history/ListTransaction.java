package dev.tenure.testkit.history;

import java.util.List;

/**
 * Reads of and appends to numbered lists, as one event. No value is appended twice in a history.
 *
 * <p>Its result, whether it commits or is rejected, is a {@code List<List<Integer>>} with what each
 * read saw.
 *
 * @param isRolledBack whether the event throws after its last step
 */
public record ListTransaction(List<Step> steps, boolean isRolledBack) {
  /** One access to the list with number {@code key}. */
  public sealed interface Step {
    int key();
  }

  /** Reads the whole list. */
  public record Read(int key) implements Step {}

  /** Appends {@code value} to the list. */
  public record Append(int key, int value) implements Step {}
}
