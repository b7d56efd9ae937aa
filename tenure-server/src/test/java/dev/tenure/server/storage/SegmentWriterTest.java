package dev.tenure.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentWriterTest {
  private static final int FILE_BYTES = 4 << 20;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendsChangeNothingBeyondTheirLastBlock(boolean usesAio) throws IOException {
    Random random = new Random(1);
    byte[] expected = new byte[FILE_BYTES];
    random.nextBytes(expected);
    Path file = Files.write(directory.resolve("segment"), expected);
    int offset = 0;
    try (SegmentWriter writer = new SegmentWriter(usesAio ? createAio() : null)) {
      for (int length : new int[] {1, 4_095, 4_096, 100, 9_000, 1_300_001, 7, 0, 524_288, 33}) {
        byte[] data = new byte[length + 5];
        random.nextBytes(data);
        writer.writeAndSync(file, offset, data, length);
        System.arraycopy(data, 0, expected, offset, length);
        offset += length;
        Arrays.fill(expected, offset, Math.ceilDiv(offset, 4_096) * 4_096, (byte) 0);
        assertThat(Arrays.mismatch(Files.readAllBytes(file), expected)).isEqualTo(-1);
      }
    }
  }

  @Test
  void refusesOffsetThatIsNotTheEndOfThePreviousWrite() throws IOException {
    Path file = Files.write(directory.resolve("segment"), new byte[FILE_BYTES]);
    try (SegmentWriter writer = new SegmentWriter(null)) {
      writer.writeAndSync(file, 0, new byte[10], 10);
      assertThatIOException()
          .isThrownBy(() -> writer.writeAndSync(file, 11, new byte[1], 1))
          .withMessageContaining("offset 11");
    }
  }

  @Test
  void aioReportsFailedWriteAndThenWritesAgain() throws IOException {
    Path file = Files.write(directory.resolve("segment"), new byte[FILE_BYTES]);
    DirectIo directIo = new DirectIo();
    directIo.openFile(file).close();
    assumeTrue(directIo.isSupported());
    ByteBuffer buffer = DirectIo.allocateBuffer(4_096).put(0, (byte) 7);
    try (LinuxAio aio = createAio();
        SyncedFile segment = aio.openFile(file)) {
      assertThatIOException().isThrownBy(() -> segment.writeBytes(buffer, -4_096));
      assertThatIOException().isThrownBy(() -> aio.openFile(directory.resolve("missing")));
      segment.writeBytes(buffer, 4_096);
    }
    assertThat(buffer.hasRemaining()).isFalse();
    assertThat(Files.readAllBytes(file)[4_096]).isEqualTo((byte) 7);
  }

  private static LinuxAio createAio() {
    LinuxAio aio = LinuxAio.tryCreate();
    assumeTrue(aio != null);
    return aio;
  }
}
