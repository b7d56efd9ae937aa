package dev.tenure.core.client;

/**
 * The round trip between a client and the cluster, without the client's own backlog.
 *
 * <p>All shards share the client's uplink, so a request has queued behind no other only if no shard
 * answered for a while before it was acknowledged. Any other request, and any that a saturated
 * leader has read, only gives an upper bound.
 *
 * <p>A link that delivers in bursts has such gaps in front of a long queue too. But a path that
 * becomes longer is silent for its added delay in each direction, so the estimate rises to twice
 * the gap at most.
 */
final class PathRoundTrip {
  /** A probe and then a request must fit within the client's timeout. */
  private static final long MAX_ROUND_TRIP_NS = PendingRequest.CLIENT_TIMEOUT_NS / 2;

  private long roundTripNs;
  private long acknowledgedNs = Long.MIN_VALUE;

  long getRoundTripNs() {
    return roundTripNs;
  }

  /** Records the round trip of a request. Call it before {@link #recordAcknowledgment}. */
  void recordSample(long sampleNs, boolean isLeaderSaturated, long nowNs) {
    long gapNs = nowNs - Math.max(acknowledgedNs, nowNs - MAX_ROUND_TRIP_NS / 2);
    boolean isUpperBound = isLeaderSaturated || gapNs <= RequestWindow.LATE_NS;
    roundTripNs = Math.min(sampleNs, isUpperBound ? roundTripNs : Math.max(roundTripNs, 2 * gapNs));
  }

  void recordAcknowledgment(long nowNs) {
    acknowledgedNs = nowNs;
  }
}
