package dev.tenure.core.client;

/**
 * The round trip between a client and the cluster, without the client's own backlog.
 *
 * <p>All shards share the client's uplink, so a request has queued behind no other only if no shard
 * answered for a while before it was acknowledged. Any other request, and any that a saturated
 * leader has read, only gives an upper bound.
 */
final class PathRoundTrip {
  /** A probe and then a request must fit within the client's timeout. */
  private static final long MAX_ROUND_TRIP_NS = PendingRequest.CLIENT_TIMEOUT_NS / 2;

  private long roundTripNs;
  private long quietSinceNs = Long.MIN_VALUE;

  long getRoundTripNs() {
    return roundTripNs;
  }

  /** Records the round trip of a request. Call it before {@link #recordAcknowledgment}. */
  void recordSample(long sampleNs, boolean isLeaderSaturated, long nowNs) {
    boolean isUpperBound = isLeaderSaturated || nowNs <= quietSinceNs;
    roundTripNs = Math.min(sampleNs, isUpperBound ? roundTripNs : MAX_ROUND_TRIP_NS);
  }

  void recordAcknowledgment(long nowNs) {
    quietSinceNs = nowNs + RequestWindow.LATE_NS;
  }
}
