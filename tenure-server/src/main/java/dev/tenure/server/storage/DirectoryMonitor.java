package dev.tenure.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a data directory was deleted, moved, mounted over or overwritten under its node.
 * Writes to an open log segment still succeed then, but no restart would find them.
 *
 * <p>Each check reads back, by its path, the number that the previous check wrote to the heartbeat
 * file. Unlike an inode number, that also reveals a copy that overwrote the files in place. Only
 * the inode number reveals a copy that was made between two checks. The check also reports each log
 * segment that was deleted or replaced in an otherwise intact directory.
 */
final class DirectoryMonitor {
  static final String HEARTBEAT_FILE = "tenure-heartbeat";
  static final Pattern SEGMENT_PATTERN = Pattern.compile("log-[0-9]+");

  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Path directory;
  private final Path heartbeatFile;

  private @Nullable Object directoryKey;
  private Map<String, @Nullable Object> segmentKeys = new TreeMap<>();

  /**
   * Two numbers, of which a check replaces one, so that it cannot hide a concurrent replacement.
   */
  private final ByteBuffer expectedContent = ByteBuffer.allocate(2 * Long.BYTES);

  private long heartbeat = new SecureRandom().nextLong();
  private boolean isHeartbeatWritten;
  private volatile boolean isStopped;

  DirectoryMonitor(Path directory) {
    this.directory = directory;
    this.heartbeatFile = directory.resolve(HEARTBEAT_FILE);
  }

  void start(Consumer<? super IOException> onLoss, Consumer<String> onSegmentLoss) {
    String initialLoss = findLoss(onSegmentLoss);
    Thread.ofPlatform()
        .name("tenure-directory")
        .daemon()
        .start(() -> {
          String loss = initialLoss;
          while (loss == null && !isStopped) {
            LockSupport.parkNanos(INTERVAL_NS);
            loss = isStopped ? null : findLoss(onSegmentLoss);
          }
          // The owner may delete the directory once it has stopped this monitor.
          if (loss != null && !isStopped) {
            onLoss.accept(
                new IOException(
                    "the data directory %s was deleted or replaced while the node ran: %s"
                        .formatted(directory, loss)));
          }
        });
  }

  void stop() {
    isStopped = true;
  }

  @Nullable String findLoss(Consumer<String> onSegmentLoss) {
    try {
      if (isHeartbeatWritten
          && !Arrays.equals(Files.readAllBytes(heartbeatFile), expectedContent.array())) {
        return HEARTBEAT_FILE
            + " has other content than this node wrote, which a disk that loses writes also causes";
      }
      Object currentKey = readFileKey(directory);
      if (directoryKey != null && !directoryKey.equals(currentKey)) {
        return "its path names another directory";
      }
      directoryKey = currentKey;
      writeHeartbeat();
      reportMissingSegments(onSegmentLoss);
    } catch (NoSuchFileException e) {
      return e.getFile() + " is missing";
    } catch (IOException | UncheckedIOException _) {
      // A full or failing disk is no loss of the directory, and the log reports it.
    }
    return null;
  }

  private void reportMissingSegments(Consumer<String> onSegmentLoss) throws IOException {
    Map<String, @Nullable Object> currentKeys = new TreeMap<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString();
        try {
          if (SEGMENT_PATTERN.matcher(name).matches()) {
            currentKeys.put(name, readFileKey(file));
          }
        } catch (NoSuchFileException _) {
          // It was deleted after the listing, and is reported below.
        }
      }
    }
    segmentKeys.entrySet().removeAll(currentKeys.entrySet());
    segmentKeys.keySet().forEach(onSegmentLoss);
    segmentKeys = currentKeys;
  }

  private static @Nullable Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  private void writeHeartbeat() throws IOException {
    // Without CREATE, a deletion since the read is still detected.
    Set<StandardOpenOption> options =
        isHeartbeatWritten
            ? Set.of(StandardOpenOption.WRITE)
            : Set.of(
                StandardOpenOption.WRITE,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING);
    heartbeat++;
    int offset = Math.floorMod(heartbeat, 2) * Long.BYTES;
    expectedContent.putLong(offset, heartbeat);
    ByteBuffer change =
        isHeartbeatWritten
            ? ByteBuffer.wrap(expectedContent.array(), offset, Long.BYTES)
            : ByteBuffer.wrap(expectedContent.array());
    isHeartbeatWritten = false;
    try (FileChannel file =
        FileChannel.open(
            heartbeatFile,
            options,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      file.write(change, change.position());
      isHeartbeatWritten = !change.hasRemaining();
    }
  }
}
