package dev.tenure.client;

import dev.tenure.RefusalCode;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The callback of a submission, which submits it again while that cannot run the event twice: after
 * a refusal, or with an idempotency key.
 */
final class RetryingCall implements Consumer<Completion> {
  /** Ends the last retry before a key that the first call committed can expire. */
  static final Duration MAX_TIMEOUT = Duration.ofMinutes(4);

  private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NS = TimeUnit.SECONDS.toNanos(1);

  private final Connection connection;
  private final Submission submission;
  private final long deadlineNs;
  private final Consumer<Completion> callback;
  private long backoffNs = MIN_BACKOFF_NS;

  RetryingCall(
      Connection connection,
      Submission submission,
      Duration timeout,
      Consumer<Completion> callback) {
    this.connection = connection;
    this.submission = submission;
    this.deadlineNs = connection.getNowNs() + timeout.toNanos();
    this.callback = callback;
  }

  @Override
  public void accept(Completion completion) {
    if (!isRetryable(completion) || connection.isClosed()) {
      callback.accept(completion);
      return;
    }
    long retryAfterNs = TimeUnit.MILLISECONDS.toNanos(completion.getRefusal().retryAfterMs());
    long delayNs = Math.max(backoffNs, retryAfterNs);
    backoffNs = Math.min(2 * backoffNs, MAX_BACKOFF_NS);
    if (isPastDeadline(delayNs)) {
      callback.accept(completion);
    } else {
      connection.scheduleRetry(delayNs, () -> submitAgain(completion));
    }
  }

  private boolean isRetryable(Completion completion) {
    return switch (completion.status()) {
      case REFUSED -> completion.getRefusal().getCode().isRetryable();
      case UNKNOWN -> submission.idempotencyKey() != null;
      case COMMITTED, REJECTED, EXPIRED, KEY_MISMATCH -> false;
    };
  }

  private void submitAgain(Completion previous) {
    if (isPastDeadline(0)) {
      callback.accept(previous);
      return;
    }
    try {
      boolean followsOverload =
          previous.status() == Completion.Status.REFUSED
              && previous.getRefusal().getCode() == RefusalCode.OVERLOADED;
      connection.submit(submission.withFollowsOverload(followsOverload), this);
    } catch (IllegalStateException unused) {
      callback.accept(previous); // The client was closed meanwhile.
    }
  }

  private boolean isPastDeadline(long delayNs) {
    return connection.getNowNs() + delayNs - deadlineNs > 0;
  }
}
