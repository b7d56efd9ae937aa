package dev.tenure.core.environment;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's data directory: a flat set of named files. Called on the event loop only.
 *
 * <p>Asynchronous operations run on three independent queues, each in submission order. The <em>log
 * queue</em> serves {@link #writeAndSync} alone, so nothing else delays a commit. The <em>witness
 * queue</em> serves {@link #writeWitness} alone. The <em>background queue</em> serves the rest.
 * Callbacks run on the event loop, never before the call returns. The caller bounds both queues,
 * and does not modify an array until its operation completes.
 *
 * <p>A power loss may keep any subset of the unsynced bytes, lose a file that was never synced, and
 * undo a deletion or an unsynced truncation. It changes no byte outside the ranges being written.
 */
public interface Disk {
  /** The size of the boot marker. */
  int MARKER_BYTES = 16;

  /** The result of an asynchronous operation. */
  @FunctionalInterface
  interface Completion {
    /**
     * Reports success if {@code failure} is null. A failed operation may have had partial effect.
     */
    void onComplete(@Nullable IOException failure);
  }

  /** Returns the names of all files. Blocks, so it is for startup only. */
  List<String> listFiles() throws IOException;

  /**
   * Returns {@code length} bytes, or fewer at the end of the file. Blocks, so it is for startup
   * only.
   */
  byte[] readBlocking(String file, long offset, int length) throws IOException;

  /**
   * Overwrites part of an existing, synced file with the first {@code length} bytes of {@code data}
   * and makes them durable, on the log queue. {@code offset} is 0 or the end of the previous call's
   * range in the same file. The bytes from the end of the range to the next multiple of 4,096 may
   * be set to zero, which permits direct I/O.
   */
  void writeAndSync(String file, long offset, byte[] data, int length, Completion completion);

  /**
   * Writes {@code data} and makes it durable, creating or extending the file as needed. Runs on the
   * witness queue, so it neither delays the log nor waits for a snapshot.
   */
  void writeWitness(String file, long offset, byte[] data, Completion completion);

  /** Returns how long to collect records after a log sync, before the next one. */
  long getSyncPauseNs();

  /** Writes {@code data} without a sync, creating or extending the file as needed. */
  void writeFile(String file, long offset, byte[] data, Completion completion);

  /** Discards the bytes from {@code sizeBytes} on, without a sync. Creates a missing file. */
  void truncateFile(String file, long sizeBytes, Completion completion);

  /** Makes the file's contents, size and directory entry durable. */
  void syncFile(String file, Completion completion);

  /** Reads {@code length} bytes, or fewer at the end of the file. A missing file is a failure. */
  void readFile(
      String file,
      long offset,
      int length,
      Consumer<byte[]> onSuccess,
      Consumer<IOException> onFailure);

  /**
   * Like {@link #readFile}, but reads into the start of {@code buffer}, and passes the count of
   * bytes to {@code onSuccess}. The caller must not use the buffer until then.
   */
  default void readIntoBuffer(
      String file,
      long offset,
      byte[] buffer,
      int length,
      IntConsumer onSuccess,
      Consumer<IOException> onFailure) {
    readFile(
        file,
        offset,
        length,
        data -> {
          System.arraycopy(data, 0, buffer, 0, data.length);
          onSuccess.accept(data.length);
        },
        onFailure);
  }

  /** Deletes the file if it exists. */
  void deleteFile(String file, Completion completion);

  /**
   * Returns the boot marker, or null if none was written since the machine booted. The marker
   * belongs to the node's address and is stored outside the data directory, in memory: it survives
   * a process crash and any replacement of the directory, and never survives a power loss.
   */
  byte @Nullable [] readMarker();

  /**
   * Replaces the boot marker with {@link #MARKER_BYTES} bytes before it returns. Called after every
   * log sync, so it must cost no more than a store to mapped memory.
   */
  void writeMarker(byte[] marker);
}
