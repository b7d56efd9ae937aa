package dev.tenure.transport;

import java.util.concurrent.locks.LockSupport;

/**
 * Trades latency for CPU under load, by giving the iterations of a loop a minimum duration.
 *
 * <p>While the loop sleeps here it is not blocked on its sockets, so senders pay for no wake-up,
 * and the next iteration shares its writes and its log sync among all the input that accumulated.
 * The delay applies only while the measured message rate would fill a batch.
 */
final class IterationPacer {
  private static final long RATE_WINDOW_NS = 20_000_000;
  private static final int MIN_MESSAGES_PER_DELAY = 4;

  private final long delayNs;
  private long windowStartNs = System.nanoTime();
  private long iterationStartNs = windowStartNs;
  private long windowMessageCount;
  private boolean isUnderLoad;

  IterationPacer(long delayNs) {
    this.delayNs = delayNs;
  }

  void countMessage() {
    windowMessageCount++;
  }

  void awaitNextIteration() {
    if (delayNs > 0) {
      LockSupport.parkNanos(computeSleepNs(System.nanoTime()));
    }
  }

  /** Returns how long to sleep after an iteration that ends at {@code nowNs}. */
  long computeSleepNs(long nowNs) {
    long windowNs = nowNs - windowStartNs;
    if (windowNs >= RATE_WINDOW_NS) {
      isUnderLoad = windowMessageCount * delayNs >= MIN_MESSAGES_PER_DELAY * windowNs;
      windowStartNs = nowNs;
      windowMessageCount = 0;
    }
    long sleepNs = isUnderLoad ? Math.clamp(iterationStartNs + delayNs - nowNs, 0, delayNs) : 0;
    iterationStartNs = nowNs + sleepNs;
    return sleepNs;
  }
}
