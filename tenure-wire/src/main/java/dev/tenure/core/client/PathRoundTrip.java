package dev.tenure.core.client;

/**
 * The round trip between a client and the cluster, without the client's own backlog.
 *
 * <p>All shards share the client's uplink, so a request has queued behind no other only if no shard
 * answered for a while before it was acknowledged. Any other request only gives an upper bound.
 */
final class PathRoundTrip {
  /** A probe and then a request must fit within the client's timeout. */
  static final long MAX_ROUND_TRIP_NS = PendingRequest.CLIENT_TIMEOUT_NS / 2;

  private long roundTripNs;
  private long quietSinceNs = Long.MIN_VALUE;

  long getRoundTripNs() {
    return roundTripNs;
  }

  /** Records the round trip of a request. Call it before {@link #recordAcknowledgment}. */
  void recordSample(long sampleNs, long nowNs) {
    roundTripNs = Math.min(sampleNs, nowNs > quietSinceNs ? MAX_ROUND_TRIP_NS : roundTripNs);
  }

  void recordAcknowledgment(long nowNs) {
    quietSinceNs = nowNs + RequestLimiter.PERIOD_NS;
  }
}
