package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.log.SnapshotWriter;
import dev.tenure.core.replication.RaftMessage.SnapshotChunk;
import dev.tenure.core.replication.RaftMessage.SnapshotReply;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Writes a snapshot from the leader to a file. The replica's state is untouched until the file is
 * complete and durable, so a transfer can be abandoned at any point.
 */
final class SnapshotReceiver {
  private final RaftGroup group;
  private final Address leaderAddress;
  private final long transferId;

  /** Receives the last chunk and the file. */
  private final BiConsumer<SnapshotChunk, SnapshotFile> onReceived;

  private final SnapshotWriter writer;
  private final Map<Integer, SnapshotChunk> reorderedChunks = new HashMap<>();
  private int nextChunkIndex;
  private int writtenChunkCount;
  private boolean isReceived;

  SnapshotReceiver(
      RaftGroup group,
      Address leaderAddress,
      long transferId,
      BiConsumer<SnapshotChunk, SnapshotFile> onReceived) {
    this.group = group;
    this.leaderAddress = leaderAddress;
    this.transferId = transferId;
    this.onReceived = onReceived;
    writer = new SnapshotWriter(group.host.environment(), group.host.disk(), group.id);
  }

  long getTransferId() {
    return transferId;
  }

  void handleChunk(SnapshotChunk chunk) {
    if (chunk.transferId() != transferId || writer.isClosed()) {
      return;
    }
    if (chunk.chunkIndex() >= nextChunkIndex
        && chunk.chunkIndex() < nextChunkIndex + SnapshotSender.WINDOW_CHUNKS) {
      reorderedChunks.put(chunk.chunkIndex(), chunk);
      for (SnapshotChunk next = reorderedChunks.remove(nextChunkIndex);
          next != null;
          next = reorderedChunks.remove(++nextChunkIndex)) {
        writeChunk(next);
      }
    }
  }

  /** Returns whether the file was abandoned, for example after a failed write. */
  boolean hasFailed() {
    return writer.isClosed() && !isReceived;
  }

  /** Reports the progress, in answer to {@code probeId} or, if that is 0, to no probe. */
  void sendReply(long probeId) {
    group.sendMessage(
        leaderAddress, new SnapshotReply(transferId, probeId, nextChunkIndex, writtenChunkCount));
  }

  void abortTransfer() {
    writer.abortFile();
  }

  private void writeChunk(SnapshotChunk chunk) {
    byte[] data = chunk.data();
    if (data == null) {
      writer.finishFile(file -> {
        isReceived = true;
        onReceived.accept(chunk, file);
      });
    } else {
      writer.writeChunk(
          data,
          () -> {
            writtenChunkCount++;
            sendReply(0);
          });
    }
  }
}
