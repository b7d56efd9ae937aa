package dev.tenure.server.storage;

import dev.tenure.transport.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Exclusive locks between processes. */
public final class FileLocks {
  /** A killed process keeps its locks until the kernel has released its memory. */
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private FileLocks() {}

  /** Opens or creates {@code file}, and locks it until the returned channel is closed. */
  public static FileChannel openLocked(Path file, String resourceDescription) throws IOException {
    FileChannel channel = PrivateFiles.openOrCreateFile(file);
    long startNs = System.nanoTime();
    while (channel.tryLock() == null) {
      if (System.nanoTime() - startNs > TIMEOUT_NS) {
        channel.close();
        throw new IOException(resourceDescription + " is in use by another process");
      }
      LockSupport.parkNanos(RETRY_INTERVAL_NS);
    }
    return channel;
  }
}
