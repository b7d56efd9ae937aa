package dev.tenure.client;

import dev.tenure.core.topic.TopicResponse;
import dev.tenure.core.topic.TopicResponse.FailureKind;

/** An operation on a subscription has failed. Every such operation may be repeated. */
public final class SubscriptionException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final FailureKind kind;

  SubscriptionException(String message, FailureKind kind) {
    super(message);
    this.kind = kind;
  }

  /** Returns the exception that stands for {@code failure}. Not for applications. */
  public static RuntimeException convertFailure(TopicResponse.Failure failure) {
    return switch (failure.kind()) {
      case INVALID -> new IllegalArgumentException(failure.reason());
      case CLOSED -> new IllegalStateException(failure.reason());
      case NO_SUBSCRIPTION, LEASE_LOST, UNAVAILABLE, FORBIDDEN ->
          new SubscriptionException(failure.reason(), failure.kind());
    };
  }

  boolean isUnavailable() {
    return kind == FailureKind.UNAVAILABLE;
  }

  /** Returns whether the subscription does not exist. */
  public boolean isSubscriptionMissing() {
    return kind == FailureKind.NO_SUBSCRIPTION;
  }

  /** Returns whether the client's token is revoked, or lacks the role {@code subscriber}. */
  public boolean isForbidden() {
    return kind == FailureKind.FORBIDDEN;
  }
}
