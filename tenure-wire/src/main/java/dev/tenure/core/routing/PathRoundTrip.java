package dev.tenure.core.routing;

/** Estimates the part of the round trip to a leader that is not spent in that leader's queues. */
final class PathRoundTrip {
  private long roundTripNs;

  /**
   * The round trip of an answer that reported spare capacity, or 0. It may have been delayed by the
   * start of an overload, which the answer to a later query would report.
   */
  private long candidateNs;

  private long candidateReceivedNs;

  /** Returns 0 until there is an estimate. */
  long getRoundTripNs() {
    return roundTripNs;
  }

  void recordAnswer(long querySentNs, boolean hasSpareCapacity, long nowNs) {
    long sampleNs = nowNs - querySentNs;
    roundTripNs = Math.min(roundTripNs, sampleNs);
    if (!hasSpareCapacity) {
      candidateNs = 0;
    } else if (candidateNs == 0 || querySentNs - candidateReceivedNs >= 0) {
      roundTripNs = Math.max(roundTripNs, Math.min(candidateNs, sampleNs));
      candidateNs = sampleNs;
      candidateReceivedNs = nowNs;
    }
  }
}
