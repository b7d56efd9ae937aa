package dev.tenure.faults;

import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * An in-memory copy of a node's data directory. The bytes in which the log later differs from the
 * copy are its newest frames, so they can be damaged without knowledge of the log's format.
 */
public final class DataCopy {
  private static final String LOG_FILE_PREFIX = "log-";

  /** Modifies {@code current}, which first differs from {@code previous} at {@code offset}. */
  @FunctionalInterface
  private interface Edit {
    void applyTo(byte[] current, byte[] previous, int offset);
  }

  private final Path directory;
  private final Map<Path, byte[]> contents = new HashMap<>();

  private DataCopy(Path directory) throws IOException {
    this.directory = directory;
    for (Path file : listFiles()) {
      try {
        contents.put(file, Files.readAllBytes(file));
      } catch (NoSuchFileException _) {
        // A deletion was in progress when the signal arrived.
      }
    }
  }

  /** Pauses the running {@code node} while it copies its data directory. */
  public static DataCopy copyData(LocalNode node) throws IOException {
    node.pause();
    try {
      return new DataCopy(node.getDataDirectory());
    } finally {
      node.resume();
    }
  }

  /** Replaces the files of the killed node with the copy. */
  public void restoreFiles() throws IOException {
    Files.createDirectories(directory);
    for (Path file : listFiles()) {
      Files.delete(file);
    }
    for (Map.Entry<Path, byte[]> file : contents.entrySet()) {
      Files.createDirectories(file.getKey().getParent());
      Files.write(file.getKey(), file.getValue());
    }
  }

  /** Flips one bit in the oldest new frame of each segment, and leaves later frames intact. */
  public void corruptNewLogBytes() throws IOException {
    editChangedSegments((current, _, offset) -> current[offset] ^= 1);
  }

  /** Undoes the second half of the new writes of each segment. */
  public void tearNewLogBytes() throws IOException {
    editChangedSegments((current, previous, offset) -> {
      int end = current.length;
      while (current[end - 1] == previous[end - 1]) {
        end--;
      }
      int middle = (offset + end) / 2;
      System.arraycopy(previous, middle, current, middle, end - middle);
    });
  }

  private void editChangedSegments(Edit edit) throws IOException {
    int editCount = 0;
    for (Path file : listFiles()) {
      if (!file.getFileName().toString().startsWith(LOG_FILE_PREFIX)) {
        continue;
      }
      byte[] current = Files.readAllBytes(file);
      byte[] previous = Arrays.copyOf(contents.getOrDefault(file, new byte[0]), current.length);
      int offset = Arrays.mismatch(current, previous);
      if (offset >= 0) {
        edit.applyTo(current, previous, offset);
        Files.write(file, current);
        editCount++;
      }
    }
    if (editCount == 0) {
      throw new IOException("no log segment in " + directory + " has changed since the copy");
    }
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }
}
