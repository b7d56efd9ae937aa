package dev.tenure.transport;

import dev.tenure.core.environment.Channel;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Trades latency for CPU under load, by giving the iterations of a loop a minimum duration.
 *
 * <p>While the loop sleeps here it is not blocked on its sockets, so senders pay for no wake-up,
 * and the next iteration shares its writes and its log sync among all the input that accumulated.
 *
 * <p>The delay grows with the rate of requests that involve other nodes, up to a maximum. That rate
 * is about equal on all nodes, whereas the message rate would slow a hot shard's leader most.
 * Refused requests do not count, since a longer delay would only make events hold access for
 * longer.
 */
final class IterationPacer {
  private static final long RATE_WINDOW_NS = 100_000_000;
  private static final double MIN_REQUESTS_PER_SECOND = 250;
  private static final double FULL_DELAY_REQUESTS_PER_SECOND = 2_000;

  /** The messages that an event with one participant causes. */
  private static final double COMMIT_MESSAGES_PER_REQUEST = 4;

  private final long maxDelayNs;
  private final LongSupplier startedRequestCount;
  private long windowStartNs = System.nanoTime();
  private long iterationStartNs = windowStartNs;
  private long windowStartRequestCount;
  private long commitMessageCount;
  private long delayNs;

  IterationPacer(long maxDelayNs, LongSupplier startedRequestCount) {
    this.startedRequestCount = startedRequestCount;
    this.maxDelayNs = maxDelayNs;
  }

  void countMessage(Channel channel) {
    commitMessageCount += channel == Channel.COMMIT ? 1 : 0;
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
      long requestCount = startedRequestCount.getAsLong() - windowStartRequestCount;
      double distributedCount =
          Math.min((double) requestCount, commitMessageCount / COMMIT_MESSAGES_PER_REQUEST);
      delayNs = computeDelayNs(distributedCount * 1e9 / windowNs);
      windowStartNs = nowNs;
      windowStartRequestCount += requestCount;
      commitMessageCount = 0;
    }
    long sleepNs = Math.clamp(iterationStartNs + delayNs - nowNs, 0, delayNs);
    iterationStartNs = nowNs + sleepNs;
    return sleepNs;
  }

  private long computeDelayNs(double requestsPerSecond) {
    double load =
        (requestsPerSecond - MIN_REQUESTS_PER_SECOND)
            / (FULL_DELAY_REQUESTS_PER_SECOND - MIN_REQUESTS_PER_SECOND);
    return (long) (maxDelayNs * Math.clamp(load, 0, 1));
  }
}
