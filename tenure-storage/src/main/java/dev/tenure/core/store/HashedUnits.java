package dev.tenure.core.store;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Units that are deleted milliseconds after they are written, and that only recovery and snapshots
 * scan. The first scan after a write sorts all units. Event loop only.
 *
 * <p>A write appends a <em>record</em> to one buffer, which is compacted when it is full, or so
 * sparse that its use would touch many more cache lines than the records have. A large record has
 * an array of its own. A table with linear probing finds the records.
 *
 * <pre>
 * record: hash (4 bytes), key length (4), value length (4), whether it is live (1), key, value
 * slot:   hash (32 bits), offset of the record in the buffer, or {@link #OWN_ARRAY} (32 bits); 0 if empty
 * </pre>
 */
final class HashedUnits {
  private static final int KEY_LENGTH_OFFSET = 4;
  private static final int VALUE_LENGTH_OFFSET = 8;
  private static final int LIVE_OFFSET = 12;
  private static final int KEY_OFFSET = 13;

  private static final int MAX_BUFFERED_RECORD_BYTES = 2 << 10;
  private static final int MAX_SPARSENESS = 4;
  private static final int MIN_SLOTS = 8;

  /** Is 0 without its sign, which is the offset of a record in its own array. */
  private static final int OWN_ARRAY = Integer.MIN_VALUE;

  // Up to these sizes, the buffer and the table never shrink.
  private static final int RETAINED_BUFFER_BYTES = 256 << 10;
  private static final int RETAINED_SLOTS = 128;

  /** A record's header, its slots, and its share of the unused buffer. */
  private static final int ENTRY_OVERHEAD_BYTES = 88;

  /** Whether the store's table lists the context of these units. */
  boolean hasRow;

  private long[] slots = new long[MIN_SLOTS];

  /** By slot, the record's own array, or null if it is in the buffer. */
  private byte[] @Nullable [] ownArrays = new byte[MIN_SLOTS][];

  private byte[] buffer = {};

  /** No live record is below this offset. */
  private int bufferStart;

  private int bufferEnd;
  private int liveBufferBytes;
  private int unitCount;
  private long byteCount;
  private @Nullable NavigableMap<byte[], Unit> sortedUnits;

  byte @Nullable [] getValue(byte[] key) {
    int index = findSlot(computeHash(key, 0, key.length), key, 0, key.length);
    return slots[index] == 0 ? null : readUnit(index).value();
  }

  /** See {@link RowTable#putUnit}. */
  int putUnit(UnitView unit, @Nullable ByteWriter undo) {
    int hash = computeHash(unit.data, unit.keyOffset, unit.keyLength);
    int index = findSlot(hash, unit.data, unit.keyOffset, unit.keyLength);
    byte[] data = getArray(index);
    int record = getOffset(slots[index]);
    int previousLength =
        slots[index] == 0 ? UnitView.ABSENT : Words.getInt(data, record + VALUE_LENGTH_OFFSET);
    if (undo != null) {
      WriteBatch.writeValue(data, record + KEY_OFFSET + unit.keyLength, previousLength, undo);
    }
    if (previousLength != UnitView.ABSENT) {
      removeRecord(index);
    }
    if (!unit.isAbsent()) {
      addRecord(hash, unit);
    }
    byteCount += SlottedPage.measureGrowth(unit, previousLength);
    sortedUnits = null;
    return previousLength;
  }

  List<Unit> scanUnits(byte[] from, byte[] to, boolean isDescending, int limit) {
    if (UnitKeys.compare(from, to) >= 0) {
      return List.of();
    }
    if (sortedUnits == null) {
      sortedUnits = sortUnits();
    }
    NavigableMap<byte[], Unit> range = sortedUnits.subMap(from, true, to, false);
    return (isDescending ? range.descendingMap() : range).values().stream().limit(limit).toList();
  }

  int getUnitCount() {
    return unitCount;
  }

  long getByteCount() {
    return byteCount;
  }

  long getHeapBytes() {
    return byteCount + (long) ENTRY_OVERHEAD_BYTES * unitCount;
  }

  /** Returns the index of the slot of a key, or of an empty slot if it has none. */
  private int findSlot(int hash, byte[] keyData, int keyOffset, int keyLength) {
    int mask = slots.length - 1;
    for (int index = hash & mask; ; index = (index + 1) & mask) {
      long slot = slots[index];
      if (slot == 0) {
        return index;
      } else if (getHash(slot) == hash) {
        byte[] data = getArray(index);
        int length = Words.getInt(data, getOffset(slot) + KEY_LENGTH_OFFSET);
        if (UnitKeys.compare(
                data, getOffset(slot) + KEY_OFFSET, length, keyData, keyOffset, keyLength)
            == 0) {
          return index;
        }
      }
    }
  }

  private void addRecord(int hash, UnitView unit) {
    if (2 * ++unitCount > slots.length) {
      resizeTable(2 * slots.length);
    }
    int recordBytes = KEY_OFFSET + unit.keyLength + unit.valueLength;
    byte[] ownArray = recordBytes > MAX_BUFFERED_RECORD_BYTES ? new byte[recordBytes] : null;
    int record = ownArray == null ? allocateRecord(recordBytes) : 0;
    byte[] data = ownArray == null ? buffer : ownArray;
    Words.setInt(data, record, hash);
    Words.setInt(data, record + KEY_LENGTH_OFFSET, unit.keyLength);
    Words.setInt(data, record + VALUE_LENGTH_OFFSET, unit.valueLength);
    data[record + LIVE_OFFSET] = 1;
    int keyOffset = record + KEY_OFFSET;
    System.arraycopy(unit.data, unit.keyOffset, data, keyOffset, unit.keyLength);
    System.arraycopy(
        unit.data, unit.valueOffset, data, keyOffset + unit.keyLength, unit.valueLength);
    insertSlot(createSlot(hash, ownArray == null ? record : OWN_ARRAY), ownArray);
  }

  private int allocateRecord(int recordBytes) {
    int requiredBytes = liveBufferBytes + recordBytes;
    if (recordBytes > buffer.length - bufferEnd) {
      compactBuffer(2 * requiredBytes > buffer.length ? new byte[3 * requiredBytes] : buffer);
    } else if (bufferEnd / MAX_SPARSENESS > requiredBytes) {
      compactBuffer(buffer);
    }
    liveBufferBytes += recordBytes;
    bufferEnd += recordBytes;
    return bufferEnd - recordBytes;
  }

  private void removeRecord(int slotIndex) {
    if (hasOwnArray(slots[slotIndex])) {
      ownArrays[slotIndex] = null;
    } else {
      int record = getOffset(slots[slotIndex]);
      buffer[record + LIVE_OFFSET] = 0;
      liveBufferBytes -= measureRecord(record);
      if (liveBufferBytes == 0) {
        bufferStart = 0;
        bufferEnd = 0;
      } else if (record == bufferStart) {
        do {
          bufferStart += measureRecord(bufferStart);
        } while (buffer[bufferStart + LIVE_OFFSET] == 0);
      }
    }
    // Moves back each later slot whose probe sequence includes the empty one.
    int mask = slots.length - 1;
    int emptyIndex = slotIndex;
    for (int index = (slotIndex + 1) & mask; slots[index] != 0; index = (index + 1) & mask) {
      if (((index - getHash(slots[index])) & mask) >= ((index - emptyIndex) & mask)) {
        slots[emptyIndex] = slots[index];
        if (hasOwnArray(slots[index])) {
          ownArrays[emptyIndex] = ownArrays[index];
          ownArrays[index] = null;
        }
        emptyIndex = index;
      }
    }
    slots[emptyIndex] = 0;
    unitCount--;
    if (slots.length > RETAINED_SLOTS && unitCount < slots.length / 16) {
      resizeTable(slots.length / 2);
    }
    if (buffer.length > RETAINED_BUFFER_BYTES && liveBufferBytes < buffer.length / 16) {
      compactBuffer(new byte[buffer.length / 2]);
    }
  }

  /** Moves the live records to the start of {@code target}, which may be the buffer itself. */
  private void compactBuffer(byte[] target) {
    int mask = slots.length - 1;
    int targetEnd = 0;
    for (int record = bufferStart; targetEnd < liveBufferBytes; ) {
      int recordBytes = measureRecord(record);
      if (buffer[record + LIVE_OFFSET] != 0) {
        int hash = Words.getInt(buffer, record);
        int index = hash & mask;
        while (slots[index] != createSlot(hash, record)) {
          index = (index + 1) & mask;
        }
        slots[index] = createSlot(hash, targetEnd);
        System.arraycopy(buffer, record, target, targetEnd, recordBytes);
        targetEnd += recordBytes;
      }
      record += recordBytes;
    }
    buffer = target;
    bufferStart = 0;
    bufferEnd = targetEnd;
  }

  private void resizeTable(int slotCount) {
    long[] oldSlots = slots;
    byte[] @Nullable [] oldArrays = ownArrays;
    slots = new long[slotCount];
    ownArrays = new byte[slotCount][];
    for (int index = 0; index < oldSlots.length; index++) {
      if (oldSlots[index] != 0) {
        insertSlot(oldSlots[index], oldArrays[index]);
      }
    }
  }

  private void insertSlot(long slot, byte @Nullable [] ownArray) {
    int mask = slots.length - 1;
    int index = getHash(slot) & mask;
    while (slots[index] != 0) {
      index = (index + 1) & mask;
    }
    slots[index] = slot;
    if (ownArray != null) {
      ownArrays[index] = ownArray;
    }
  }

  private NavigableMap<byte[], Unit> sortUnits() {
    NavigableMap<byte[], Unit> units = new TreeMap<>(UnitKeys.ORDER);
    for (int index = 0; index < slots.length; index++) {
      if (slots[index] != 0) {
        Unit unit = readUnit(index);
        units.put(unit.key(), unit);
      }
    }
    return units;
  }

  private Unit readUnit(int slotIndex) {
    byte[] data = getArray(slotIndex);
    int record = getOffset(slots[slotIndex]);
    int keyEnd = record + KEY_OFFSET + Words.getInt(data, record + KEY_LENGTH_OFFSET);
    return new Unit(
        Arrays.copyOfRange(data, record + KEY_OFFSET, keyEnd),
        Arrays.copyOfRange(
            data, keyEnd, keyEnd + Words.getInt(data, record + VALUE_LENGTH_OFFSET)));
  }

  private byte[] getArray(int slotIndex) {
    return hasOwnArray(slots[slotIndex]) ? Objects.requireNonNull(ownArrays[slotIndex]) : buffer;
  }

  private int measureRecord(int record) {
    return KEY_OFFSET
        + Words.getInt(buffer, record + KEY_LENGTH_OFFSET)
        + Words.getInt(buffer, record + VALUE_LENGTH_OFFSET);
  }

  /** Returns a negative hash, so that no slot is 0. */
  private static int computeHash(byte[] keyData, int keyOffset, int keyLength) {
    long hash = 0;
    for (int index = 0; index < keyLength; index += Long.BYTES) {
      hash += UnitKeys.packWord(keyData, keyOffset + index, keyLength - index);
      hash = (hash ^ (hash >>> Integer.SIZE)) * 0x9E3779B97F4A7C15L;
    }
    hash = (hash ^ (hash >>> Integer.SIZE)) * 0x9E3779B97F4A7C15L;
    return (int) (hash >>> Integer.SIZE) | Integer.MIN_VALUE;
  }

  private static long createSlot(int hash, int record) {
    return (long) hash << Integer.SIZE | Integer.toUnsignedLong(record);
  }

  private static boolean hasOwnArray(long slot) {
    return (int) slot == OWN_ARRAY;
  }

  private static int getOffset(long slot) {
    return (int) slot & ~OWN_ARRAY;
  }

  private static int getHash(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }
}
