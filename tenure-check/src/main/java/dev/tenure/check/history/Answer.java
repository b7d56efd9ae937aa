package dev.tenure.check.history;

import dev.tenure.check.application.Result;
import org.jspecify.annotations.Nullable;

/**
 * One call or look-up, and what came back.
 *
 * @param httpNode the node that was asked over HTTP, or {@link #JAVA_CLIENT}
 * @param result the event's reads, unless the answer has none
 * @param detail the reason or the exception's class and message
 */
public record Answer(
    Interval interval,
    int httpNode,
    boolean isLookUp,
    Status status,
    @Nullable Result result,
    String detail,
    @Nullable String requestId) {
  public static final int JAVA_CLIENT = -1;

  /** Returns whether an HTTP response lacks its result or its exception's fields. */
  public boolean hasDecodingError() {
    return detail.contains("\"decoding_error\":");
  }

  /**
   * Returns whether this is a call that may have started the event after {@code timeUs}. A paused
   * node may do so after its HTTP client has timed out.
   */
  boolean mayRunAfter(long timeUs) {
    return !isLookUp
        && status != Status.REFUSED
        && status != Status.NOT_SENT
        && (interval.endUs() >= timeUs || status == Status.NO_RESPONSE);
  }

  /** The documented outcomes, and three failures to get one. */
  public enum Status {
    COMMITTED,
    REJECTED,
    REFUSED,
    KEY_MISMATCH,
    UNKNOWN,
    EXPIRED,
    /** The node reported that it sent no event. */
    NOT_SENT,
    /** The connection failed or timed out. */
    NO_RESPONSE,
    /** A response that the manual does not allow for a valid request. */
    ERROR;

    public boolean isFinal() {
      return this == COMMITTED || this == REJECTED || this == REFUSED || this == KEY_MISMATCH;
    }

    public boolean isRetryable() {
      return this == UNKNOWN || this == NOT_SENT || this == NO_RESPONSE;
    }
  }
}
