package dev.tenure.core.log;

import dev.tenure.core.environment.Disk;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Reads and verifies a snapshot file once. Each read fetches one chunk and the next one's header.
 */
public final class SnapshotReader {
  private final Disk disk;
  private final SnapshotFile file;
  private final Consumer<byte[]> chunkConsumer;
  private long offset;

  /** The length of the chunk at {@link #offset}, header included; 0 before the first read. */
  private int chunkLength;

  private boolean isCancelled;

  public SnapshotReader(Disk disk, SnapshotFile file, Consumer<byte[]> chunkConsumer) {
    this(disk, file, 0, chunkConsumer);
  }

  /** Reads only from {@code offset} on, which must be the start of a chunk. */
  public SnapshotReader(Disk disk, SnapshotFile file, long offset, Consumer<byte[]> chunkConsumer) {
    this.disk = disk;
    this.file = file;
    this.offset = offset;
    this.chunkConsumer = chunkConsumer;
  }

  /** Reads all chunks before it returns, so it is for startup only. */
  public void readBlocking() throws IOException {
    while (offset < file.sizeBytes()) {
      consumeBlock(disk.readBlocking(file.name(), offset, getReadLength()));
    }
  }

  /** Reads all chunks on the background queue, one per loop iteration at most. */
  public void readInBackground(Disk.Completion completion) {
    Disk.Completion unlessCancelled =
        failure -> {
          if (!isCancelled) {
            completion.onComplete(failure);
          }
        };
    readNextBlock(unlessCancelled);
  }

  /** Suppresses all further callbacks. */
  public void cancelReading() {
    isCancelled = true;
  }

  private void readNextBlock(Disk.Completion completion) {
    disk.readFile(
        file.name(),
        offset,
        getReadLength(),
        block -> {
          if (isCancelled || offset == file.sizeBytes()) {
            completion.onComplete(null);
            return;
          }
          try {
            consumeBlock(block);
            readNextBlock(completion);
          } catch (IOException failure) {
            completion.onComplete(failure);
          }
        },
        completion::onComplete);
  }

  private int getReadLength() {
    return (int) Math.min((long) chunkLength + Checksums.PREFIX_BYTES, file.sizeBytes() - offset);
  }

  private void consumeBlock(byte[] block) throws IOException {
    requireFormat(block.length == getReadLength(), "is truncated");
    if (chunkLength > 0) {
      requireFormat(Checksums.hasValidChecksum(block, 0, chunkLength), "has a wrong checksum");
      requireFormat(
          Checksums.readVersion(block, 0) <= SnapshotFile.FORMAT_VERSION,
          "has an unknown format version");
      chunkConsumer.accept(Arrays.copyOfRange(block, Checksums.PREFIX_BYTES, chunkLength));
      offset += chunkLength;
    }
    if (offset < file.sizeBytes()) {
      requireFormat(block.length - chunkLength == Checksums.PREFIX_BYTES, "is truncated");
      chunkLength = Checksums.readLength(block, chunkLength);
      requireFormat(
          chunkLength >= Checksums.PREFIX_BYTES && chunkLength <= file.sizeBytes() - offset,
          "has an invalid chunk length");
    }
  }

  private void requireFormat(boolean condition, String problem) throws IOException {
    if (!condition) {
      throw new IOException(file.name() + " " + problem + " at offset " + offset);
    }
  }
}
