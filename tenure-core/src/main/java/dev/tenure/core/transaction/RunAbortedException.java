package dev.tenure.core.transaction;

/**
 * Unwinds the stack of an aborted run. Application code may catch it, so the abort itself is
 * recorded in the {@link Transaction}.
 */
public final class RunAbortedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  RunAbortedException() {
    super("this run of the event was aborted", null, false, false);
  }
}
