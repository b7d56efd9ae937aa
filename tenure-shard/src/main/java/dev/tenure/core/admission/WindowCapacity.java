package dev.tenure.core.admission;

/**
 * Decides how many events an {@link AdmissionQueue} runs at once.
 *
 * <p>A window is <em>congested</em> if more events would lower its throughput: its events wait for
 * each other at many different contexts, or the node's loop is saturated. It then shrinks far below
 * its usual minimum, and grows slowly.
 */
final class WindowCapacity {
  /**
   * The events in a window at one tick.
   *
   * @param isSlow whether more than a few are stalled or old
   * @param waitingCount how many wait for access
   * @param awaitedContextCount for how many distinct contexts those wait
   */
  record Sample(int eventCount, boolean isSlow, int waitingCount, int awaitedContextCount) {}

  private static final int MAX_GROWTH = 64;
  private static final int MAX_EVENTS = 512;
  private static final int MIN_THRASHING_EVENTS = 4;

  /** Other work may be what saturates the loop, and fewer events would not relieve it. */
  private static final int MIN_SATURATED_EVENTS = 16;

  static final long CONGESTION_DURATION_NS = 1_000_000_000;

  /** A wait for fewer contexts is a blocked unit, which must not stop the shard's other events. */
  static final int ONSET_CONTEXT_COUNT = 12;

  private static final int RENEWAL_CONTEXT_COUNT = 3;

  /** The throughput of locking peaks when about this share of the events waits. */
  private static final double MAX_WAITING_SHARE = 0.3;

  /** Lower than the maximum, because until the onset stalled events leave the window. */
  private static final double ONSET_WAITING_SHARE = 0.1;

  private final int minEventCount;
  private int eventCount;
  private long congestedUntilNs = Long.MIN_VALUE;

  WindowCapacity(int minEventCount, int initialEventCount) {
    this.minEventCount = minEventCount;
    this.eventCount = initialEventCount;
  }

  int getEventCount() {
    return eventCount;
  }

  boolean isCongested(long nowNs) {
    return nowNs < congestedUntilNs;
  }

  /** Adapts the capacity, which grows only if {@code hasQueuedEvents}. */
  void recordSample(Sample sample, boolean hasQueuedEvents, boolean isLoopSaturated, long nowNs) {
    boolean hasManyWaits = sample.waitingCount() > sample.eventCount() * MAX_WAITING_SHARE;
    boolean isThrashing =
        isCongested(nowNs)
            ? sample.awaitedContextCount() >= RENEWAL_CONTEXT_COUNT
            : sample.awaitedContextCount() >= ONSET_CONTEXT_COUNT
                && sample.waitingCount() > sample.eventCount() * ONSET_WAITING_SHARE;
    if (isThrashing || isLoopSaturated) {
      congestedUntilNs = nowNs + CONGESTION_DURATION_NS;
    }
    if (isCongested(nowNs) && (hasManyWaits || isLoopSaturated)) {
      resize(
          Math.min(eventCount, sample.eventCount()) * 7 / 8,
          hasManyWaits ? MIN_THRASHING_EVENTS : Math.min(eventCount, MIN_SATURATED_EVENTS));
    } else if (hasQueuedEvents && isCongested(nowNs)) {
      resize(eventCount + 1 + eventCount / 32, MIN_THRASHING_EVENTS);
    } else if (hasQueuedEvents) {
      // 128 events of 20 ms each allow only 6,400 a second.
      resize(
          sample.isSlow() ? eventCount / 2 : eventCount + Math.min(eventCount / 2, MAX_GROWTH),
          minEventCount);
    }
  }

  private void resize(int requestedCount, int minCount) {
    eventCount = Math.clamp(requestedCount, minCount, MAX_EVENTS);
  }
}
