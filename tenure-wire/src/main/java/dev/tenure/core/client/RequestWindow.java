package dev.tenure.core.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits the requests that a client may have in the input queue of a slow leader, to about as many
 * as that has lately acknowledged. Even a refusal costs the leader a message, so a longer queue
 * would delay its heartbeats and outlast the requests' timeouts.
 *
 * <p>Messages arrive in order, so one answer acknowledges all earlier requests, and those that are
 * blocked at the leader do not fill the window. With a fast leader it doubles in each round trip.
 */
final class RequestWindow {
  private static final int MIN_CAPACITY = 16;
  private static final long PERIOD_NS = MILLISECONDS.toNanos(250);

  private long sentSequence;
  private long acknowledgedSequence;
  private long period;

  /** The requests that were acknowledged in {@link #period}, and in the one before it. */
  private long currentCount;

  private long previousCount;

  /** The {@code pendingCount} is that of the sent requests that have not completed. */
  boolean isFull(int pendingCount, long nowNs) {
    advancePeriod(nowNs);
    return Math.min(pendingCount, sentSequence - acknowledgedSequence)
        >= MIN_CAPACITY + previousCount + currentCount;
  }

  /** Counts a sent request, and returns its sequence number. */
  long takeSequence() {
    return ++sentSequence;
  }

  void acknowledgeUpTo(long sequence, long nowNs) {
    if (sequence > acknowledgedSequence) {
      advancePeriod(nowNs);
      currentCount += sequence - acknowledgedSequence;
      acknowledgedSequence = sequence;
    }
  }

  void acknowledgeAll(long nowNs) {
    acknowledgeUpTo(sentSequence, nowNs);
  }

  private void advancePeriod(long nowNs) {
    long currentPeriod = Math.floorDiv(nowNs, PERIOD_NS);
    if (currentPeriod != period) {
      previousCount = currentPeriod == period + 1 ? currentCount : 0;
      currentCount = 0;
      period = currentPeriod;
    }
  }
}
