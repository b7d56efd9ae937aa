package dev.tenure.core.client;

/** The number and the payload bytes of a client's pending requests, over all shards. */
final class PendingTotals {
  int requestCount;
  long byteCount;
}
