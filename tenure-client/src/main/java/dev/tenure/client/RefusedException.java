package dev.tenure.client;

import dev.tenure.RefusalCode;
import java.time.Duration;

/** The runtime refused an event. It has not taken effect and never will, so retrying is safe. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final RefusalCode code;
  private final Duration retryAfter;

  RefusedException(Outcome.Refused<?> refused) {
    super(refused.reason());
    this.code = refused.code();
    this.retryAfter = refused.retryAfter();
  }

  public RefusalCode getCode() {
    return code;
  }

  /** Returns how long to wait before a retry, if the code is retryable. */
  public Duration getRetryAfter() {
    return retryAfter;
  }
}
