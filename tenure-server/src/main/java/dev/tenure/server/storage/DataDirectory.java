package dev.tenure.server.storage;

import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.placement.DirectoryIdentity;
import dev.tenure.transport.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's data directory, locked against other processes.
 *
 * <p>The empty file {@code format-N} is the lock and states the format version. The version is in
 * its name so that no torn write or corrupt block can make a directory unusable.
 */
public final class DataDirectory implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final Pattern FORMAT_FILE_PATTERN = Pattern.compile("format-[0-9]+");
  private static final String FORMAT_FILE = "format-7";
  private static final List<String> PREVIOUS_FORMAT_FILES =
      List.of("format-1", "format-2", "format-3", "format-4", "format-5", "format-6");
  private static final Set<String> INTERNAL_FILES =
      Stream.concat(
              Stream.of(FORMAT_FILE, DirectoryMonitor.HEARTBEAT_FILE),
              PREVIOUS_FORMAT_FILES.stream())
          .collect(Collectors.toUnmodifiableSet());

  private final Path path;
  private final List<FileChannel> locks = new ArrayList<>();
  private final DirectoryMonitor monitor;

  /** Opens or creates the directory. */
  DataDirectory(Path path) throws IOException {
    this.path = path.toAbsolutePath();
    PrivateFiles.createDirectoriesDurably(this.path);
    for (String name : listFiles()) {
      if (FORMAT_FILE_PATTERN.matcher(name).matches()) {
        throw new IOException(
            "the data directory %s has %s, and this version reads only %s and %s"
                .formatted(path, name, String.join(", ", PREVIOUS_FORMAT_FILES), FORMAT_FILE));
      }
    }
    for (String name : PREVIOUS_FORMAT_FILES) {
      if (PrivateFiles.isPresent(resolveFile(name))) {
        lockFile(name, path);
      }
    }
    if (locks.isEmpty() || PrivateFiles.isPresent(resolveFile(FORMAT_FILE))) {
      lockFile(FORMAT_FILE, path);
    }
    syncEntries();
    monitor = new DirectoryMonitor(this.path);
  }

  /** Closes the directory to earlier versions. It must precede the first write. */
  public void upgradeFormat() throws IOException {
    if (!PrivateFiles.isPresent(resolveFile(FORMAT_FILE))) {
      restrictFileModes();
    }
    for (String name : PREVIOUS_FORMAT_FILES) {
      Path previousFile = resolveFile(name);
      if (PrivateFiles.isPresent(resolveFile(FORMAT_FILE))) {
        Files.deleteIfExists(previousFile);
      } else if (PrivateFiles.isPresent(previousFile)) {
        // A rename keeps the lock.
        Files.move(previousFile, resolveFile(FORMAT_FILE), StandardCopyOption.ATOMIC_MOVE);
      }
    }
    syncEntries();
  }

  /**
   * Calls {@code onLoss} if the directory is deleted or replaced, and {@code onSegmentLoss} with
   * the name of each log segment that is deleted or replaced alone. Both run on another thread.
   */
  public void startMonitor(Consumer<? super IOException> onLoss, Consumer<String> onSegmentLoss) {
    monitor.start(onLoss, onSegmentLoss);
  }

  /** Returns the size of the files, plus one of {@code loopCount} shares of the usable space. */
  public long measureCapacityBytes(int loopCount) throws IOException {
    return listFiles().stream().mapToLong(name -> resolveFile(name).toFile().length()).sum()
        + path.toFile().getUsableSpace() / loopCount;
  }

  Path resolveFile(String name) {
    return path.resolve(name);
  }

  /**
   * Returns the names of all files except the format and heartbeat files. An entry whose attributes
   * cannot be read is included, so that it never passes for an absent file.
   */
  List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .filter(file -> !Files.isDirectory(file))
          .map(file -> file.getFileName().toString())
          .filter(name -> !INTERNAL_FILES.contains(name))
          .sorted()
          .toList();
    }
  }

  void syncEntries() throws IOException {
    PrivateFiles.syncPath(path);
  }

  @Override
  public void close() throws IOException {
    monitor.stop();
    for (FileChannel lock : locks) {
      lock.close();
    }
  }

  /** Format 1 created its files with the default mode, and segments are reused for ever. */
  private void restrictFileModes() throws IOException {
    for (String name : listFiles()) {
      if (DirectoryMonitor.SEGMENT_PATTERN.matcher(name).matches()
          || SnapshotFile.isSnapshotName(name)
          || DirectoryIdentity.FILE_NAMES.contains(name)) {
        try {
          Files.setPosixFilePermissions(
              resolveFile(name), PosixFilePermissions.fromString("rw-------"));
        } catch (IOException failure) {
          // A volume may belong to another user, and be writable through its group.
          LOG.warn("Cannot set the mode of {} to 0600: {}", resolveFile(name), failure.toString());
        }
      }
    }
  }

  private void lockFile(String name, Path givenPath) throws IOException {
    locks.add(FileLocks.openLocked(resolveFile(name), "the data directory " + givenPath));
  }
}
