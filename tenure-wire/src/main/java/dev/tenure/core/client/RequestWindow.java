package dev.tenure.core.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Bounds the time that a client's requests queue before the leader of one shard reads them: in the
 * client's uplink, in sockets, and in the input of the leader's loop. The leader bounds the rest.
 *
 * <p>Messages arrive in order, so one answer <em>acknowledges</em> all earlier requests. One
 * request at a time is timed. There is no limit until an acknowledgment is late. Then the window
 * holds what the leader reads within a horizon beyond the path's round trip, at the measured rate.
 * So it exceeds the requests in flight unless they do queue for that long.
 */
final class RequestWindow {
  /** The delay beyond the path's round trip from which an acknowledgment is late. */
  static final long LATE_NS = MILLISECONDS.toNanos(250);

  /** Covers the round trip to a node that is farther away than the others. */
  private static final long HORIZON_NS = MILLISECONDS.toNanos(1_000);

  /** Each step of a saturated leader's events and replication waits behind these requests too. */
  private static final long SATURATED_HORIZON_NS = MILLISECONDS.toNanos(500);

  private static final int MIN_SIZE = 4;

  /** The limit may be a link's, so a request takes one more sequence number for so many bytes. */
  private static final int BYTES_PER_UNIT = 128;

  private final PathRoundTrip path;
  private long sentSequence;
  private long acknowledgedSequence;

  /** The timed request, and the time and {@link #acknowledgedSequence} when it was sent. */
  private long timedSequence;

  private long timedSinceNs;
  private long timedFromSequence;

  private double unitsPerNs = Double.POSITIVE_INFINITY;
  private boolean wasLate;
  private boolean isLeaderSaturated;

  RequestWindow(PathRoundTrip path) {
    this.path = path;
  }

  /** The {@code pendingCount} is that of the sent requests that have not completed. */
  boolean isFull(int pendingCount, long nowNs) {
    double rate = isLate(nowNs) ? Math.min(unitsPerNs, measureRate(nowNs)) : unitsPerNs;
    return pendingCount >= MIN_SIZE
        && sentSequence - acknowledgedSequence >= MIN_SIZE + rate * getHorizonNs();
  }

  /** Returns for how long the requests of a full window wait for their acknowledgment. */
  long getHorizonNs() {
    return isLeaderSaturated ? SATURATED_HORIZON_NS : HORIZON_NS + path.getRoundTripNs();
  }

  /** Returns whether the acknowledgment of the timed request is late. */
  boolean isLate(long nowNs) {
    return getWaitNs(nowNs) > LATE_NS + (isLeaderSaturated ? 0 : path.getRoundTripNs());
  }

  /** Returns for how long the timed request has been unacknowledged, or 0 if there is none. */
  private long getWaitNs(long nowNs) {
    return isAcknowledged(timedSequence) ? 0 : nowNs - timedSinceNs;
  }

  /** Reports that no request waits for the window, which ends its limit unless a queue remains. */
  void recordNoWaiter() {
    if (!wasLate) {
      unitsPerNs = Double.POSITIVE_INFINITY;
    }
  }

  boolean isLeaderSaturated() {
    return isLeaderSaturated;
  }

  /** The delay of a saturated leader is no round trip of the path. */
  void setLeaderSaturated(boolean isSaturated) {
    isLeaderSaturated = isSaturated;
  }

  long getSentSequence() {
    return sentSequence;
  }

  /** Counts a sent request of {@code payloadSize} bytes, and returns its last sequence number. */
  long takeSequence(int payloadSize, long nowNs) {
    if (isAcknowledged(timedSequence)) {
      timedSequence = sentSequence + 1;
      timedSinceNs = nowNs;
      timedFromSequence = acknowledgedSequence;
    }
    sentSequence += 1 + payloadSize / BYTES_PER_UNIT;
    return sentSequence;
  }

  boolean isAcknowledged(long sequence) {
    return sequence <= acknowledgedSequence;
  }

  void acknowledgeUpTo(long sequence, long nowNs) {
    if (isAcknowledged(sequence)) {
      return;
    }
    boolean endsTiming = !isAcknowledged(timedSequence) && sequence >= timedSequence;
    if (endsTiming) {
      path.recordSample(getWaitNs(nowNs), isLeaderSaturated, nowNs);
      wasLate = isLate(nowNs);
    }
    acknowledgedSequence = sequence;
    if (endsTiming) {
      // Without a queue, the measured rate is only what the client has offered.
      unitsPerNs = wasLate ? measureRate(nowNs) : Math.max(unitsPerNs, measureRate(nowNs));
    }
    path.recordAcknowledgment(nowNs);
  }

  /** Forgets the requests to the previous leader, whose silence says nothing about the next. */
  void handleLeaderChange() {
    acknowledgedSequence = sentSequence;
  }

  private double measureRate(long nowNs) {
    return (double) (acknowledgedSequence - timedFromSequence) / Math.max(1, nowNs - timedSinceNs);
  }
}
