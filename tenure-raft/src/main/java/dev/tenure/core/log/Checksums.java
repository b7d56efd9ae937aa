package dev.tenure.core.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Blocks, which are log frames and snapshot chunks. Each starts with the CRC-32C of the rest (4),
 * its length including this prefix (4), and its format version (1).
 */
final class Checksums {
  static final int PREFIX_BYTES = 9;

  private Checksums() {}

  /** Stores and returns the checksum of the block in the first {@code length} bytes. */
  static int writeChecksum(byte[] block, int length) {
    int checksum = computeChecksum(block, 0, length);
    ByteBuffer.wrap(block).putInt(checksum);
    return checksum;
  }

  static boolean hasValidChecksum(byte[] bytes, int offset, int length) {
    return ByteBuffer.wrap(bytes).getInt(offset) == computeChecksum(bytes, offset, length);
  }

  /** Returns the unverified length of the block at {@code offset}. */
  static int readLength(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).getInt(offset + Integer.BYTES);
  }

  /** Returns the unverified format version of the block at {@code offset}. */
  static byte readVersion(byte[] bytes, int offset) {
    return bytes[offset + PREFIX_BYTES - 1];
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset + Integer.BYTES, length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
