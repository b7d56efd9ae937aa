package dev.tenure.core.partition;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.MemoryAccount;

/**
 * The memory that a {@link SubscriptionServer} draws on.
 *
 * @param batches for the batches that wait for their lease to commit
 * @param polls for the polls that wait for messages
 * @param replies for the batches that clients have yet to read
 */
public record SubscriberMemory(MemoryAccount batches, MemoryAccount polls, ReplyMemory replies) {
  /** A batch up to this size costs about as much as the poll that it answers. */
  private static final int SMALL_BATCH_BYTES = 2 << 10;

  /** Limits the unread replies of one client, and of all. */
  @FunctionalInterface
  public interface ReplyMemory {
    boolean hasRoomForReply(Address client, long byteCount);
  }

  /** Returns whether a batch of about {@code byteCount} may be read for {@code client}. */
  boolean hasRoomForBatch(Address client, long byteCount) {
    return batches.hasRoomFor(byteCount)
        && (byteCount <= SMALL_BATCH_BYTES || replies.hasRoomForReply(client, byteCount));
  }
}
