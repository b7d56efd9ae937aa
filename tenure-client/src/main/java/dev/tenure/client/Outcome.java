package dev.tenure.client;

import dev.tenure.RefusalCode;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What became of a request.
 *
 * @param <R> the result type of the event's method
 */
public sealed interface Outcome<R extends @Nullable Object> {
  /**
   * Returns the result of a committed event, or throws the exception that rejected it, checked or
   * not.
   *
   * @throws UnreadableResultException if the event committed with a result that the client cannot
   *     decode
   * @throws RefusedException if the event was refused
   * @throws UnknownOutcomeException if the outcome is unknown
   */
  R getOrThrow();

  /**
   * The event took effect exactly once, and is durable.
   *
   * @param shardCount how many shards the event touched, or 0 if the outcome was read from the log
   */
  record Committed<R extends @Nullable Object>(R result, int shardCount) implements Outcome<R> {
    /**
     * Returns the method's result.
     *
     * @throws UnreadableResultException if the client's classes cannot decode it
     */
    @Override
    public R result() {
      if (result instanceof UnreadableResult unreadable) {
        throw new UnreadableResultException(unreadable.cause());
      }
      return result;
    }

    @Override
    public R getOrThrow() {
      return result();
    }
  }

  /**
   * The application threw {@code exception} on a consistent state, and the event changed nothing.
   *
   * <p>The exception has the class that was thrown, or its nearest superclass that the client has.
   * Its message is truncated to 16,384 characters. A field that cannot be returned or decoded is
   * null, and {@code getSuppressed()} has the reason.
   *
   * @param shardCount as for {@link Committed}
   */
  record Rejected<R extends @Nullable Object>(Throwable exception, int shardCount)
      implements Outcome<R> {
    @Override
    public R getOrThrow() {
      throw Rejected.<RuntimeException>throwUnchecked(RemoteFrames.appendCallerFrames(exception));
    }

    /**
     * Returns the id by which the nodes' logs name the request that {@code exception} rejected. It
     * is present if the exception has the node's stack frames, as every logged one does.
     */
    public static Optional<String> findRequestId(Throwable exception) {
      return RemoteFrames.findRequestId(exception);
    }

    @SuppressWarnings("unchecked")
    private static <E extends Throwable> RuntimeException throwUnchecked(Throwable exception)
        throws E {
      throw (E) exception;
    }
  }

  /**
   * The event has not taken effect and never will, so it is safe to submit it again, with the same
   * idempotency key if it had one.
   *
   * @param reason the explanation for people, whose wording may change
   * @param retryAfter how long to wait before a retry, if {@code code} is retryable
   */
  record Refused<R extends @Nullable Object>(RefusalCode code, String reason, Duration retryAfter)
      implements Outcome<R> {
    /** Creates a refusal without a code. */
    public Refused(String reason) {
      this(RefusalCode.UNSPECIFIED, reason, Duration.ZERO);
    }

    @Override
    public R getOrThrow() {
      throw new RefusedException(this);
    }
  }

  /**
   * Contact was lost while the event was in flight. It may have taken effect, or may still, so
   * resolve it with {@link TenureClient#lookUpOutcome(Unknown)} before submitting it again.
   */
  final class Unknown<R extends @Nullable Object> implements Outcome<R> {
    private final String requestId;
    private final String reason;
    private final boolean isExpired;
    final OutcomeDecoder<R> decoder;

    Unknown(String requestId, String reason, boolean isExpired, OutcomeDecoder<R> decoder) {
      this.isExpired = isExpired;
      this.requestId = requestId;
      this.reason = reason;
      this.decoder = decoder;
    }

    /** Returns the id by which any client of the cluster can look the request up. */
    public String requestId() {
      return requestId;
    }

    public String reason() {
      return reason;
    }

    /** Returns whether the outcome is past its retention, so that no look-up will resolve it. */
    public boolean isExpired() {
      return isExpired;
    }

    @Override
    public R getOrThrow() {
      throw new UnknownOutcomeException(requestId, reason);
    }

    @Override
    public String toString() {
      return "Unknown[requestId=" + requestId + ", reason=" + reason + "]";
    }
  }
}
