package dev.tenure.core.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Blocks whose first four bytes are the CRC-32C of the rest. */
final class Checksums {
  private Checksums() {}

  /** Stores and returns the checksum of the block in the first {@code length} bytes. */
  static int writeChecksum(byte[] block, int length) {
    int checksum = computeChecksum(block, length);
    ByteBuffer.wrap(block).putInt(checksum);
    return checksum;
  }

  static boolean hasValidChecksum(byte[] block, int length) {
    return ByteBuffer.wrap(block).getInt() == computeChecksum(block, length);
  }

  private static int computeChecksum(byte[] block, int length) {
    CRC32C crc = new CRC32C();
    crc.update(block, Integer.BYTES, length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
