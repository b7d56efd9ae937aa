package dev.tenure.core.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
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

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int capacity) {
    buffer = new byte[capacity];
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

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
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
    int length = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value), 7);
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
    return writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes {@code bytes} with a length prefix. */
  public ByteWriter writeBytes(byte[] bytes) {
    return writeVarInt(bytes.length).writeRaw(bytes);
  }

  public ByteWriter writeNullableBytes(byte @Nullable [] bytes) {
    return bytes == null ? writeByte(0) : writeVarInt(bytes.length + 1).writeRaw(bytes);
  }

  public ByteWriter writeString(String value) {
    return writeBytes(value.getBytes(StandardCharsets.UTF_8));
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

  private void ensureSpace(int length) {
    if (length > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, length), buffer.length * 2));
    }
  }
}
