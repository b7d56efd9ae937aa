package dev.tenure.core.admission;

import dev.tenure.core.commit.Backlog;

/**
 * Limits the hand-downs that one shard has sent to another and that may still be in its input
 * queue. Even a refusal costs the receiver a message, so excess requests wait and are refused at
 * their senders.
 *
 * <p>Messages arrive in order, so the end of one hand-down acknowledges all earlier ones, and those
 * that are blocked at the receiver fill the window only while it lags.
 */
final class HandDownWindow {
  private static final int MAX_UNACKNOWLEDGED = 256;
  private static final int MAX_UNFINISHED_WHILE_LAGGING = 16;
  private static final int MAX_QUEUED_WHILE_LAGGING = 256;

  final Backlog<PendingRequest> backlog = new Backlog<>();

  /** The hand-downs that have been sent and have not ended. */
  int unfinishedCount;

  private long sentSequence;
  private long acknowledgedSequence;

  boolean hasRoom(boolean isReceiverLagging) {
    return sentSequence - acknowledgedSequence < MAX_UNACKNOWLEDGED
        && (!isReceiverLagging || unfinishedCount < MAX_UNFINISHED_WHILE_LAGGING);
  }

  /** Queues {@code pending}, or returns false if it has to be refused. */
  boolean tryEnqueue(PendingRequest pending, boolean isReceiverLagging, long nowNs) {
    return (!isReceiverLagging || backlog.getSize() < MAX_QUEUED_WHILE_LAGGING)
        && backlog.tryAdd(pending, nowNs);
  }

  /** Counts a sent message, and returns its sequence number, which is positive. */
  long takeSequence() {
    return ++sentSequence;
  }

  void acknowledgeUpTo(long sequence) {
    acknowledgedSequence = Math.max(acknowledgedSequence, sequence);
  }
}
