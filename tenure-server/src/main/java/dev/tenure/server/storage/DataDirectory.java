package dev.tenure.server.storage;

import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.map.ClusterVersion;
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
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's data directory, locked against other processes.
 *
 * <p>The empty file {@code format-N} is the lock and states the format version. The version is in
 * its name so that no torn write or corrupt block can make a directory unusable. It follows the
 * active version of the stored map, so a new directory starts at {@link ClusterVersion#OLDEST}.
 */
public final class DataDirectory implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final Pattern FORMAT_FILE_PATTERN = Pattern.compile("format-[0-9]+");
  private static final List<String> FORMAT_FILES =
      IntStream.rangeClosed(1, ClusterVersion.LATEST)
          .mapToObj(DataDirectory::getFormatFile)
          .toList();

  private final Path path;
  private final List<FileChannel> locks = new ArrayList<>();
  private final DirectoryMonitor monitor;
  private int format;

  /** Opens or creates the directory. */
  DataDirectory(Path path) throws IOException {
    this.path = path.toAbsolutePath();
    PrivateFiles.createDirectoriesDurably(this.path);
    for (String name : listFiles()) {
      if (FORMAT_FILE_PATTERN.matcher(name).matches()) {
        throw new IOException(
            "the data directory %s has %s, and this version reads only format-1 to format-%d"
                .formatted(path, name, ClusterVersion.LATEST));
      }
    }
    boolean isNew = true;
    for (String name : FORMAT_FILES) {
      isNew &= !PrivateFiles.isPresent(resolveFile(name));
    }
    // In ascending order, since the holder of the lock may rename its file meanwhile.
    for (int candidate = 1; candidate <= ClusterVersion.LATEST; candidate++) {
      if (PrivateFiles.isPresent(resolveFile(getFormatFile(candidate)))
          || (isNew && candidate == ClusterVersion.OLDEST)) {
        locks.add(
            FileLocks.openLocked(
                resolveFile(getFormatFile(candidate)), "the data directory " + path));
        format = candidate;
      }
    }
    syncEntries();
    monitor = new DirectoryMonitor(this.path);
  }

  /**
   * Closes the directory to builds before {@code version}. A call with {@link
   * ClusterVersion#OLDEST} must precede the first write. Thread-safe.
   */
  public synchronized void upgradeFormat(int version) throws IOException {
    if (format < ClusterVersion.OLDEST) {
      restrictFileModes();
    }
    if (format < version) {
      // A rename keeps the lock.
      Files.move(
          resolveFile(getFormatFile(format)),
          resolveFile(getFormatFile(version)),
          StandardCopyOption.ATOMIC_MOVE);
      format = version;
    }
    for (String name : FORMAT_FILES.subList(0, format - 1)) {
      Files.deleteIfExists(resolveFile(name));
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
          .filter(
              name -> !FORMAT_FILES.contains(name) && !name.equals(DirectoryMonitor.HEARTBEAT_FILE))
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

  private static String getFormatFile(int version) {
    return "format-" + version;
  }
}
