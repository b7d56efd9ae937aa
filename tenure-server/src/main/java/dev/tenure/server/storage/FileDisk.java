package dev.tenure.server.storage;

import dev.tenure.core.client.Completion;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Counters.Counter;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.transport.PrivateFiles;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The {@link Disk} of a real node. Each of its queues has one thread. */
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
  private final ExecutorService witnessQueue = createQueue("tenure-witness");
  private final ExecutorService backgroundQueue = createQueue("tenure-disk");
  private final Counter logSyncMicroseconds;

  private final SyncPacer syncPacer = new SyncPacer();

  /** Only the log thread uses it. */
  private final SegmentWriter segmentWriter;

  /** Only the background thread uses it. */
  private final UncachedReader uncachedReader = new UncachedReader();

  /** Only the background thread uses it. */
  private final UnsyncedFiles unsyncedFiles = new UnsyncedFiles();

  /** Opens and locks {@code path}. */
  public FileDisk(Path path, Address address, Scheduler scheduler, Counters counters)
      throws IOException {
    this.scheduler = scheduler;
    directory = new DataDirectory(path);
    marker = BootMarker.open(address, path);
    segmentWriter = new SegmentWriter(LinuxAio.tryCreate());
    logSyncMicroseconds = counters.getCounter("disk.log_sync_microseconds");
  }

  public DataDirectory getDirectory() {
    return directory;
  }

  @Override
  public List<String> listFiles() throws IOException {
    return directory.listFiles();
  }

  @Override
  public byte[] readBlocking(String file, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolveFile(file))) {
      byte[] data = new byte[Math.clamp(channel.size() - offset, 0, length)];
      readFully(channel, file, offset, data, data.length);
      return data;
    } catch (IOException e) {
      throw addFileName(file, e);
    }
  }

  @Override
  public void writeAndSync(
      String file, long offset, byte[] data, int length, Completion completion) {
    submitOperation(
        logQueue,
        file,
        completion::onComplete,
        () -> {
          LogSyncEvent event = new LogSyncEvent();
          event.begin();
          long startNs = System.nanoTime();
          segmentWriter.writeAndSync(directory.resolveFile(file), offset, data, length);
          long durationNs = System.nanoTime() - startNs;
          event.commit();
          return () -> {
            logSyncMicroseconds.add(durationNs / 1_000);
            syncPacer.recordSync(durationNs);
            completion.onComplete(null);
          };
        });
  }

  @Override
  public void writeWitness(String file, long offset, byte[] data, Completion completion) {
    submitOperation(
        witnessQueue,
        file,
        completion::onComplete,
        () -> {
          try (FileChannel channel = PrivateFiles.openOrCreateFile(directory.resolveFile(file))) {
            if (channel.size() == 0) {
              directory.syncEntries();
            }
            writeFully(channel, offset, data, data.length);
            // Syncing the modification time too would commit the file system's journal each time.
            channel.force(false);
          }
          return () -> completion.onComplete(null);
        });
  }

  @Override
  public long getSyncPauseNs() {
    return syncPacer.getPauseNs();
  }

  @Override
  public void writeFile(String file, long offset, byte[] data, Completion completion) {
    submitOperation(
        backgroundQueue,
        file,
        completion::onComplete,
        () -> {
          writeFully(
              unsyncedFiles.openFile(directory.resolveFile(file)), offset, data, data.length);
          return () -> completion.onComplete(null);
        });
  }

  @Override
  public void truncateFile(String file, long sizeBytes, Completion completion) {
    submitOperation(
        backgroundQueue,
        file,
        completion::onComplete,
        () -> {
          unsyncedFiles.openFile(directory.resolveFile(file)).truncate(sizeBytes);
          return () -> completion.onComplete(null);
        });
  }

  @Override
  public void syncFile(String file, Completion completion) {
    submitOperation(
        backgroundQueue,
        file,
        completion::onComplete,
        () -> {
          unsyncedFiles.syncFile(directory.resolveFile(file));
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
        file,
        onFailure,
        () -> {
          byte[] data = readBlocking(file, offset, length);
          return () -> onSuccess.accept(data);
        });
  }

  @Override
  public void readIntoBuffer(
      String file,
      long offset,
      byte[] buffer,
      int length,
      IntConsumer onSuccess,
      Consumer<IOException> onFailure) {
    submitOperation(
        backgroundQueue,
        file,
        onFailure,
        () -> {
          int byteCount =
              uncachedReader.readRange(directory.resolveFile(file), offset, buffer, length);
          return () -> onSuccess.accept(byteCount);
        });
  }

  @Override
  public void deleteFile(String file, Completion completion) {
    submitOperation(
        backgroundQueue,
        file,
        completion::onComplete,
        () -> {
          unsyncedFiles.deleteFile(directory.resolveFile(file));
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
    witnessQueue.close();
    logQueue.close();
    segmentWriter.close();
    unsyncedFiles.close();
    marker.close();
    directory.close();
  }

  private void submitOperation(
      ExecutorService queue, String file, Consumer<IOException> onFailure, Operation operation) {
    queue.execute(() -> {
      try {
        scheduler.execute(operation.performOperation());
      } catch (IOException e) {
        scheduler.execute(() -> onFailure.accept(addFileName(file, e)));
      }
    });
  }

  /** The error of a read, write or sync has only the system's description of its code. */
  private static IOException addFileName(String file, IOException failure) {
    return String.valueOf(failure.getMessage()).contains(file)
        ? failure
        : new IOException(file + ": " + failure.getMessage(), failure);
  }

  private static void writeFully(FileChannel channel, long offset, byte[] data, int length)
      throws IOException {
    for (int position = 0; position < length; ) {
      position += channel.write(sliceTransfer(data, position, length), offset + position);
    }
  }

  private static void readFully(
      FileChannel channel, String file, long offset, byte[] data, int length) throws IOException {
    for (int position = 0; position < length; ) {
      int byteCount = channel.read(sliceTransfer(data, position, length), offset + position);
      if (byteCount < 0) {
        throw new EOFException(file + " was truncated during a read at " + (offset + position));
      }
      position += byteCount;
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
