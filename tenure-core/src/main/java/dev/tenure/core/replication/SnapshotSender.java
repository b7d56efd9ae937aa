package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.replication.RaftMessage.SnapshotChunk;
import dev.tenure.core.replication.RaftMessage.SnapshotReply;
import java.util.ArrayDeque;

/**
 * Streams a fuzzy snapshot from the leader's live state machine to one follower. A chunk is read
 * only when the window has room, so the follower's disk sets the pace.
 */
final class SnapshotSender {
  /** The number of chunks that may be sent but not yet written by the follower. */
  static final int WINDOW_CHUNKS = 4;

  private final RaftGroup group;
  private final Address destination;
  private final long transferId;
  private final LogPosition position;
  private final Membership membership;
  private final SnapshotCursor cursor;
  private final ArrayDeque<SnapshotChunk> unacknowledgedChunks = new ArrayDeque<>();
  private int nextChunkIndex;
  private boolean isExhausted;
  private long sentBytes;
  private int stalledTicks;

  SnapshotSender(RaftGroup group, Address destination, long transferId) {
    this.group = group;
    this.destination = destination;
    this.transferId = transferId;
    position = group.log.getEntries().getPosition(group.applier.getAppliedIndex());
    membership = group.log.getMembershipAt(position.index());
    cursor = group.applier.getStateMachine().openSnapshot();
  }

  long getSnapshotIndex() {
    return position.index();
  }

  long getSentBytes() {
    return sentBytes;
  }

  boolean hasTimedOut() {
    return stalledTicks >= Ticks.TRANSFER_TIMEOUT;
  }

  void fillWindow() {
    while (!isExhausted && unacknowledgedChunks.size() < WINDOW_CHUNKS) {
      byte[] data = cursor.readChunk();
      isExhausted = data == null;
      sentBytes += data == null ? 0 : data.length;
      SnapshotChunk chunk =
          new SnapshotChunk(transferId, position, membership, nextChunkIndex++, data);
      unacknowledgedChunks.add(chunk);
      group.sendMessage(destination, chunk);
    }
  }

  void handleReply(SnapshotReply reply) {
    if (reply.transferId() == transferId
        && unacknowledgedChunks.removeIf(chunk -> chunk.chunkIndex() < reply.writtenChunkCount())) {
      stalledTicks = 0;
      fillWindow();
    }
  }

  void onTick() {
    if (++stalledTicks % 2 == 0) {
      unacknowledgedChunks.forEach(chunk -> group.sendMessage(destination, chunk));
    }
  }
}
