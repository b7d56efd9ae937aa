package dev.tenure.server.storage;

import dev.tenure.transport.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps each file open from its first write until its sync. Linux reports a write-back error
 * reliably only to a descriptor that was open when it occurred. Not thread-safe.
 */
final class UnsyncedFiles implements Closeable {
  private final Map<Path, FileChannel> channels = new HashMap<>();

  /** Returns the channel for writing to {@code file}, which the caller must not close. */
  FileChannel openFile(Path file) throws IOException {
    FileChannel channel = channels.get(file);
    if (channel == null) {
      channel = PrivateFiles.openOrCreateFile(file);
      channels.put(file, channel);
    }
    return channel;
  }

  /** Makes the contents of {@code file} durable, and closes it even if that fails. */
  void syncFile(Path file) throws IOException {
    try (FileChannel channel = channels.remove(file)) {
      if (channel == null) {
        PrivateFiles.syncPath(file);
      } else if (PrivateFiles.isPresent(file)) {
        channel.force(true);
      } else {
        throw new NoSuchFileException(file.toString());
      }
    }
  }

  /** Deletes {@code file} if it exists. */
  void deleteFile(Path file) throws IOException {
    try (FileChannel _ = channels.remove(file)) {
      Files.deleteIfExists(file);
    }
  }

  @Override
  public void close() throws IOException {
    for (FileChannel channel : channels.values()) {
      channel.close();
    }
    channels.clear();
  }
}
