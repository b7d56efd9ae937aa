package dev.tenure.core.store;

import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run of units in key order, packed into one array as length-prefixed keys and values.
 *
 * <p>Packing keeps a small context in one or two cache lines, and leaves the garbage collector no
 * objects to trace: an update in place creates no reference from the old generation to the young.
 */
final class Page {
  private static final byte[] EMPTY = {};

  /** A length below this takes one byte. Others take this marker and four more bytes. */
  private static final int LONG_LENGTH = 0xFF;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private byte[] data = EMPTY;
  private int size;

  int getSize() {
    return size;
  }

  byte @Nullable [] getValue(byte[] key) {
    int offset = findKey(key);
    return offset < 0 ? null : readField(skipField(offset));
  }

  /** Stores {@code value}, or removes the unit if it is null, and returns the previous value. */
  byte @Nullable [] putValue(byte[] key, byte @Nullable [] value) {
    int found = findKey(key);
    int offset = found < 0 ? ~found : found;
    byte[] previous = found < 0 ? null : readField(skipField(offset));
    resizeEntry(offset, getEntrySize(key, previous), getEntrySize(key, value));
    if (value != null) {
      writeField(writeField(offset, key), value);
    }
    return previous;
  }

  /** Appends the units with keys in {@code [from, to)} to {@code units}, in ascending order. */
  void collectUnits(byte[] from, byte[] to, List<Unit> units) {
    int found = findKey(from);
    int offset = found < 0 ? ~found : found;
    while (offset < size && compareKey(offset, to) < 0) {
      int valueOffset = skipField(offset);
      units.add(new Unit(readField(offset), readField(valueOffset)));
      offset = skipField(valueOffset);
    }
  }

  byte[] getFirstKey() {
    return readField(0);
  }

  /** Moves about the upper half to a new page and returns it, or null if there is only one unit. */
  @Nullable Page splitPage() {
    int boundary = skipEntry(0);
    if (boundary == size) {
      return null;
    }
    while (boundary < size / 2 && skipEntry(boundary) < size) {
      boundary = skipEntry(boundary);
    }
    Page upper = new Page();
    upper.data = Arrays.copyOfRange(data, boundary, size);
    upper.size = size - boundary;
    data = Arrays.copyOf(data, boundary);
    size = boundary;
    return upper;
  }

  static int getEntrySize(byte[] key, byte @Nullable [] value) {
    return value == null ? 0 : getFieldSize(key.length) + getFieldSize(value.length);
  }

  private static int getFieldSize(int length) {
    return getPrefixSize(length) + length;
  }

  private static int getPrefixSize(int length) {
    return length < LONG_LENGTH ? 1 : 1 + Integer.BYTES;
  }

  /** Returns the offset of {@code key}, or the complement of the offset at which it belongs. */
  private int findKey(byte[] key) {
    int offset = 0;
    while (offset < size) {
      int order = compareKey(offset, key);
      if (order >= 0) {
        return order == 0 ? offset : ~offset;
      }
      offset = skipEntry(offset);
    }
    return ~offset;
  }

  private int compareKey(int offset, byte[] key) {
    int length = readLength(offset);
    int start = offset + getPrefixSize(length);
    return UnitKeys.compare(data, start, length, key);
  }

  private void resizeEntry(int offset, int oldSize, int newSize) {
    if (oldSize == newSize) {
      return;
    }
    int total = size + newSize - oldSize;
    byte[] source = data;
    if (total > data.length || total < data.length / 4 - UnitMap.MAX_PAGE_BYTES) {
      data = new byte[total + Math.min(total / 2, UnitMap.MAX_PAGE_BYTES / 4)];
      System.arraycopy(source, 0, data, 0, offset);
    }
    System.arraycopy(source, offset + oldSize, data, offset + newSize, size - offset - oldSize);
    size = total;
  }

  private int readLength(int offset) {
    int length = data[offset] & 0xFF;
    return length < LONG_LENGTH ? length : (int) INT.get(data, offset + 1);
  }

  private int skipField(int offset) {
    return offset + getFieldSize(readLength(offset));
  }

  private int skipEntry(int offset) {
    return skipField(skipField(offset));
  }

  private byte[] readField(int offset) {
    int length = readLength(offset);
    int start = offset + getPrefixSize(length);
    return Arrays.copyOfRange(data, start, start + length);
  }

  private int writeField(int offset, byte[] bytes) {
    data[offset] = (byte) Math.min(bytes.length, LONG_LENGTH);
    if (bytes.length >= LONG_LENGTH) {
      INT.set(data, offset + 1, bytes.length);
    }
    System.arraycopy(bytes, 0, data, offset + getPrefixSize(bytes.length), bytes.length);
    return offset + getFieldSize(bytes.length);
  }
}
