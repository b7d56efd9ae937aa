package dev.tenure.server.storage;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The marker of {@link Disk#readMarker}: a mapped file in shared memory, named after the loop's
 * address. A missing marker is always safe, since the node then asks the other replicas. So on a
 * system without a shared-memory directory, the marker lasts only as long as the process.
 */
public final class BootMarker implements Closeable {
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

  static BootMarker open(Address address) throws IOException {
    if (!RuntimeDirectory.isInMemory()) {
      return new BootMarker(ByteBuffer.allocate(Disk.MARKER_BYTES), () -> {});
    }
    FileChannel file = FileLocks.openLocked(getPath(address), "the address " + address);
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
