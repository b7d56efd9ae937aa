package dev.tenure.core.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Verifies the checksum of any block of one array in constant time, after one pass over the array.
 *
 * <p>A CRC is linear: {@code crc(a + b) == shift(crc(a), b.length) ^ crc(b)}, where the shift
 * multiplies by {@code x^(8 * b.length)} modulo the polynomial. So the checksum of a range follows
 * from those of two prefixes. Polynomials are bit-reflected, as in zlib's {@code crc32_combine}.
 */
final class ChecksumIndex {
  private static final int POLYNOMIAL = 0x82F63B78;
  private static final int ONE = 1 << 31;
  private static final int STRIDE_BYTES = 256;

  /** {@code POWERS[i][n]} shifts by {@code n << 8 * i} bytes. */
  private static final int[][] POWERS = computePowers();

  private final byte[] bytes;
  private final CRC32C crc = new CRC32C();

  /** The checksums of the prefixes whose lengths are multiples of {@link #STRIDE_BYTES}. */
  private final int[] prefixChecksums;

  ChecksumIndex(byte[] bytes) {
    this.bytes = bytes;
    prefixChecksums = new int[bytes.length / STRIDE_BYTES + 1];
    for (int index = 1; index < prefixChecksums.length; index++) {
      crc.update(bytes, (index - 1) * STRIDE_BYTES, STRIDE_BYTES);
      prefixChecksums[index] = (int) crc.getValue();
    }
  }

  /** Equals {@link Checksums#hasValidChecksum} for the indexed array. */
  boolean hasValidChecksum(int offset, int length) {
    int headChecksum = computePrefixChecksum(offset + Integer.BYTES);
    return ByteBuffer.wrap(bytes).getInt(offset)
        == (computePrefixChecksum(offset + length)
            ^ shiftChecksum(headChecksum, length - Integer.BYTES));
  }

  private int computePrefixChecksum(int length) {
    int remainder = length % STRIDE_BYTES;
    crc.reset();
    crc.update(bytes, length - remainder, remainder);
    return shiftChecksum(prefixChecksums[length / STRIDE_BYTES], remainder) ^ (int) crc.getValue();
  }

  private static int shiftChecksum(int checksum, int byteCount) {
    int result = checksum;
    for (int digit = 0, rest = byteCount; rest != 0; digit++, rest >>>= Byte.SIZE) {
      result = multiplyPolynomials(POWERS[digit][rest & 0xFF], result);
    }
    return result;
  }

  private static int multiplyPolynomials(int left, int right) {
    int product = 0;
    int term = right;
    for (int bits = left; bits != 0; bits <<= 1) {
      product ^= term & (bits >> 31);
      term = (term >>> 1) ^ (POLYNOMIAL & -(term & 1));
    }
    return product;
  }

  private static int[][] computePowers() {
    int[][] powers = new int[Integer.BYTES][1 << Byte.SIZE];
    int base = ONE >>> Byte.SIZE;
    for (int[] row : powers) {
      int power = ONE;
      for (int index = 0; index < row.length; index++) {
        row[index] = power;
        power = multiplyPolynomials(power, base);
      }
      base = power;
    }
    return powers;
  }
}
