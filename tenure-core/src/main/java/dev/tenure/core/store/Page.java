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
 * Operations on a <em>page</em>: an array that starts with the offset at which its contents end,
 * followed by units in key order, as length-prefixed keys and values.
 *
 * <p>Packing keeps a small context in a few cache lines, and leaves the garbage collector no
 * objects to trace. A page has no wrapper object, which would add a cache miss to every access.
 */
final class Page {
  private static final int FIRST_OFFSET = Integer.BYTES;

  /** Unused bytes at the end of the array, so that a whole word can be read at any key. */
  private static final int PADDING_BYTES = Long.BYTES;

  /** A page above this size is split, unless it has only one unit. */
  private static final int MAX_BYTES = 512;

  /** A length below this takes one byte. Others take this marker and four more bytes. */
  private static final int LONG_LENGTH = 0xFF;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  /** Has no spare capacity, so it is never modified. */
  static final byte[] EMPTY = allocatePage(0);

  private Page() {}

  static boolean isEmpty(byte[] page) {
    return getEnd(page) == FIRST_OFFSET;
  }

  static int getContentBytes(byte[] page) {
    return getEnd(page) - FIRST_OFFSET;
  }

  static void prefetchContents(byte[] page) {
    CacheLines.prefetchBytes(page, getEnd(page));
  }

  /**
   * Returns a full page of {@code units}, or null if they exceed a page or are not in key order.
   */
  static byte @Nullable [] packUnits(List<Unit> units) {
    int end = FIRST_OFFSET;
    for (int index = 0; index < units.size(); index++) {
      Unit unit = units.get(index);
      end += getEntrySize(unit.key(), unit.value());
      if (end > MAX_BYTES
          || (index > 0 && UnitKeys.compare(units.get(index - 1).key(), unit.key()) >= 0)) {
        return null;
      }
    }
    byte[] page = new byte[end + 2 * PADDING_BYTES];
    INT.set(page, 0, end);
    int offset = FIRST_OFFSET;
    for (Unit unit : units) {
      offset = writeField(page, writeField(page, offset, unit.key()), unit.value());
    }
    return page;
  }

  /** Returns the offset of {@code key}, or the complement of the offset at which it belongs. */
  static int findKey(byte[] page, byte[] key) {
    prefetchContents(page);
    long keyWord = UnitKeys.packWord(key, 0, key.length);
    int end = getEnd(page);
    int offset = FIRST_OFFSET;
    while (offset < end) {
      int length = readLength(page, offset);
      int start = offset + getPrefixSize(length);
      long word = UnitKeys.readPaddedWord(page, start, length);
      int order =
          word == keyWord
              ? UnitKeys.compare(page, start, length, key)
              : Long.compareUnsigned(word, keyWord);
      if (order >= 0) {
        return order == 0 ? offset : ~offset;
      }
      offset = skipField(page, start + length);
    }
    return ~offset;
  }

  static byte[] readKey(byte[] page, int offset) {
    return readField(page, offset);
  }

  /** Returns the value at {@code position}, a result of {@link #findKey}, or null if absent. */
  static byte @Nullable [] readValue(byte[] page, int position) {
    return position < 0 ? null : readField(page, skipField(page, position));
  }

  /**
   * Stores {@code value} at {@code position}, a result of {@link #findKey}, or removes the unit if
   * it is null. Returns {@code page}, or its replacement if the capacity had to change.
   */
  static byte[] putValue(byte[] page, int position, byte[] key, byte @Nullable [] value) {
    int offset = position < 0 ? ~position : position;
    int oldSize = position < 0 ? 0 : skipEntry(page, offset) - offset;
    int newSize = getEntrySize(key, value);
    byte[] target = oldSize == newSize ? page : resizeEntry(page, offset, oldSize, newSize);
    if (value != null) {
      writeField(target, writeField(target, offset, key), value);
    }
    return target;
  }

  /** Appends the first {@code limit} units with keys in {@code [from, to)} to {@code units}. */
  static void collectUnits(byte[] page, byte[] from, byte[] to, int limit, List<Unit> units) {
    int position = findKey(page, from);
    int offset = position < 0 ? ~position : position;
    int end = getEnd(page);
    for (int count = 0; count < limit && offset < end && isKeyBelow(page, offset, to); count++) {
      int valueOffset = skipField(page, offset);
      units.add(new Unit(readField(page, offset), readField(page, valueOffset)));
      offset = skipField(page, valueOffset);
    }
  }

  /** Returns the offset at which {@code page} has to be split, or -1 if it does not. */
  static int findSplitOffset(byte[] page) {
    int end = getEnd(page);
    if (end <= MAX_BYTES) {
      return -1;
    }
    int offset = skipEntry(page, FIRST_OFFSET);
    while (offset < end / 2 && skipEntry(page, offset) < end) {
      offset = skipEntry(page, offset);
    }
    return offset == end ? -1 : offset;
  }

  static byte[] copyUnitsBefore(byte[] page, int offset) {
    return copyUnits(page, FIRST_OFFSET, offset);
  }

  static byte[] copyUnitsFrom(byte[] page, int offset) {
    return copyUnits(page, offset, getEnd(page));
  }

  static int getEntrySize(byte[] key, byte @Nullable [] value) {
    return value == null ? 0 : getFieldSize(key.length) + getFieldSize(value.length);
  }

  private static byte[] copyUnits(byte[] page, int start, int end) {
    byte[] copy = allocatePage(end - start);
    System.arraycopy(page, start, copy, FIRST_OFFSET, end - start);
    return copy;
  }

  private static byte[] allocatePage(int contentBytes) {
    int end = FIRST_OFFSET + contentBytes;
    byte[] page = new byte[end + Math.min(contentBytes / 2, MAX_BYTES / 4) + PADDING_BYTES];
    INT.set(page, 0, end);
    return page;
  }

  private static int getEnd(byte[] page) {
    return (int) INT.get(page, 0);
  }

  private static int getFieldSize(int length) {
    return getPrefixSize(length) + length;
  }

  private static int getPrefixSize(int length) {
    return length < LONG_LENGTH ? 1 : 1 + Integer.BYTES;
  }

  private static boolean isKeyBelow(byte[] page, int offset, byte[] bound) {
    int length = readLength(page, offset);
    return UnitKeys.compare(page, offset + getPrefixSize(length), length, bound) < 0;
  }

  private static byte[] resizeEntry(byte[] page, int offset, int oldSize, int newSize) {
    int oldEnd = getEnd(page);
    int newEnd = oldEnd + newSize - oldSize;
    byte[] target = page;
    if (newEnd + PADDING_BYTES > page.length || newEnd < page.length / 4 - MAX_BYTES) {
      target = allocatePage(newEnd - FIRST_OFFSET);
      System.arraycopy(page, 0, target, 0, offset);
    }
    System.arraycopy(page, offset + oldSize, target, offset + newSize, oldEnd - offset - oldSize);
    INT.set(target, 0, newEnd);
    return target;
  }

  private static int readLength(byte[] page, int offset) {
    int length = page[offset] & 0xFF;
    return length < LONG_LENGTH ? length : (int) INT.get(page, offset + 1);
  }

  private static int skipField(byte[] page, int offset) {
    return offset + getFieldSize(readLength(page, offset));
  }

  private static int skipEntry(byte[] page, int offset) {
    return skipField(page, skipField(page, offset));
  }

  private static byte[] readField(byte[] page, int offset) {
    int length = readLength(page, offset);
    int start = offset + getPrefixSize(length);
    return Arrays.copyOfRange(page, start, start + length);
  }

  private static int writeField(byte[] page, int offset, byte[] bytes) {
    page[offset] = (byte) Math.min(bytes.length, LONG_LENGTH);
    if (bytes.length >= LONG_LENGTH) {
      INT.set(page, offset + 1, bytes.length);
    }
    System.arraycopy(bytes, 0, page, offset + getPrefixSize(bytes.length), bytes.length);
    return offset + getFieldSize(bytes.length);
  }
}
