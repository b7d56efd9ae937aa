package dev.tenure.core.hook;

/** Unwinds the stack of an aborted run. The reason is in the {@link RunScope}. */
public final class RunAbortedError extends Error {
  private static final long serialVersionUID = 1L;

  RunAbortedError() {
    super("the run was aborted", null, false, false);
  }
}
