package dev.tenure.core.hook;

/** Why a run was ended before its code returned. */
public enum AbortReason {
  /** The view lacks remote state, or contradicted itself. */
  CACHE_MISS,
  /** The run has to be repeated off the event loop. */
  NEEDS_WORKER,
  /** The run exceeded a limit, which {@link RunScope#getAbortMessage} names. */
  LIMIT_EXCEEDED
}
