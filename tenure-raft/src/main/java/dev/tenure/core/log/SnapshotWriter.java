package dev.tenure.core.log;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one snapshot file on the background queue. After a failure or an abort, no callback runs.
 */
public final class SnapshotWriter {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotWriter.class);

  /** Bounds the dirty data that a log sync can find ahead of it in the device's queue. */
  private static final int SYNC_INTERVAL_BYTES = 512 << 10;

  private final Disk disk;
  private final Counters counters;
  private final Consumer<IOException> onFailure;
  private final String name;
  private long sizeBytes;
  private long syncedBytes;
  private boolean isClosed;
  private @Nullable IOException failure;

  public SnapshotWriter(Environment environment, Disk disk, int group) {
    this(environment, disk, group, _ -> {});
  }

  /** Creates a writer that passes the error that closes it to {@code onFailure}. */
  public SnapshotWriter(
      Environment environment, Disk disk, int group, Consumer<IOException> onFailure) {
    this.disk = disk;
    this.onFailure = onFailure;
    counters = environment.counters();
    name =
        SnapshotFile.NAME_PREFIX
            + group
            + "-"
            + HexFormat.of().toHexDigits(environment.random().nextLong());
    disk.writeFile(name, 0, new byte[0], continueWith(() -> {}));
  }

  /** Returns whether this writer has finished, failed or been aborted. */
  public boolean isClosed() {
    return isClosed;
  }

  /** Returns the error that closed this writer, or null if there was none. */
  public @Nullable IOException getFailure() {
    return failure;
  }

  /** Returns the chunks so far, which the background queue can read but which are not durable. */
  public SnapshotFile getFile() {
    return new SnapshotFile(name, sizeBytes);
  }

  public void writeChunk(byte[] chunk, Runnable onWritten) {
    writeChunk(new ByteReader(chunk), onWritten);
  }

  /** Writes the remaining bytes of {@code chunk}, which it copies at once. */
  public void writeChunk(ByteReader chunk, Runnable onWritten) {
    int length = Checksums.PREFIX_BYTES + chunk.getRemaining();
    byte[] block =
        ByteBuffer.allocate(length)
            .putInt(0)
            .putInt(length)
            .put(SnapshotFile.FORMAT_VERSION)
            .put(chunk.getBuffer(), chunk.getPosition(), chunk.getRemaining())
            .array();
    Checksums.writeChecksum(block, length);
    disk.writeFile(name, sizeBytes, block, continueWith(onWritten));
    sizeBytes += length;
    if (sizeBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
      syncedBytes = sizeBytes;
      disk.syncFile(name, continueWith(() -> {}));
    }
  }

  /** Syncs the file and passes it to {@code onDurable}, which then owns it. */
  public void finishFile(Consumer<SnapshotFile> onDurable) {
    disk.syncFile(
        name,
        continueWith(() -> {
          isClosed = true;
          onDurable.accept(getFile());
        }));
  }

  /** Deletes the file, unless it has been finished. */
  public void abortFile() {
    if (!isClosed) {
      isClosed = true;
      SnapshotFile.deleteFile(disk, name);
    }
  }

  private Disk.Completion continueWith(Runnable nextStep) {
    return result -> {
      if (isClosed) {
        return;
      }
      if (result == null) {
        nextStep.run();
      } else {
        failure = result;
        LOG.warn("Cannot write {}: {}", name, result.toString());
        counters.increment("log.snapshot_write_failures");
        abortFile();
        onFailure.accept(result);
      }
    };
  }
}
