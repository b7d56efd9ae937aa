package dev.tenure.core.store;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Operations on a <em>page</em>: entries in key order, at the offset {@code page} of a slab.
 *
 * <pre>
 * page:  size of the entries (4 bytes), count (2), entries, a slot for each entry (2)
 * entry: key length (1, or 0xFF and 4), key, value
 * </pre>
 *
 * A slot is the offset of its entry from the first, so only the last entry may end beyond 64 KiB. A
 * <em>position</em> is the index of a key, or the complement of the index at which it belongs.
 */
public final class SlottedPage {
  static final int HEADER_BYTES = 6;

  private static final int COUNT_OFFSET = 4;
  private static final int SLOT_BYTES = 2;
  private static final int LONG_KEY = 0xFF;

  /** A search compares this many bytes of each key as two words. */
  private static final int PREFIX_WORD_BYTES = 2 * Long.BYTES;

  /**
   * A search for a key of the summary starts at most here. Its steps then depend on the class and
   * not on the sizes of the collections, so they are predictable and stay in the first cache lines.
   */
  private static final int SUMMARY_PROBE_INDEX = 7;

  private SlottedPage() {}

  static void clearPage(byte[] data, int page) {
    setHeader(data, page, 0, 0);
  }

  public static int getCount(byte[] data, int page) {
    return Words.getUnsignedShort(data, page + COUNT_OFFSET);
  }

  /** Returns the size of the entries and their slots. */
  static int getContentBytes(byte[] data, int page) {
    return Words.getInt(data, page) + SLOT_BYTES * getCount(data, page);
  }

  /** Returns the size of the entries with indexes in {@code [from, to)}, and of their slots. */
  static int getContentBytes(byte[] data, int page, int from, int to) {
    return getStart(data, page, to) - getStart(data, page, from) + SLOT_BYTES * (to - from);
  }

  /** Returns what a unit adds to the content of a page, which is 0 if it is absent. */
  static int measureEntry(int keyLength, int valueLength) {
    return valueLength == UnitView.ABSENT
        ? 0
        : getPrefixBytes(keyLength) + keyLength + valueLength + SLOT_BYTES;
  }

  /** Returns by how many bytes a page grows if {@code unit} replaces a value of that length. */
  static int measureGrowth(UnitView unit, int previousLength) {
    return measureEntry(unit.keyLength, unit.valueLength)
        - measureEntry(unit.keyLength, previousLength);
  }

  /**
   * Returns the position of the key inside {@code keyData} among the entries from {@code
   * firstIndex} on.
   */
  public static int findKey(
      byte[] data, int page, int firstIndex, byte[] keyData, int keyOffset, int keyLength) {
    long firstWord = UnitKeys.packWord(keyData, keyOffset, keyLength);
    long secondWord = UnitKeys.packWord(keyData, keyOffset + Long.BYTES, keyLength - Long.BYTES);
    int entries = page + HEADER_BYTES;
    int slots = entries + Words.getInt(data, page);
    int low = firstIndex;
    int high = getCount(data, page) - 1;
    int middle = (low + high) >>> 1;
    if (firstWord >>> (Long.SIZE - Byte.SIZE) < UnitKeys.ENTRIES[0]) {
      middle = Math.min(middle, SUMMARY_PROBE_INDEX);
    }
    for (; low <= high; middle = (low + high) >>> 1) {
      int entry = entries + Words.getUnsignedShort(data, slots + SLOT_BYTES * middle);
      int length = getKeyLength(data, entry);
      int start = entry + getPrefixBytes(length);
      long word = UnitKeys.readPaddedWord(data, start, length);
      long keyWord = firstWord;
      if (word == keyWord && length > Long.BYTES) {
        word = UnitKeys.readPaddedWord(data, start + Long.BYTES, length - Long.BYTES);
        keyWord = secondWord;
      }
      int order;
      if (word != keyWord) {
        order = Long.compareUnsigned(word, keyWord);
      } else if (Math.min(length, keyLength) <= PREFIX_WORD_BYTES) {
        order = length - keyLength;
      } else {
        order =
            UnitKeys.compare(
                data,
                start + PREFIX_WORD_BYTES,
                length - PREFIX_WORD_BYTES,
                keyData,
                keyOffset + PREFIX_WORD_BYTES,
                keyLength - PREFIX_WORD_BYTES);
      }
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return ~low;
  }

  /** Returns the index of the first entry whose key is at least {@code key}. */
  public static int findCeiling(byte[] data, int page, byte[] key) {
    return findCeiling(data, page, key, 0, key.length, false);
  }

  /** Like {@link #findCeiling(byte[], int, byte[])}; skips an equal key if {@code isExclusive}. */
  static int findCeiling(
      byte[] data, int page, byte[] keyData, int keyOffset, int keyLength, boolean isExclusive) {
    int position = findKey(data, page, 0, keyData, keyOffset, keyLength);
    return position < 0 ? ~position : position + (isExclusive ? 1 : 0);
  }

  public static byte[] readKey(byte[] data, int page, int index) {
    int entry = getStart(data, page, index);
    int length = getKeyLength(data, entry);
    int start = entry + getPrefixBytes(length);
    return copyBytes(data, start, start + length);
  }

  public static byte[] readValue(byte[] data, int page, int index) {
    return copyBytes(data, getValueOffset(data, page, index), getStart(data, page, index + 1));
  }

  /**
   * Adds the units with indexes from {@code first} in steps of {@code step} to {@code units}:
   * {@code count} of them, or fewer once their keys and values reach {@code maxBytes}. Returns that
   * size.
   */
  public static long readUnits(
      byte[] data, int page, int first, int step, int count, long maxBytes, List<Unit> units) {
    int entries = page + HEADER_BYTES;
    int slots = entries + Words.getInt(data, page);
    int lastSlot = slots + SLOT_BYTES * (getCount(data, page) - 1);
    int slot = slots + SLOT_BYTES * first;
    long byteCount = 0;
    for (; count > 0 && byteCount < maxBytes; count--, slot += SLOT_BYTES * step) {
      int entry = entries + Words.getUnsignedShort(data, slot);
      int end =
          slot == lastSlot ? slots : entries + Words.getUnsignedShort(data, slot + SLOT_BYTES);
      int length = getKeyLength(data, entry);
      int keyEnd = entry + getPrefixBytes(length) + length;
      units.add(new Unit(copyBytes(data, keyEnd - length, keyEnd), copyBytes(data, keyEnd, end)));
      byteCount += length + end - keyEnd;
    }
    return byteCount;
  }

  /**
   * Writes the entries with indexes in {@code [from, to)} as in a {@link WriteBatch}, after the
   * context of the first.
   */
  static void encodeEntries(byte[] data, int page, int from, int to, ByteWriter writer) {
    int entry = getStart(data, page, from);
    for (int index = from + 1; index <= to; index++) {
      int end = getStart(data, page, index);
      int length = getKeyLength(data, entry);
      int keyEnd = entry + getPrefixBytes(length) + length;
      writer.writeVarInt(length).writeRaw(data, keyEnd - length, length);
      WriteBatch.writeValue(data, keyEnd, end - keyEnd, writer);
      if (index < to) {
        writer.writeBoolean(false);
      }
      entry = end;
    }
  }

  /** Makes {@code unit} a view of the entry at {@code index}. */
  static void viewEntry(byte[] data, int page, int index, EntryView unit) {
    int entry = getStart(data, page, index);
    unit.setData(data);
    unit.page = page;
    unit.index = index;
    unit.keyLength = getKeyLength(data, entry);
    unit.keyOffset = entry + getPrefixBytes(unit.keyLength);
    unit.valueOffset = unit.keyOffset + unit.keyLength;
    unit.valueLength = getStart(data, page, index + 1) - unit.valueOffset;
  }

  /** Returns the value of {@code key}, or null if it is absent. */
  static byte @Nullable [] findValue(byte[] data, int page, byte[] key) {
    int position = findKey(data, page, 0, key, 0, key.length);
    return position < 0 ? null : readValue(data, page, position);
  }

  /** Returns the length of the value at {@code position}, or {@link UnitView#ABSENT}. */
  static int getValueLength(byte[] data, int page, int position) {
    return position < 0
        ? UnitView.ABSENT
        : getStart(data, page, position + 1) - getValueOffset(data, page, position);
  }

  /** Writes the value at {@code position}, whose length is known, as in a {@link WriteBatch}. */
  static void encodeValue(byte[] data, int page, int position, int length, ByteWriter writer) {
    WriteBatch.writeValue(
        data, position < 0 ? 0 : getValueOffset(data, page, position), length, writer);
  }

  public static int getKeyOffset(byte[] data, int page, int index) {
    int entry = getStart(data, page, index);
    return entry + getPrefixBytes(getKeyLength(data, entry));
  }

  public static int getValueOffset(byte[] data, int page, int index) {
    int entry = getStart(data, page, index);
    int length = getKeyLength(data, entry);
    return entry + getPrefixBytes(length) + length;
  }

  /**
   * Stores {@code unit} at {@code position}, or removes the entry there if it is absent, in the
   * page that follows {@code prefixBytes} other bytes in {@code block}. The page grows by {@code
   * growth}. Returns the block's new address. A block that has to grow gets room for {@code
   * expectedContentBytes}, and one that becomes half empty shrinks, unless those bytes would fill
   * over half of it.
   */
  static long putEntry(
      SlabHeap heap,
      long block,
      int prefixBytes,
      int position,
      UnitView unit,
      int growth,
      int expectedContentBytes) {
    byte[] data = heap.getArray(block);
    int page = SlabHeap.getOffset(block) + prefixBytes;
    int headerBytes = prefixBytes + HEADER_BYTES;
    int newBytes = headerBytes + getContentBytes(data, page) + growth;
    int capacity = heap.getCapacity(block);
    if (newBytes <= capacity) {
      spliceEntry(data, page, position, unit);
      return growth < 0 && Math.max(newBytes, expectedContentBytes) <= capacity / 2
          ? heap.reallocateBlock(block, newBytes, newBytes)
          : block;
    }
    long grown =
        heap.reallocateBlock(
            block, newBytes - growth, Math.max(newBytes, headerBytes + expectedContentBytes));
    spliceEntry(heap.getArray(grown), SlabHeap.getOffset(grown) + prefixBytes, position, unit);
    return grown;
  }

  /**
   * Replaces the value at {@code index} if it is as long as that of {@code unit}, and then writes
   * it to {@code undo} as in a {@link WriteBatch}. Returns whether it has.
   */
  static boolean tryOverwriteValue(
      byte[] data, int page, int index, UnitView unit, @Nullable ByteWriter undo) {
    int offset = getStart(data, page, index) + getPrefixBytes(unit.keyLength) + unit.keyLength;
    if (getStart(data, page, index + 1) - offset != unit.valueLength) {
      return false;
    }
    if (undo != null) {
      WriteBatch.writeValue(data, offset, unit.valueLength, undo);
    }
    System.arraycopy(unit.data, unit.valueOffset, data, offset, unit.valueLength);
    return true;
  }

  /** Writes a page of the entries with indexes in {@code [from, to)} at {@code targetPage}. */
  static void copyEntries(byte[] data, int page, int from, int to, byte[] target, int targetPage) {
    setHeader(target, targetPage, getStart(data, page, to) - getStart(data, page, from), to - from);
    copyToPage(data, page, from, to, target, targetPage, 0, targetPage + HEADER_BYTES);
  }

  /**
   * Writes a page at {@code targetPage} in which {@code units} replace the entries with indexes in
   * {@code [from, to)}. Its entries and slots have {@code contentBytes}.
   */
  static void replaceEntries(
      byte[] data,
      int page,
      int from,
      int to,
      List<Unit> units,
      int contentBytes,
      byte[] target,
      int targetPage) {
    int count = getCount(data, page) - (to - from) + units.size();
    setHeader(target, targetPage, contentBytes - SLOT_BYTES * count, count);
    int entry = copyToPage(data, page, 0, from, target, targetPage, 0, targetPage + HEADER_BYTES);
    int index = from;
    for (Unit unit : units) {
      setStart(target, targetPage, index++, entry);
      entry = writeKey(target, entry, unit.key(), 0, unit.key().length);
      System.arraycopy(unit.value(), 0, target, entry, unit.value().length);
      entry += unit.value().length;
    }
    copyToPage(data, page, to, getCount(data, page), target, targetPage, index, entry);
  }

  /**
   * Copies the entries with indexes in {@code [from, to)} to {@code targetIndex} of a page whose
   * header is set, at the offset {@code targetEntry}. Returns the offset after them.
   */
  private static int copyToPage(
      byte[] data,
      int page,
      int from,
      int to,
      byte[] target,
      int targetPage,
      int targetIndex,
      int targetEntry) {
    int start = getStart(data, page, from);
    int entryBytes = getStart(data, page, to) - start;
    System.arraycopy(data, start, target, targetEntry, entryBytes);
    for (int index = from; index < to; index++) {
      setStart(
          target,
          targetPage,
          targetIndex + index - from,
          targetEntry + getStart(data, page, index) - start);
    }
    return targetEntry + entryBytes;
  }

  private static void setStart(byte[] data, int page, int index, int entry) {
    int entries = page + HEADER_BYTES;
    Words.setUnsignedShort(
        data, entries + Words.getInt(data, page) + SLOT_BYTES * index, entry - entries);
  }

  /** Writes the key of the entry at the offset {@code entry}, and returns that of its value. */
  private static int writeKey(
      byte[] data, int entry, byte[] keyData, int keyOffset, int keyLength) {
    data[entry] = (byte) Math.min(keyLength, LONG_KEY);
    if (keyLength >= LONG_KEY) {
      Words.setInt(data, entry + 1, keyLength);
    }
    System.arraycopy(keyData, keyOffset, data, entry + getPrefixBytes(keyLength), keyLength);
    return entry + getPrefixBytes(keyLength) + keyLength;
  }

  private static void spliceEntry(byte[] data, int page, int position, UnitView unit) {
    int keyLength = unit.keyLength;
    boolean isAbsent = unit.isAbsent();
    int index = position < 0 ? ~position : position;
    int nextIndex = position < 0 ? index : index + 1;
    int entries = page + HEADER_BYTES;
    int slots = entries + Words.getInt(data, page);
    int start = getStart(data, page, index);
    int oldEnd = getStart(data, page, nextIndex);
    int newEnd =
        isAbsent ? start : start + getPrefixBytes(keyLength) + keyLength + unit.valueLength;
    int shift = newEnd - oldEnd;
    int laterCount = getCount(data, page) - nextIndex;
    int newNextIndex = isAbsent ? index : index + 1;
    int laterSlots = slots + SLOT_BYTES * nextIndex;
    int newLaterSlots = slots + shift + SLOT_BYTES * newNextIndex;
    // The later entries and the earlier slots are adjacent. The order avoids overwriting either.
    int middleBytes = slots + SLOT_BYTES * index - oldEnd;
    if (shift < 0) {
      System.arraycopy(data, oldEnd, data, newEnd, middleBytes);
    }
    if (shift != 0) {
      System.arraycopy(data, laterSlots, data, newLaterSlots, SLOT_BYTES * laterCount);
      for (int later = 0; later < laterCount; later++) {
        int slot = newLaterSlots + SLOT_BYTES * later;
        Words.setUnsignedShort(data, slot, Words.getUnsignedShort(data, slot) + shift);
      }
    }
    if (shift > 0) {
      System.arraycopy(data, oldEnd, data, newEnd, middleBytes);
    }
    if (!isAbsent) {
      Words.setUnsignedShort(data, newLaterSlots - SLOT_BYTES, start - entries);
      int valueOffset = writeKey(data, start, unit.data, unit.keyOffset, keyLength);
      System.arraycopy(unit.data, unit.valueOffset, data, valueOffset, unit.valueLength);
    }
    setHeader(data, page, slots + shift - entries, newNextIndex + laterCount);
  }

  private static void setHeader(byte[] data, int page, int entryBytes, int count) {
    Words.setInt(data, page, entryBytes);
    Words.setUnsignedShort(data, page + COUNT_OFFSET, count);
  }

  /** Returns the offset of an entry in {@code data}, or the end of the last for the count. */
  public static int getStart(byte[] data, int page, int index) {
    int entries = page + HEADER_BYTES;
    int slots = entries + Words.getInt(data, page);
    return index == getCount(data, page)
        ? slots
        : entries + Words.getUnsignedShort(data, slots + SLOT_BYTES * index);
  }

  private static int getKeyLength(byte[] data, int entry) {
    int length = data[entry] & 0xFF;
    return length < LONG_KEY ? length : Words.getInt(data, entry + 1);
  }

  private static int getPrefixBytes(int keyLength) {
    return keyLength < LONG_KEY ? 1 : 1 + Integer.BYTES;
  }

  /** Checks the range first, because a concurrent reader may have read any length. */
  static byte[] copyBytes(byte[] data, int from, int to) {
    byte[] copy = new byte[to - Objects.checkFromToIndex(from, to, data.length)];
    System.arraycopy(data, from, copy, 0, copy.length);
    return copy;
  }
}
