package dev.tenure.client;

import dev.tenure.core.topic.TopicResponse;
import dev.tenure.core.topic.TopicResponse.FailureKind;

/** An operation on a subscription has failed. Every such operation may be repeated. */
public final class SubscriptionException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final boolean isSubscriptionMissing;

  SubscriptionException(String message, boolean isSubscriptionMissing) {
    super(message);
    this.isSubscriptionMissing = isSubscriptionMissing;
  }

  /** Returns the exception that stands for {@code failure}. Not for applications. */
  public static RuntimeException convertFailure(TopicResponse.Failure failure) {
    return switch (failure.kind()) {
      case INVALID -> new IllegalArgumentException(failure.reason());
      case CLOSED -> new IllegalStateException(failure.reason());
      case NO_SUBSCRIPTION, LEASE_LOST, UNAVAILABLE ->
          new SubscriptionException(
              failure.reason(), failure.kind() == FailureKind.NO_SUBSCRIPTION);
    };
  }

  /** Returns true if the subscription does not exist, and false if a shard is unavailable. */
  public boolean isSubscriptionMissing() {
    return isSubscriptionMissing;
  }
}
