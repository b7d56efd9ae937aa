package dev.tenure.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link ByteWriter} wrote. Truncated or invalid input throws {@link
 * MalformedDataException}, and no length in the input can allocate more than the input's size.
 */
public final class ByteReader {
  private static final long CONTINUATION_BITS = 0x8080808080808080L;

  private byte[] buffer;
  private int limit;
  private int position;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    reset(buffer, offset, length);
  }

  /** Reuses this reader for other input. */
  public void reset(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = Objects.checkFromIndexSize(offset, length, buffer.length);
    this.limit = offset + length;
  }

  /** Returns the backing array, which {@link #getPosition} and {@link #skipBytes} refer to. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Returns the next byte as a value from 0 to 255. */
  public int readByte() {
    return buffer[skipBytes(1)] & 0xFF;
  }

  /** Reads a version byte, and throws unless it is {@code expectedVersion}. */
  public void requireFormatVersion(String formatName, int expectedVersion) {
    int version = readByte();
    if (version != expectedVersion) {
      throw new MalformedDataException(
          "expected " + formatName + " format version " + expectedVersion + ", got " + version);
    }
  }

  /** Reads a format version, which must be from 1 to {@code latestVersion}. */
  public int readFormatVersion(String formatName, int latestVersion) {
    int version = readByte();
    if (version < 1 || version > latestVersion) {
      throw new MalformedDataException(
          "expected " + formatName + " format version 1 to " + latestVersion + ", got " + version);
    }
    return version;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public <E extends Enum<E>> E readEnum(E[] constants) {
    int ordinal = readByte();
    if (ordinal >= constants.length) {
      throw new MalformedDataException(
          "unknown " + constants[0].getDeclaringClass().getSimpleName() + " " + ordinal);
    }
    return constants[ordinal];
  }

  public int readInt() {
    return (int) ByteWriter.INT.get(buffer, skipBytes(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONG.get(buffer, skipBytes(Long.BYTES));
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("variable-width integer is longer than 10 bytes");
  }

  /** Reads a non-negative {@code int}. */
  public int readVarInt() {
    return position < limit && buffer[position] >= 0 ? buffer[position++] : readWideVarInt();
  }

  private int readWideVarInt() {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("expected a non-negative int, got " + value);
    }
    return (int) value;
  }

  public long readSignedVarLong() {
    return decodeZigzag(readVarLong());
  }

  /** Decodes the variable-width integer at {@code offset}, which is known to be complete. */
  public static long decodeVarLong(byte[] data, int offset) {
    long word = readVarLongWord(data, offset);
    long lastBits = ~word & CONTINUATION_BITS;
    if (lastBits != 0) {
      // Keeps the integer's bytes, and joins their 7-bit groups in pairs.
      long groups = word & (lastBits ^ (lastBits - 1)) & ~CONTINUATION_BITS;
      groups = (groups & 0x007F007F007F007FL) | (groups & 0x7F007F007F007F00L) >>> 1;
      groups = (groups & 0x00003FFF00003FFFL) | (groups & 0x3FFF00003FFF0000L) >>> 2;
      return (groups & 0x000000000FFFFFFFL) | (groups & 0x0FFFFFFF00000000L) >>> 4;
    }
    long value = 0;
    for (int index = offset, shift = 0; ; index++, shift += 7) {
      value |= (data[index] & 0x7FL) << shift;
      if (data[index] >= 0) {
        return value;
      }
    }
  }

  /** Returns the offset after the variable-width integer at {@code offset}. */
  public static int findVarLongEnd(byte[] data, int offset) {
    long lastBits = ~readVarLongWord(data, offset) & CONTINUATION_BITS;
    if (lastBits != 0) {
      return offset + Long.numberOfTrailingZeros(lastBits) / Byte.SIZE + 1;
    }
    int index = offset;
    while (data[index] < 0) {
      index++;
    }
    return index + 1;
  }

  /** Returns 8 bytes in little-endian order, or only continuation bits if fewer remain. */
  private static long readVarLongWord(byte[] data, int offset) {
    return offset <= data.length - Long.BYTES
        ? Long.reverseBytes((long) ByteWriter.LONG.get(data, offset))
        : CONTINUATION_BITS;
  }

  public static long decodeZigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads the number of elements that follow, each of which takes at least one byte. */
  public int readCount() {
    int count = readVarInt();
    requireBytes(count);
    return count;
  }

  public byte[] readBytes() {
    return readRaw(readVarInt());
  }

  public byte @Nullable [] readNullableBytes() {
    int prefix = readVarInt();
    return prefix == 0 ? null : readRaw(prefix - 1);
  }

  public String readString() {
    int length = readVarInt();
    return Wtf8.decode(buffer, skipBytes(length), length);
  }

  public byte[] readRaw(int length) {
    int start = skipBytes(length);
    return Arrays.copyOfRange(buffer, start, start + length);
  }

  public <T> List<T> readList(Function<ByteReader, T> decoder) {
    int count = readCount();
    List<T> elements = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      elements.add(decoder.apply(this));
    }
    return elements;
  }

  /** Advances by {@code length} bytes and returns the previous position. */
  public int skipBytes(int length) {
    requireBytes(length);
    int start = position;
    position += length;
    return start;
  }

  private void requireBytes(int length) {
    if (length < 0 || length > limit - position) {
      throw createTruncationError(length);
    }
  }

  /** Separate from the check, whose compiled code would otherwise be too large to inline. */
  private MalformedDataException createTruncationError(int length) {
    return new MalformedDataException(
        "expected " + length + " more bytes, but " + getRemaining() + " remain");
  }
}
