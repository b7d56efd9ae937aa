package dev.tenure.core.backup;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.log.SnapshotReader;
import dev.tenure.core.log.SnapshotWriter;
import dev.tenure.core.replication.SnapshotCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's snapshot chunks, interleaved with the entries that commit meanwhile, in a temporary
 * file of its leader. The leader's disk sets the pace, and the file is read only once it is sealed
 * at the cut, so its size does not depend on the receiver.
 *
 * <p>A chunk has the committed values at its own position in the stream. Applying the stream in
 * order therefore gives an exact state at every entry after the last chunk. A <em>position</em> is
 * a count of the entries of the leader's term.
 *
 * <p>The file has the name of a snapshot that no record names, so a start deletes it.
 */
final class BackupStream {
  /** Batches are written once they have this size. */
  private static final int BLOCK_BYTES = SnapshotCursor.DEFAULT_CHUNK_BYTES;

  /** A page of this size takes no further block. With the largest batch, it fits in a message. */
  private static final int FULL_PAGE_BYTES = 256 << 10;

  private final BackupSpools spools;
  private final LongSupplier maxBacklogBytes;
  private final Consumer<String> onFailure;
  private final SnapshotWriter writer;

  /** The file as it was at the end of each unread page. */
  private final ArrayDeque<SnapshotFile> pageEnds = new ArrayDeque<>();

  private ByteWriter block = new ByteWriter();
  private @Nullable SnapshotCursor cursor;
  private long position;
  private long unreadBatchCount;
  private long readOffset;
  private long backlogBytes;
  private boolean isSealed;
  private boolean isClosed;

  /**
   * Starts to copy {@code cursor}, which is at {@code position}.
   *
   * @param maxBacklogBytes returns the limit of {@link BackupSpools#backlogUsage}
   * @param onFailure takes the reason, and must close this stream
   */
  BackupStream(
      BackupSpools spools,
      int shard,
      SnapshotCursor cursor,
      long position,
      LongSupplier maxBacklogBytes,
      Consumer<String> onFailure) {
    this.spools = spools;
    this.cursor = cursor;
    this.position = position;
    this.maxBacklogBytes = maxBacklogBytes;
    this.onFailure = onFailure;
    this.writer =
        new SnapshotWriter(
            spools.environment,
            spools.disk,
            shard,
            failure ->
                onFailure.accept("its leader cannot write its copy of the shard: " + failure));
    spools.startCopy(this);
  }

  /** Returns whether the stream has the last chunk, so that any later position can be its cut. */
  boolean hasAllChunks() {
    return cursor == null;
  }

  boolean isSealed() {
    return isSealed;
  }

  void addEntry(ByteReader entry) {
    if (!isSealed && tryAddBatch(entry)) {
      position++;
      if (block.getSize() >= BLOCK_BYTES) {
        writeBlock(() -> {});
      }
    }
  }

  /** Copies one chunk, and the next when that is written. */
  void copyNextChunk() {
    if (cursor == null || isClosed) {
      return;
    }
    ByteReader chunk = cursor.viewChunk(BLOCK_BYTES);
    if (chunk == null) {
      cursor = null;
      spools.endCopy(this);
    } else if (tryAddBatch(chunk)) {
      writeBlock(this::copyNextChunk);
    }
  }

  /** Ends the stream at {@code endPosition}, which was reached after the last chunk. */
  void sealAt(long endPosition) {
    if (cursor != null || endPosition > position) {
      throw new IllegalArgumentException("the stream has not reached position " + endPosition);
    }
    isSealed = true;
    unreadBatchCount -= position - endPosition;
    writeBlock(() -> {});
    pageEnds.add(writer.getFile());
  }

  /** Reads the next {@link BackupPage} of a sealed stream. The last one deletes the file. */
  void readPage(Consumer<AdminResult> callback) {
    List<byte[]> batches = new ArrayList<>();
    Runnable reply =
        () -> {
          if (unreadBatchCount == 0) {
            close();
          }
          callback.accept(AdminResult.ofSuccess(new BackupPage(batches, unreadBatchCount == 0)));
        };
    if (unreadBatchCount == 0) {
      reply.run();
      return;
    }
    SnapshotFile pageEnd = pageEnds.remove();
    SnapshotReader reader =
        new SnapshotReader(spools.disk, pageEnd, readOffset, bytes -> readBlock(bytes, batches));
    readOffset = pageEnd.sizeBytes();
    reader.readInBackground(failure -> {
      if (failure == null) {
        reply.run();
        return;
      }
      String reason = "its leader cannot read its copy of the shard: " + failure;
      if (!isClosed) {
        onFailure.accept(reason);
      }
      callback.accept(AdminResult.ofFailure(reason));
    });
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      writer.abortFile();
      spools.fileBytes -= writer.getFile().sizeBytes();
      addBacklogBytes(-backlogBytes);
      spools.endCopy(this);
    }
  }

  private boolean tryAddBatch(ByteReader batch) {
    int length = batch.getRemaining();
    if (spools.backlogUsage.getTotalBytes() >= maxBacklogBytes.getAsLong()) {
      spools.environment.counters().increment("backup.backlog_overflows");
      onFailure.accept(
          "its leader's disk lags behind the logs by more than %d bytes"
              .formatted(maxBacklogBytes.getAsLong()));
      return false;
    } else if (spools.fileBytes + block.getSize() + length > spools.maxFileBytes) {
      spools.environment.counters().increment("backup.spool_overflows");
      onFailure.accept(
          "the copies of its leader's shards exceed %d bytes; give that node a larger disk"
              .formatted(spools.maxFileBytes));
      return false;
    }
    int oldSize = block.getSize();
    block.writeVarInt(length).writeRaw(batch.getBuffer(), batch.getPosition(), length);
    addBacklogBytes(block.getSize() - oldSize);
    unreadBatchCount++;
    return true;
  }

  private void writeBlock(Runnable onWritten) {
    int blockBytes = block.getSize();
    long startOffset = writer.getFile().sizeBytes();
    writer.writeChunk(
        new ByteReader(block.getBuffer(), 0, blockBytes),
        () -> {
          addBacklogBytes(-blockBytes);
          onWritten.run();
        });
    block = new ByteWriter();
    SnapshotFile file = writer.getFile();
    spools.environment.counters().getCounter("backup.spooled_bytes").add(blockBytes);
    spools.fileBytes += file.sizeBytes() - startOffset;
    long pageOffset = pageEnds.isEmpty() ? 0 : pageEnds.getLast().sizeBytes();
    if (file.sizeBytes() - pageOffset >= FULL_PAGE_BYTES) {
      pageEnds.add(file);
    }
  }

  private void readBlock(byte[] bytes, List<byte[]> batches) {
    for (ByteReader reader = new ByteReader(bytes);
        reader.getRemaining() > 0 && unreadBatchCount > 0;
        unreadBatchCount--) {
      batches.add(reader.readBytes());
    }
  }

  private void addBacklogBytes(long byteCount) {
    backlogBytes += byteCount;
    spools.backlogUsage.addBytes(byteCount);
  }
}
