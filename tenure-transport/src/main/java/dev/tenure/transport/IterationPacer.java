package dev.tenure.transport;

import java.util.concurrent.locks.LockSupport;

/**
 * Trades latency for CPU under load, by giving the iterations of a loop a minimum duration.
 *
 * <p>While the loop sleeps here it is not blocked on its sockets, so senders pay for no wake-up,
 * and the next iteration shares its writes and its log sync among all the input that accumulated.
 * The delay is zero at low message rates, and then grows in proportion to the rate, up to a
 * maximum.
 */
final class IterationPacer {
  private static final long RATE_WINDOW_NS = 20_000_000;
  private static final double MIN_MESSAGES_PER_SECOND = 2_000;
  private static final double FULL_DELAY_MESSAGES_PER_SECOND = 15_000;

  private final long maxDelayNs;
  private long windowStartNs = System.nanoTime();
  private long iterationStartNs = windowStartNs;
  private long windowMessageCount;
  private long delayNs;

  IterationPacer(long maxDelayNs) {
    this.maxDelayNs = maxDelayNs;
  }

  void countMessage() {
    windowMessageCount++;
  }

  void awaitNextIteration() {
    if (maxDelayNs > 0) {
      LockSupport.parkNanos(computeSleepNs(System.nanoTime()));
    }
  }

  /** Returns how long to sleep after an iteration that ends at {@code nowNs}. */
  long computeSleepNs(long nowNs) {
    long windowNs = nowNs - windowStartNs;
    if (windowNs >= RATE_WINDOW_NS) {
      delayNs = computeDelayNs(windowMessageCount * 1e9 / windowNs);
      windowStartNs = nowNs;
      windowMessageCount = 0;
    }
    long sleepNs = Math.clamp(iterationStartNs + delayNs - nowNs, 0, delayNs);
    iterationStartNs = nowNs + sleepNs;
    return sleepNs;
  }

  private long computeDelayNs(double messagesPerSecond) {
    return messagesPerSecond < MIN_MESSAGES_PER_SECOND
        ? 0
        : (long) (maxDelayNs * Math.min(1, messagesPerSecond / FULL_DELAY_MESSAGES_PER_SECOND));
  }
}
