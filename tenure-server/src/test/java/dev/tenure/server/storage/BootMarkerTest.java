package dev.tenure.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tenure.core.environment.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BootMarkerTest {
  /** Every write to it fails with ENOSPC. */
  private static final Path FULL_DEVICE = Path.of("/dev/full");

  @Test
  void markerStaysInTheProcessIfSharedMemoryIsFull() throws IOException {
    assumeTrue(Files.isWritable(FULL_DEVICE));
    byte[] content = new byte[Disk.MARKER_BYTES];
    Arrays.fill(content, (byte) 7);

    try (BootMarker marker =
        BootMarker.mapFile(
            FileChannel.open(FULL_DEVICE, StandardOpenOption.READ, StandardOpenOption.WRITE),
            Path.of("."))) {
      assertThat(marker.read()).isNull();
      marker.write(content);
      assertThat(marker.read()).isEqualTo(content);
    }
  }

  @Test
  void directoryThatReturnsAfterItsCopyHasNoMarker(
      @TempDir Path original, @TempDir Path copy, @TempDir Path memory) throws IOException {
    Path file = Files.createFile(memory.resolve("marker"));
    assertThat(replaceMarker(file, original)).isNull();
    assertThat(replaceMarker(file, original)).isNotNull();
    assertThat(replaceMarker(file, copy)).isNotNull();
    assertThat(replaceMarker(file, original)).isNull();
    assertThat(replaceMarker(file, original)).isNotNull();
    assertThat(replaceMarker(file, copy)).isNull();
  }

  /** Returns the marker that a node on {@code directory} finds, and writes another. */
  private static byte[] replaceMarker(Path file, Path directory) throws IOException {
    try (BootMarker marker =
        BootMarker.mapFile(
            FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE), directory)) {
      byte[] previous = marker.read();
      marker.write(new byte[] {7});
      return previous;
    }
  }

  @Test
  void writableDirectoryOnADiskIsNotTakenForMemory() throws IOException {
    Path buildDirectory = Path.of("target");
    assumeTrue(!Files.getFileStore(buildDirectory).type().matches("tmpfs|ramfs"));

    assertThat(buildDirectory).isWritable();
    assertThat(RuntimeDirectory.isInMemory(buildDirectory)).isFalse();
  }
}
