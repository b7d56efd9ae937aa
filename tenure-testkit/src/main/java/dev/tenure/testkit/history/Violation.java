package dev.tenure.testkit.history;

import java.util.Collection;
import java.util.stream.Collectors;

/** A checker found that a history or a cluster's state breaks one of Tenure's guarantees. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1L;

  /** Creates a violation of the guarantee named {@code property}, such as "exactly once". */
  public Violation(String property, String evidence) {
    super(property + ": " + evidence);
  }

  /** Creates a violation whose message lists {@code details}, one on each line. */
  public Violation(String property, String evidence, Collection<?> details) {
    this(
        property,
        evidence + details.stream().map(detail -> "\n  " + detail).collect(Collectors.joining()));
  }
}
