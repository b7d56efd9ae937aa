package dev.tenure.core.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides from the replies of one leader search whether the shard has lost its majority.
 *
 * <p>Only a replica's report that it is waiting for a majority is evidence, and any other reply
 * clears it. Silence adds none, so a slow shard is not taken for a lost one. The duration is a sum
 * of scheduled query intervals, so a pause of this process adds none either.
 */
final class MajorityLossDetector {
  /** Three times the silence after which the remaining followers of a leader grant a pre-vote. */
  private static final long TIMEOUT_NS = MILLISECONDS.toNanos(1_200);

  private boolean hasWaitingReply;
  private boolean hasOtherReply;
  private boolean isReported;
  private long waitingNs;
  private long lastConfirmedQueryNs;

  void recordReply(boolean isWaitingForMajority) {
    if (isWaitingForMajority) {
      hasWaitingReply = true;
    } else {
      hasOtherReply = true;
      hasWaitingReply = false;
      waitingNs = 0;
    }
  }

  /**
   * Counts the {@code intervalNs} that followed the query at {@code queryNs}, if it was answered.
   */
  void endQueryInterval(long queryNs, long intervalNs) {
    isReported = !hasOtherReply && (isReported || hasWaitingReply);
    hasOtherReply = false;
    if (hasWaitingReply) {
      hasWaitingReply = false;
      waitingNs += intervalNs;
      lastConfirmedQueryNs = queryNs;
    }
  }

  /** Returns whether every reply in the last interval that had one was waiting for a majority. */
  boolean isReported() {
    return isReported;
  }

  void clearEvidence() {
    hasOtherReply = false;
    isReported = false;
    hasWaitingReply = false;
    waitingNs = 0;
  }

  /** Returns whether the timeout has passed, and a query sent since {@code sinceNs} confirms it. */
  boolean isConfirmedSince(long sinceNs) {
    return waitingNs >= TIMEOUT_NS && lastConfirmedQueryNs - sinceNs >= 0;
  }
}
