package dev.tenure.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SnapshotFileTest {
  private final DiskFixture fixture = new DiskFixture(0);

  @Test
  void restoresChunksInOrder() throws IOException {
    byte[][] chunks = {{1, 2, 3}, {}, new byte[600_000], {4}};
    SnapshotFile file = writeSnapshot(chunks);
    List<byte[]> atStartup = new ArrayList<>();
    List<byte[]> inBackground = new ArrayList<>();

    new SnapshotReader(fixture.disk, file, atStartup::add).readBlocking();
    new SnapshotReader(fixture.disk, file, inBackground::add)
        .readInBackground(failure -> assertThat(failure).isNull());
    fixture.completeOperations();

    assertThat(atStartup).containsExactly(chunks);
    assertThat(inBackground).containsExactly(chunks);
  }

  @Test
  void detectsEveryBitFlipAndEveryTruncation() throws IOException {
    SnapshotFile file = writeSnapshot(new byte[] {1, 2, 3}, new byte[0], new byte[20]);
    byte[] original = fixture.disk.readBlocking(file.name(), 0, (int) file.sizeBytes());
    for (int offset = 0; offset < original.length; offset++) {
      assertIsRejected(file, Arrays.copyOf(original, offset));
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] damaged = original.clone();
        damaged[offset] ^= (byte) (1 << bit);
        assertIsRejected(file, damaged);
      }
    }
  }

  private void assertIsRejected(SnapshotFile file, byte[] contents) {
    fixture.device.eraseFiles();
    fixture.overwriteBytes(file.name(), 0, contents);
    assertThatThrownBy(new SnapshotReader(fixture.disk, file, _ -> {})::readBlocking)
        .isInstanceOf(IOException.class)
        .hasMessageContaining(file.name());
  }

  private SnapshotFile writeSnapshot(byte[]... chunks) {
    SnapshotWriter writer = new SnapshotWriter(fixture.environment, fixture.disk, 0);
    for (byte[] chunk : chunks) {
      writer.writeChunk(chunk, () -> {});
    }
    List<SnapshotFile> finished = new ArrayList<>();
    writer.finishFile(finished::add);
    fixture.completeOperations();
    return finished.getFirst();
  }
}
