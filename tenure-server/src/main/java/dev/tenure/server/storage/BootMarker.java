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
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The marker of {@link Disk#readMarker}: a mapped file in shared memory, named after the loop's
 * address, and valid for the directory that last ran there. A missing marker is always safe, since
 * the node then asks the other replicas. So where shared memory is absent, full or backed by a
 * disk, the marker lasts only as long as the process.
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
   * Returns the marker in {@code file}, which it closes when it is closed itself. A copy of {@code
   * directory} has the same log id, so its marker is discarded.
   */
  static BootMarker mapFile(FileChannel file, Path directory) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(Disk.MARKER_BYTES + Long.BYTES);
    file.read(content, 0);
    long owner =
        UUID.nameUUIDFromBytes(directory.toRealPath().toString().getBytes(StandardCharsets.UTF_8))
            .getLeastSignificantBits();
    long storedOwner = content.getLong(Disk.MARKER_BYTES);
    if (storedOwner != 0 && storedOwner != owner) {
      Arrays.fill(content.array(), (byte) 0);
    }
    content.putLong(Disk.MARKER_BYTES, owner);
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
