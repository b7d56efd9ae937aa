package dev.tenure.client;

import java.lang.reflect.Executable;
import java.time.Duration;

/** Observes the calls of a client, for metrics. */
@FunctionalInterface
public interface RequestListener {
  /**
   * Called on the thread that completes the call's future, so it must not block. An exception that
   * it throws is ignored.
   *
   * @param method the called method or constructor
   * @param duration from the call to its final {@code outcome}, with all retries
   */
  void onOutcome(Executable method, Outcome<?> outcome, Duration duration);
}
