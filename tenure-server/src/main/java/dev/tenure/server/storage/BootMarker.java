package dev.tenure.server.storage;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The marker of {@link Disk#readMarker}: a mapped file in shared memory, named after the loop's
 * address. A missing marker is always safe, since the node then asks the other replicas. So where
 * shared memory is absent, full or backed by a disk, the marker lasts only as long as the process.
 */
public final class BootMarker implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(BootMarker.class);

  private final ByteBuffer memory;
  private final Closeable lock;

  private BootMarker(ByteBuffer memory, Closeable lock) {
    this.memory = memory;
    this.lock = lock;
  }

  /** Deletes the markers of the stopped node at {@code address}, as a reboot would. */
  public static void delete(Address address) throws IOException {
    for (int loop = 0; loop < Address.MAX_LOOP_COUNT; loop++) {
      Files.deleteIfExists(getPath(address.withLoop(loop)));
    }
  }

  static BootMarker open(Address address, Path directory) throws IOException {
    if (!RuntimeDirectory.isInMemory()) {
      return new BootMarker(ByteBuffer.allocate(Disk.MARKER_BYTES), () -> {});
    }
    return mapFile(FileLocks.openLocked(getPath(address), "the address " + address), directory);
  }

  /**
   * Returns the marker in {@code file}, which it closes when it is closed itself.
   *
   * <p>The marker is followed by hashes of the directories that have run at the address, the latest
   * last. A new {@code directory} inherits the marker, which reveals an old copy. One that returns
   * after another has run gets none, since the marker now describes a log that diverged from its
   * own.
   */
  static BootMarker mapFile(FileChannel file, Path directory) throws IOException {
    ByteBuffer stored = ByteBuffer.allocate(Math.max(Disk.MARKER_BYTES, (int) file.size()));
    file.read(stored, 0);
    stored.position(Disk.MARKER_BYTES);
    SequencedSet<Long> directoryHashes = new LinkedHashSet<>();
    while (stored.remaining() >= Long.BYTES) {
      directoryHashes.add(stored.getLong());
    }
    long directoryHash =
        UUID.nameUUIDFromBytes(directory.toRealPath().toString().getBytes(StandardCharsets.UTF_8))
            .getLeastSignificantBits();
    if (directoryHashes.contains(directoryHash) && directoryHashes.getLast() != directoryHash) {
      Arrays.fill(stored.array(), (byte) 0);
    }
    directoryHashes.addLast(directoryHash);
    ByteBuffer content =
        ByteBuffer.allocate(Disk.MARKER_BYTES + directoryHashes.size() * Long.BYTES);
    content.put(stored.array(), 0, Disk.MARKER_BYTES);
    directoryHashes.forEach(content::putLong);
    try {
      // A write allocates the page. An access through the mapping would get SIGBUS if it cannot.
      file.write(content.clear(), 0);
    } catch (IOException failure) {
      LOG.warn(
          "Shared memory cannot store the boot marker, so the next start waits for the other replicas: {}",
          failure.getMessage());
      return new BootMarker(ByteBuffer.allocate(Disk.MARKER_BYTES), file);
    }
    return new BootMarker(file.map(FileChannel.MapMode.READ_WRITE, 0, Disk.MARKER_BYTES), file);
  }

  byte @Nullable [] read() {
    byte[] marker = new byte[Disk.MARKER_BYTES];
    memory.get(0, marker);
    return Arrays.equals(marker, new byte[Disk.MARKER_BYTES]) ? null : marker;
  }

  void write(byte[] marker) {
    memory.put(0, marker);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static Path getPath(Address address) throws IOException {
    return RuntimeDirectory.resolveFile("marker-" + address.toString().replace('/', '-'));
  }
}
