package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.replication.RaftMessage.SnapshotChunk;
import dev.tenure.core.replication.RaftMessage.SnapshotProbe;
import dev.tenure.core.replication.RaftMessage.SnapshotReply;
import java.util.ArrayDeque;

/**
 * Streams a fuzzy snapshot from the leader's live state machine to one follower. A chunk is read
 * only when the window has room, so the follower's disk sets the pace.
 *
 * <p>A chunk is never sent again because it is slow. A probe follows the chunks on each tick, and
 * one that arrives before an earlier chunk shows that chunk to be lost.
 */
final class SnapshotSender {
  /** The number of chunks that may be sent but not yet written by the follower. */
  static final int WINDOW_CHUNKS = 4;

  private static final int MAX_CHUNK_BYTES = 512 << 10;

  /** {@code nextProbeId} is the first probe that was sent after the chunk's last copy. */
  private static final class SentChunk {
    final SnapshotChunk chunk;
    long nextProbeId;

    SentChunk(SnapshotChunk chunk) {
      this.chunk = chunk;
    }
  }

  private final RaftGroup group;
  private final Address destination;
  private final long transferId;
  private final LogPosition position;
  private final Membership membership;
  private final SnapshotCursor cursor;
  private final ArrayDeque<SentChunk> unacknowledgedChunks = new ArrayDeque<>();
  private int nextChunkIndex;
  private boolean isExhausted;
  private long sentBytes;

  /** The log's {@link EntryCache#getTotalBytes} when the last chunk was read. */
  private long logBytes;

  private long nextProbeId = 1;
  private int writtenChunkCount;
  private long firstProbeIdAfterWrite = 1;
  private boolean hasFailed;

  SnapshotSender(RaftGroup group, Address destination, long transferId) {
    this.group = group;
    this.destination = destination;
    this.transferId = transferId;
    position = group.applier.getAppliedPosition();
    membership = group.log.getMembershipAt(position.index());
    cursor = group.applier.getStateMachine().openSnapshot();
    logBytes = group.log.getEntries().getTotalBytes();
  }

  long getSnapshotIndex() {
    return position.index();
  }

  long getSentBytes() {
    return sentBytes;
  }

  /** Returns whether the follower has lost chunks that it had written. */
  boolean hasFailed() {
    return hasFailed;
  }

  void fillWindow() {
    while (!isExhausted && unacknowledgedChunks.size() < WINDOW_CHUNKS) {
      byte[] data = cursor.readChunk(computeChunkBytes());
      isExhausted = data == null;
      sentBytes += data == null ? 0 : data.length;
      SentChunk sent =
          new SentChunk(
              new SnapshotChunk(
                  transferId,
                  position,
                  membership,
                  group.applier.getVisiblePosition(),
                  nextChunkIndex++,
                  data));
      unacknowledgedChunks.add(sent);
      sendChunk(sent);
    }
  }

  void handleReply(SnapshotReply reply) {
    if (reply.transferId() != transferId) {
      return;
    }
    if (reply.writtenChunkCount() > writtenChunkCount) {
      writtenChunkCount = reply.writtenChunkCount();
      firstProbeIdAfterWrite = nextProbeId;
      unacknowledgedChunks.removeIf(sent -> sent.chunk.chunkIndex() < writtenChunkCount);
    }
    // A follower that has started again lacks the chunks that it had written before this probe.
    hasFailed |=
        reply.probeId() >= firstProbeIdAfterWrite && reply.receivedChunkCount() < writtenChunkCount;
    for (SentChunk sent : unacknowledgedChunks) {
      if (sent.chunk.chunkIndex() >= reply.receivedChunkCount()
          && sent.nextProbeId <= reply.probeId()) {
        group.host.incrementCounter("replication.snapshot_chunks_resent");
        sendChunk(sent);
      }
    }
    fillWindow();
  }

  void sendProbe() {
    group.sendMessage(destination, new SnapshotProbe(transferId, nextProbeId++));
  }

  /** Sends twice as fast as the log grows, since a transfer that is slower never ends. */
  private int computeChunkBytes() {
    long previousBytes = logBytes;
    logBytes = group.log.getEntries().getTotalBytes();
    return Math.clamp(
        2 * (logBytes - previousBytes), SnapshotCursor.DEFAULT_CHUNK_BYTES, MAX_CHUNK_BYTES);
  }

  private void sendChunk(SentChunk sent) {
    sent.nextProbeId = nextProbeId;
    group.sendMessage(destination, sent.chunk);
  }
}
