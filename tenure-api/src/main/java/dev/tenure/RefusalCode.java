package dev.tenure;

/** Why the runtime refused an event. A refused event has not taken effect and never will. */
public enum RefusalCode {
  /** A shard, a node or the client had more work than it could finish in time. */
  OVERLOADED(true),
  /** The event was not decided within its deadline. */
  DEADLINE_EXCEEDED(true),
  /** A shard that the event needs has no majority of its replicas. */
  NO_MAJORITY(true),
  /** The client's credentials or cluster id do not match the nodes'. */
  NOT_CONNECTED(false),
  /** A node has reached its storage limit. */
  STORAGE_FULL(true),
  /** The request, or what the event reads, writes or returns, exceeds a limit in bytes. */
  TOO_LARGE(false),
  /**
   * The event's code exceeded a limit on steps, time, memory or depth, or its node cannot run it.
   */
  LIMIT_EXCEEDED(false),
  /**
   * A look-up, a deployment or a change of leader ended the event before it was decided, or it
   * needs an index that is not built yet.
   */
  ABORTED(true),
  /** The client was closed. */
  CLOSED(false),
  /** The runtime has a defect. The node's log has the stack trace. */
  INTERNAL_ERROR(false),
  /** The refusal has no code, as when a version before format 5 stored it. */
  UNSPECIFIED(true),
  /** The token is revoked, lacks a role that the method requires, or is read-only. */
  FORBIDDEN(false);

  private final boolean isRetryable;

  RefusalCode(boolean isRetryable) {
    this.isRetryable = isRetryable;
  }

  /** Returns whether the same call can succeed later, with no change to the program. */
  public boolean isRetryable() {
    return isRetryable;
  }
}
