package dev.tenure.core.replication;

import dev.tenure.testkit.simulation.SimulatedDisk;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Ways to damage the stored copy of one committed value. */
enum FileDamage {
  FLIPPED_BIT,
  ZEROED_BLOCK,
  MISDIRECTED_BLOCK,
  TRUNCATED_FILE,
  DELETED_FILE;

  private static final int BLOCK_BYTES = 512;

  /** Returns the segment that holds the entry of {@code value}. */
  static String findSegment(RaftNode node, long value) {
    return node.disk.listFiles().stream()
        .filter(
            file -> file.startsWith("log-") && findValue(node.disk.getContents(file), value) >= 0)
        .findFirst()
        .orElseThrow();
  }

  void damageValue(RaftNode node, long value) {
    SimulatedDisk disk = node.disk;
    String file = findSegment(node, value);
    byte[] contents = disk.getContents(file);
    int offset = findValue(contents, value);
    int blockOffset = offset - offset % BLOCK_BYTES;
    switch (this) {
      case FLIPPED_BIT -> contents[offset] ^= 4;
      case ZEROED_BLOCK -> Arrays.fill(contents, blockOffset, blockOffset + BLOCK_BYTES, (byte) 0);
      case MISDIRECTED_BLOCK ->
          ByteBuffer.wrap(contents)
              .put(blockOffset, contents, blockOffset == 0 ? BLOCK_BYTES : 0, BLOCK_BYTES);
      case TRUNCATED_FILE, DELETED_FILE -> contents = Arrays.copyOf(contents, offset);
    }
    disk.setContents(file, contents);
    if (this == DELETED_FILE) {
      disk.eraseFile(file);
    }
  }

  /** Returns the offset of the last byte of {@code value}, or a negative number. */
  private static int findValue(byte[] contents, long value) {
    byte[] pattern = ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    int offset =
        new String(contents, StandardCharsets.ISO_8859_1)
            .indexOf(new String(pattern, StandardCharsets.ISO_8859_1));
    return offset < 0 ? offset : offset + Long.BYTES - 1;
  }
}
