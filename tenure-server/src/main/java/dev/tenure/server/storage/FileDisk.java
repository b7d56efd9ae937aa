package dev.tenure.server.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Counters.Counter;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Scheduler;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Disk} of a real node. One thread serves the log queue, and another the rest. */
public final class FileDisk implements Disk, Closeable {
  /** The JDK copies through a cached direct buffer as large as the largest transfer. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** Blocking work that returns the task to run on the loop after its success. */
  private interface Operation {
    Runnable performOperation() throws IOException;
  }

  private final Scheduler scheduler;
  private final DataDirectory directory;
  private final BootMarker marker;
  private final ExecutorService logQueue = createQueue("tenure-log");
  private final ExecutorService backgroundQueue = createQueue("tenure-disk");
  private final Counter logSyncMicroseconds;

  // The open log segment, which only the log thread uses.
  private @Nullable FileChannel segment;
  private String segmentName = "";

  /** Opens and locks {@code path}. */
  public FileDisk(Path path, Address address, Scheduler scheduler, Counters counters)
      throws IOException {
    this.scheduler = scheduler;
    directory = new DataDirectory(path);
    marker = BootMarker.open(address);
    logSyncMicroseconds = counters.getCounter("disk.log_sync_microseconds");
  }

  @Override
  public List<String> listFiles() throws IOException {
    return directory.listFiles();
  }

  @Override
  public byte[] readBlocking(String file, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolveFile(file))) {
      byte[] data = new byte[Math.clamp(channel.size() - offset, 0, length)];
      for (int position = 0; position < data.length; ) {
        int byteCount = channel.read(sliceTransfer(data, position, data.length), offset + position);
        if (byteCount < 0) {
          throw new EOFException(file + " was truncated during a read at " + (offset + position));
        }
        position += byteCount;
      }
      return data;
    }
  }

  @Override
  public void writeAndSync(
      String file, long offset, byte[] data, int length, Completion completion) {
    submitOperation(
        logQueue,
        completion::onComplete,
        () -> {
          long startNs = System.nanoTime();
          writeFully(openSegment(file), offset, data, length);
          long durationNs = System.nanoTime() - startNs;
          return () -> {
            logSyncMicroseconds.add(durationNs / 1_000);
            completion.onComplete(null);
          };
        });
  }

  @Override
  public void writeFile(String file, long offset, byte[] data, Completion completion) {
    submitOperation(
        backgroundQueue,
        completion::onComplete,
        () -> {
          try (FileChannel channel = FileChannel.open(directory.resolveFile(file), CREATE, WRITE)) {
            writeFully(channel, offset, data, data.length);
          }
          return () -> completion.onComplete(null);
        });
  }

  @Override
  public void syncFile(String file, Completion completion) {
    submitOperation(
        backgroundQueue,
        completion::onComplete,
        () -> {
          DataDirectory.syncPath(directory.resolveFile(file));
          directory.syncEntries();
          return () -> completion.onComplete(null);
        });
  }

  @Override
  public void readFile(
      String file,
      long offset,
      int length,
      Consumer<byte[]> onSuccess,
      Consumer<IOException> onFailure) {
    submitOperation(
        backgroundQueue,
        onFailure,
        () -> {
          byte[] data = readBlocking(file, offset, length);
          return () -> onSuccess.accept(data);
        });
  }

  @Override
  public void deleteFile(String file, Completion completion) {
    submitOperation(
        backgroundQueue,
        completion::onComplete,
        () -> {
          Files.deleteIfExists(directory.resolveFile(file));
          // A later file may have the same name, so the open segment must not be reused.
          logQueue.execute(() -> segmentName = "");
          return () -> completion.onComplete(null);
        });
  }

  @Override
  public byte @Nullable [] readMarker() {
    return marker.read();
  }

  @Override
  public void writeMarker(byte[] newMarker) {
    marker.write(newMarker);
  }

  /** Waits for the queued operations, and then releases the directory. */
  @Override
  public void close() throws IOException {
    backgroundQueue.close();
    logQueue.close();
    closeSegment();
    marker.close();
    directory.close();
  }

  private void submitOperation(
      ExecutorService queue, Consumer<IOException> onFailure, Operation operation) {
    queue.execute(() -> {
      try {
        scheduler.execute(operation.performOperation());
      } catch (IOException e) {
        scheduler.execute(() -> onFailure.accept(e));
      }
    });
  }

  /** With {@code DSYNC}, one system call has the effect of a write and an {@code fdatasync}. */
  private FileChannel openSegment(String file) throws IOException {
    if (segment == null || !file.equals(segmentName)) {
      closeSegment();
      segment = FileChannel.open(directory.resolveFile(file), WRITE, DSYNC);
      segmentName = file;
    }
    return segment;
  }

  private void closeSegment() throws IOException {
    segmentName = "";
    if (segment != null) {
      segment.close();
    }
  }

  private static void writeFully(FileChannel channel, long offset, byte[] data, int length)
      throws IOException {
    for (int position = 0; position < length; ) {
      position += channel.write(sliceTransfer(data, position, length), offset + position);
    }
  }

  private static ByteBuffer sliceTransfer(byte[] data, int start, int end) {
    return ByteBuffer.wrap(data, start, Math.min(end - start, MAX_TRANSFER_BYTES));
  }

  private static ExecutorService createQueue(String threadName) {
    return Executors.newSingleThreadExecutor(
        Thread.ofPlatform().name(threadName).daemon().factory());
  }
}
