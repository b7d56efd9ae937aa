package dev.tenure.core.client;

/** The number and the payload bytes of a client's pending requests, over all shards. */
final class PendingTotals {
  int requestCount;
  long byteCount;

  /** The size of the results that wait for the other copies of their requests to end. */
  long retainedByteCount;

  /** Until when the cluster counts as slow. A client may use each shard too rarely to tell. */
  long slowUntilNs = Long.MIN_VALUE;

  void recordSlownessUntil(long untilNs) {
    slowUntilNs = Math.max(slowUntilNs, untilNs);
  }
}
