package dev.tenure.core.refusal;

import dev.tenure.RefusalCode;

/**
 * The mechanism that refused an event, with the code that callers see and the default delay before
 * a retry. Stored outcomes depend on the order of the constants.
 */
public enum RefusalCause {
  /** A refusal that was stored as text alone, before format 5. */
  UNSPECIFIED(RefusalCode.UNSPECIFIED, 100),
  /** A shard's queue of events that wait to start. */
  ADMISSION_QUEUE(RefusalCode.OVERLOADED, 100),
  /** Too many events wait for access. The shard still has capacity for other events. */
  ACCESS_QUEUE(RefusalCode.OVERLOADED, 100),
  /** Another shard has too many unanswered prepares. */
  PREPARE_BACKLOG(RefusalCode.OVERLOADED, 100),
  NO_WORKER(RefusalCode.OVERLOADED, 1_000),
  /** A node has no memory for more large events, fetches or results. */
  MEMORY(RefusalCode.OVERLOADED, 1_000),
  /** A limit of the client, which did not send the request's payload. */
  CLIENT_LIMIT(RefusalCode.OVERLOADED, 100),
  DEADLINE(RefusalCode.DEADLINE_EXCEEDED, 100),
  /** Every plan of a follow-up's long try was stale. */
  STARVATION(RefusalCode.DEADLINE_EXCEEDED, 1_000),
  /** A follow-up reached its time limit in a run whose reads were not valid. */
  STALE_OVERRUN(RefusalCode.DEADLINE_EXCEEDED, 1_000),
  /** A shard's leader does not answer, and no replica has reported the loss of the majority. */
  SILENT_SHARD(RefusalCode.DEADLINE_EXCEEDED, 1_000),
  NO_MAJORITY(RefusalCode.NO_MAJORITY, 1_000),
  NOT_CONNECTED(RefusalCode.NOT_CONNECTED, 0),
  STORAGE_FULL(RefusalCode.STORAGE_FULL, 10_000),
  /** The plan's part on another shard exceeds a message. Another coordinator may succeed. */
  FOOTPRINT_SIZE(RefusalCode.TOO_LARGE, 0),
  /** The request, or the event's writes and result, exceed a limit on any coordinator. */
  EVENT_SIZE(RefusalCode.TOO_LARGE, 0),
  /** A run used up its steps. A run with a larger budget could complete. */
  STEP_LIMIT(RefusalCode.LIMIT_EXCEEDED, 0),
  /** A run exceeded any other limit, or its node cannot run the application. */
  RUN_LIMIT(RefusalCode.LIMIT_EXCEEDED, 0),
  /** The payload is pinned to an application that the cluster no longer runs. */
  STALE_APPLICATION(RefusalCode.ABORTED, 0),
  /** A look-up, a suspension or a change of leader ended the attempt. */
  ABORTED(RefusalCode.ABORTED, 0),
  CLOSED(RefusalCode.CLOSED, 0),
  INTERNAL_ERROR(RefusalCode.INTERNAL_ERROR, 0),
  /** The event publishes to a topic that has a full backlog. */
  BACKLOG_FULL(RefusalCode.STORAGE_FULL, 1_000),
  FORBIDDEN(RefusalCode.FORBIDDEN, 0);

  private final RefusalCode code;
  private final int retryAfterMs;

  RefusalCause(RefusalCode code, int retryAfterMs) {
    this.code = code;
    this.retryAfterMs = retryAfterMs;
  }

  public RefusalCode getCode() {
    return code;
  }

  /** Returns a refusal with this cause and its default delay. */
  public Refusal createRefusal(String reason) {
    return new Refusal(this, reason, retryAfterMs, /* applicationDigest= */ 0);
  }
}
