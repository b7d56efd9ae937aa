package dev.tenure.core.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A growable output buffer. Fixed-width integers are big-endian; variable-width ones are LEB128.
 */
public final class ByteWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int DEFAULT_CAPACITY = 64;
  private static final int MAX_RETAINED_CAPACITY = 32 << 10;

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(DEFAULT_CAPACITY);
  }

  public ByteWriter(int capacity) {
    buffer = new byte[capacity];
  }

  /** Returns how many bytes {@link #writeVarLong} writes for {@code value}. */
  public static int measureVarLong(long value) {
    // Equals the number of significant bits divided by 7 and rounded up, without a division.
    return (640 - 9 * Long.numberOfLeadingZeros(value)) >>> 6;
  }

  /** Returns how many bytes {@link #writeSignedVarLong} writes for {@code value}. */
  public static int measureSignedVarLong(long value) {
    return measureVarLong(encodeZigzag(value));
  }

  private static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  public int getSize() {
    return size;
  }

  /**
   * Returns the backing array, whose first {@link #getSize} bytes are valid until the next write.
   */
  public byte[] getBuffer() {
    return buffer;
  }

  /** Discards everything after the first {@code newSize} bytes. */
  public void truncate(int newSize) {
    size = Objects.checkIndex(newSize, size + 1);
  }

  /** Returns the output, which may be the buffer itself, so this writer must not be used again. */
  public byte[] finishBytes() {
    return size == buffer.length ? buffer : toByteArray();
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Returns the output, and then calls {@link #clear}. */
  public byte[] takeBytes() {
    byte[] output = toByteArray();
    clear();
    return output;
  }

  /** Empties this writer, which keeps its buffer unless that is large. */
  public void clear() {
    size = 0;
    if (buffer.length > MAX_RETAINED_CAPACITY) {
      buffer = new byte[DEFAULT_CAPACITY];
    }
  }

  public ByteWriter writeByte(int value) {
    ensureSpace(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  /** Writes the ordinal, so the order of the enum's constants is part of the format. */
  public ByteWriter writeEnum(Enum<?> value) {
    return writeByte(value.ordinal());
  }

  public ByteWriter writeInt(int value) {
    ensureSpace(Integer.BYTES);
    INT.set(buffer, size, value);
    size += Integer.BYTES;
    return this;
  }

  /** Overwrites four bytes that were written earlier, such as a length prefix. */
  public void setInt(int offset, int value) {
    INT.set(buffer, offset, value);
  }

  public ByteWriter writeLong(long value) {
    ensureSpace(Long.BYTES);
    LONG.set(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Writes {@code value} as unsigned: one byte below 128, ten bytes if negative. */
  public ByteWriter writeVarLong(long value) {
    return value >>> 7 == 0 ? writeByte((int) value) : writeWideVarLong(value);
  }

  private ByteWriter writeWideVarLong(long value) {
    int length = measureVarLong(value);
    if (length <= Long.BYTES && buffer.length - size >= Long.BYTES) {
      // Gives each group of 7 bits a byte, by splitting the value into halves three times.
      long groups = (value & 0x000000000FFFFFFFL) | (value & 0x00FFFFFFF0000000L) << 4;
      groups = (groups & 0x00003FFF00003FFFL) | (groups & 0x0FFFC0000FFFC000L) << 2;
      groups = (groups & 0x007F007F007F007FL) | (groups & 0x3F803F803F803F80L) << 1;
      long continuationBits = 0x8080808080808080L & ~(-1L << (Byte.SIZE * (length - 1)));
      LONG.set(buffer, size, Long.reverseBytes(groups | continuationBits));
      size += length;
      return this;
    }
    ensureSpace(length);
    for (int index = 0; index < length; index++) {
      buffer[size + index] = (byte) (value >>> (7 * index) | 0x80);
    }
    size += length;
    buffer[size - 1] &= 0x7F;
    return this;
  }

  /** Writes a non-negative {@code value}. */
  public ByteWriter writeVarInt(int value) {
    return writeVarLong(value);
  }

  /** Writes {@code value} in zigzag encoding, which is short for small magnitudes. */
  public ByteWriter writeSignedVarLong(long value) {
    return writeVarLong(encodeZigzag(value));
  }

  /** Writes {@code bytes} with a length prefix. */
  public ByteWriter writeBytes(byte[] bytes) {
    return writeVarInt(bytes.length).writeRaw(bytes);
  }

  public ByteWriter writeNullableBytes(byte @Nullable [] bytes) {
    return bytes == null ? writeByte(0) : writeVarInt(bytes.length + 1).writeRaw(bytes);
  }

  public ByteWriter writeString(String value) {
    return writeBytes(Wtf8.encode(value));
  }

  /** Writes a short ASCII {@code text} without a length prefix. Returns false for any other. */
  public boolean tryWriteAscii(String text) {
    int length = text.length();
    if (length > Wtf8.MAX_SHORT_LENGTH) {
      return false;
    }
    ensureSpace(length);
    int bits = 0;
    for (int index = 0; index < length; index++) {
      char next = text.charAt(index);
      bits |= next;
      buffer[size + index] = (byte) next;
    }
    size += bits < 0x80 ? length : 0;
    return bits < 0x80;
  }

  /** Writes {@code bytes} without a length prefix. */
  public ByteWriter writeRaw(byte[] bytes) {
    return writeRaw(bytes, 0, bytes.length);
  }

  public ByteWriter writeRaw(byte[] bytes, int offset, int length) {
    ensureSpace(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  public <T> ByteWriter writeList(Collection<T> elements, BiConsumer<T, ByteWriter> encoder) {
    writeVarInt(elements.size());
    for (T element : elements) {
      encoder.accept(element, this);
    }
    return this;
  }

  /** Leaves room after a large value, so that the few fields that follow it double nothing. */
  private void growBuffer(int length) {
    int minCapacity = Math.addExact(size, length);
    int capacity = Math.max(buffer.length * 2, minCapacity + minCapacity / 64);
    buffer = Arrays.copyOf(buffer, Math.max(minCapacity, capacity));
  }

  private void ensureSpace(int length) {
    if (length > buffer.length - size) {
      growBuffer(length);
    }
  }
}
