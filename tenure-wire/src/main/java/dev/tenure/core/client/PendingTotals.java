package dev.tenure.core.client;

/** The number and the payload bytes of a client's pending requests, over all shards. */
final class PendingTotals {
  int requestCount;
  long byteCount;

  /** The size of the results that wait for the other copies of their requests to end. */
  long retainedByteCount;
}
