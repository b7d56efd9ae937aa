package dev.tenure.core.hook;

/** Why a run was ended before its code returned. */
public enum AbortReason {
  /** The view lacks remote state, or contradicted itself. */
  CACHE_MISS,
  /** The run has to be repeated off the event loop. */
  NEEDS_WORKER,
  /** The run used up its step budget on a worker. */
  STEPS_EXHAUSTED,
  /** The run exceeded another limit, which {@link RunScope#getAbortMessage} names. */
  LIMIT_EXCEEDED,
  /** The node cannot run the event, whose code is not at fault. A follow-up is retried. */
  NODE_FAILURE,
  /** The run needs an index that is not built. The event is refused, and a follow-up is retried. */
  INCOMPLETE_INDEX
}
