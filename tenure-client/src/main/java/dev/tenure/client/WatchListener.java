package dev.tenure.client;

import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Receives the results of a {@link Watch}, one at a time. It may block, and then skips results. */
@FunctionalInterface
public interface WatchListener<R extends @Nullable Object> {
  /** Receives the first result, each different one, and the first after a failure. */
  void onValue(R value);

  /**
   * Receives what {@link TenureClient#call} would throw in place of a result. The watch goes on,
   * unless that is a {@link RefusedException} whose code is not retryable.
   */
  default void onFailure(Throwable failure) {
    LoggerFactory.getLogger(Watch.class).warn("A watched read has failed", failure);
  }
}
