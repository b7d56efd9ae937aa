package dev.tenure.server.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A node's data directory, locked against other processes.
 *
 * <p>The empty file {@code format-N} is the lock and states the format version. The version is in
 * its name so that no torn write or corrupt block can make a directory unusable.
 */
final class DataDirectory implements Closeable {
  private static final String FORMAT_PREFIX = "format-";
  private static final String FORMAT_FILE = FORMAT_PREFIX + 1;

  private final Path path;
  private final FileChannel lock;

  /** Opens or creates the directory. */
  DataDirectory(Path path) throws IOException {
    this.path = path.toAbsolutePath();
    createDurably(this.path);
    for (String name : listFiles()) {
      if (name.startsWith(FORMAT_PREFIX)) {
        throw new IOException(
            "the data directory %s has %s, and this version reads only %s"
                .formatted(path, name, FORMAT_FILE));
      }
    }
    lock = FileLocks.openLocked(resolveFile(FORMAT_FILE), "the data directory " + path);
    syncEntries();
  }

  Path resolveFile(String name) {
    return path.resolve(name);
  }

  /** Returns the names of all files except the format file. */
  List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .filter(Files::isRegularFile)
          .map(file -> file.getFileName().toString())
          .filter(name -> !name.equals(FORMAT_FILE))
          .sorted()
          .toList();
    }
  }

  void syncEntries() throws IOException {
    syncPath(path);
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static void createDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurably(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }
}
