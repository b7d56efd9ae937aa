package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The units of a context that every event writes and almost nothing reads. Event loop only.
 *
 * <p>A write, or a removal, appends a <em>record</em> to one buffer and searches nothing. A record
 * is <em>live</em> if it has a value and is the last with its key. A read determines the live
 * records in one pass, and so does the compaction that runs once half of the records may be dead.
 *
 * <p>Sequence numbers increase in log order, so the uncommitted records are a suffix. Compaction
 * leaves it unchanged, a snapshot ignores it, and a rollback truncates it.
 *
 * <pre>
 * record: sequence number (8 bytes), key length (2), value length (4), key, value unless it is large
 * </pre>
 */
final class RecordLog {
  /** Exceeds the sequence number of every record. */
  static final long END_SEQUENCE = Long.MAX_VALUE;

  private static final int KEY_LENGTH_OFFSET = 8;
  private static final int VALUE_LENGTH_OFFSET = 10;
  private static final int KEY_OFFSET = 14;

  /** A longer value is <em>large</em>: it has its own array, which compaction does not copy. */
  private static final int MAX_INLINE_VALUE_BYTES = 2 << 10;

  private static final int SUPERSEDED = -1;

  final ContextKey context;

  /** Whether the store's table lists {@link #context}. */
  boolean hasRow;

  private final IntSupplier compactionFloor;

  /** The {@link #compactionFloor} at the last compaction. */
  private int minCompactionBytes;

  private final Map<Long, byte[]> largeValuesBySequence = new HashMap<>();
  private long largeValueBytes;
  private byte[] buffer = {};
  private int bufferEnd;
  private int recordCount;
  private int removalCount;
  private long lastSequence;
  private long committedSequence;

  // The last compaction left this many committed records, and the others up to this number.
  private int compactedCount;
  private long compactedSequence;

  /** The size below which the log is not compacted. It lets most records of a small log die. */
  private int compactionBytes;

  /** The live units, until the next write of a value. */
  private @Nullable NavigableMap<byte[], Unit> sortedUnits;

  /** {@code compactionFloor} returns the size below which the log is not compacted. */
  RecordLog(ContextKey context, IntSupplier compactionFloor) {
    this.context = context;
    this.compactionFloor = compactionFloor;
  }

  /** Stores {@code unit}, or removes it if it is absent. */
  void appendRecord(UnitView unit, long sequence) {
    int keyLength = unit.keyLength;
    int valueLength = unit.valueLength;
    int inlineLength = getInlineLength(valueLength);
    int record = bufferEnd;
    int end = record + KEY_OFFSET + keyLength + inlineLength;
    if (end > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.addExact(end, end / 4));
    }
    byte[] data = buffer;
    Words.setLong(data, record, sequence);
    Words.setUnsignedShort(data, record + KEY_LENGTH_OFFSET, keyLength);
    Words.setInt(data, record + VALUE_LENGTH_OFFSET, valueLength);
    System.arraycopy(unit.data, unit.keyOffset, data, record + KEY_OFFSET, keyLength);
    if (inlineLength > 0) {
      System.arraycopy(unit.data, unit.valueOffset, data, end - inlineLength, inlineLength);
    } else if (valueLength > 0) {
      largeValuesBySequence.put(sequence, Objects.requireNonNull(unit.copyValue()));
      largeValueBytes += valueLength;
    }
    bufferEnd = end;
    recordCount++;
    removalCount += valueLength == UnitView.ABSENT ? 1 : 0;
    lastSequence = sequence;
    if (sortedUnits != null) {
      updateSortedUnits(sortedUnits, unit);
    }
  }

  /** Marks the records up to {@code sequence} as committed. */
  void commitRecords(long sequence) {
    committedSequence = sequence;
    // The second condition keeps the moves of a long uncommitted suffix rare. The third frees large
    // values early, when that costs little beside their size.
    if (recordCount > compactedCount
        && sequence >= compactedSequence
        && (largeValueBytes > (long) MAX_INLINE_VALUE_BYTES * recordCount
            || (recordCount + removalCount >= 2 * compactedCount
                && bufferEnd + largeValueBytes >= compactionBytes))) {
      compactRecords();
    }
  }

  void discardUncommittedRecords() {
    int end = 0;
    while (end < bufferEnd && getSequence(end) <= committedSequence) {
      end = getNextRecord(end);
    }
    for (int record = end; record < bufferEnd; record = getNextRecord(record)) {
      releaseRecord(record);
    }
    bufferEnd = end;
    sortedUnits = null;
  }

  /**
   * Adds the committed units, from the record numbered {@code fromSequence} on, to {@code chunk}
   * until it has {@code targetBytes}. Returns the number from which to continue, or {@link
   * #END_SEQUENCE} if no unit up to {@code toSequence} remains.
   */
  long copyUnits(long fromSequence, long toSequence, WriteBatch chunk, int targetBytes) {
    compactRecords();
    long endSequence = Math.min(toSequence, committedSequence);
    for (int record = 0; record < bufferEnd; record = getNextRecord(record)) {
      long sequence = getSequence(record);
      if (sequence > endSequence) {
        break;
      } else if (sequence >= fromSequence) {
        if (chunk.getByteCount() >= targetBytes) {
          return sequence;
        }
        chunk.addWrite(context, readKey(record), readValue(record));
      }
    }
    return END_SEQUENCE;
  }

  byte @Nullable [] getValue(byte[] key) {
    Unit unit = getSortedUnits().get(key);
    return unit == null ? null : unit.value();
  }

  List<Unit> scanUnits(byte[] from, byte[] to, boolean isDescending, int limit) {
    if (UnitKeys.compare(from, to) >= 0) {
      return List.of();
    }
    NavigableMap<byte[], Unit> range = getSortedUnits().subMap(from, true, to, false);
    return (isDescending ? range.descendingMap() : range).values().stream().limit(limit).toList();
  }

  int countUnits() {
    return (int) Arrays.stream(listRecords(END_SEQUENCE)).filter(this::isLive).count();
  }

  /** Returns the sum of {@link SlottedPage#measureEntry} over the units. */
  long countBytes() {
    return Arrays.stream(listRecords(END_SEQUENCE))
        .filter(this::isLive)
        .mapToLong(record -> SlottedPage.measureEntry(getKeyLength(record), getValueLength(record)))
        .sum();
  }

  /** Returns an upper bound of {@link #countBytes}, without a pass over the records. */
  long getRecordBytes() {
    return bufferEnd + largeValueBytes;
  }

  /** Returns the memory beyond the buffer that a log without units may retain. */
  long getHeapBytes() {
    return Math.max(0, buffer.length - getRetainedBytes()) + largeValueBytes;
  }

  void checkInvariants() {
    int count = 0;
    long largeBytes = 0;
    long sequence = 0;
    for (int record = 0; record < bufferEnd; record = getNextRecord(record), count++) {
      Invariants.requireTrue(getSequence(record) > sequence, "a record out of order", record);
      sequence = getSequence(record);
      largeBytes += isLarge(record) ? readValue(record).length : 0;
    }
    Invariants.requireEqual("records", count, recordCount);
    Invariants.requireEqual("bytes of large values", largeBytes, largeValueBytes);
  }

  /** Removes the committed records that are not live among the committed ones. */
  private void compactRecords() {
    int[] records = listRecords(committedSequence);
    int targetEnd = 0;
    int previousCount = compactedCount;
    compactedCount = 0;
    int record = 0;
    for (int listedRecord : records) {
      int nextRecord = getNextRecord(record);
      if (isLive(listedRecord)) {
        if (targetEnd < record) {
          System.arraycopy(buffer, record, buffer, targetEnd, nextRecord - record);
        }
        targetEnd += nextRecord - record;
        compactedCount++;
      } else {
        releaseRecord(record);
      }
      record = nextRecord;
    }
    System.arraycopy(buffer, record, buffer, targetEnd, bufferEnd - record);
    bufferEnd -= record - targetEnd;
    // A log that drains may get no further writes, and so keeps the least dead records.
    boolean isDraining = compactedCount < previousCount - previousCount / 4;
    minCompactionBytes = compactionFloor.getAsInt();
    compactionBytes =
        Math.clamp(isDraining ? 0 : 4L * targetEnd, minCompactionBytes, 4 * minCompactionBytes);
    compactedSequence = lastSequence;
    if (buffer.length > getRetainedBytes() && bufferEnd < buffer.length / 8) {
      buffer = Arrays.copyOf(buffer, Math.max(getRetainedBytes(), 3 * bufferEnd));
    }
  }

  /**
   * Returns the offsets of the records up to {@code toSequence}, with {@link #SUPERSEDED} for each
   * whose key a later one of them has.
   */
  private int[] listRecords(long toSequence) {
    int[] records = new int[recordCount];
    // The buffer of the commit history exceeds the processor's cache, and its keys are short.
    long[] shortKeys = new long[recordCount];
    // A table with linear probing. A slot is a key's hash and 1 + the index of its last record.
    long[] slots = new long[Integer.highestOneBit(3 * recordCount + 1)];
    int mask = slots.length - 1;
    int count = 0;
    for (int record = 0;
        record < bufferEnd && getSequence(record) <= toSequence;
        record = getNextRecord(record)) {
      int hash = UnitKeys.hashKey(buffer, record + KEY_OFFSET, getKeyLength(record));
      long shortKey = packShortKey(record);
      int slotIndex = hash & mask;
      for (long slot = slots[slotIndex]; slot != 0; slot = slots[slotIndex]) {
        int index = (int) slot - 1;
        if ((int) (slot >>> Integer.SIZE) == hash
            && shortKeys[index] == shortKey
            && (shortKey != 0 || hasEqualKeys(records[index], record))) {
          records[index] = SUPERSEDED;
          break;
        }
        slotIndex = (slotIndex + 1) & mask;
      }
      shortKeys[count] = shortKey;
      records[count++] = record;
      slots[slotIndex] = (long) hash << Integer.SIZE | count;
    }
    return count == recordCount ? records : Arrays.copyOf(records, count);
  }

  /** Returns a number that identifies a key of 1 to 7 bytes, or 0 for any other. */
  private long packShortKey(int record) {
    int keyLength = getKeyLength(record);
    return keyLength < Long.BYTES
        ? UnitKeys.packWord(buffer, record + KEY_OFFSET, keyLength) | keyLength
        : 0;
  }

  private NavigableMap<byte[], Unit> getSortedUnits() {
    if (sortedUnits == null) {
      sortedUnits = new TreeMap<>(UnitKeys.ORDER);
      for (int record : listRecords(END_SEQUENCE)) {
        if (isLive(record)) {
          Unit unit = new Unit(readKey(record), readValue(record));
          sortedUnits.put(unit.key(), unit);
        }
      }
    }
    return sortedUnits;
  }

  /** A reader that removes what it scans, page by page, needs only one sort. */
  private void updateSortedUnits(NavigableMap<byte[], Unit> units, UnitView unit) {
    if (unit.isAbsent()) {
      units.remove(unit.copyKey());
    } else {
      sortedUnits = null;
    }
  }

  private void releaseRecord(int record) {
    recordCount--;
    if (getValueLength(record) == UnitView.ABSENT) {
      removalCount--;
    } else if (isLarge(record)) {
      largeValuesBySequence.remove(getSequence(record));
      largeValueBytes -= getValueLength(record);
    }
  }

  private boolean hasEqualKeys(int record, int otherRecord) {
    return UnitKeys.compare(
            buffer,
            record + KEY_OFFSET,
            getKeyLength(record),
            buffer,
            otherRecord + KEY_OFFSET,
            getKeyLength(otherRecord))
        == 0;
  }

  private byte[] readKey(int record) {
    return SlottedPage.copyBytes(buffer, record + KEY_OFFSET, getValueOffset(record));
  }

  private byte[] readValue(int record) {
    return isLarge(record)
        ? Objects.requireNonNull(largeValuesBySequence.get(getSequence(record)))
        : SlottedPage.copyBytes(buffer, getValueOffset(record), getNextRecord(record));
  }

  /** {@code record} is an element of the result of {@link #listRecords}. */
  private boolean isLive(int record) {
    return record != SUPERSEDED && getValueLength(record) != UnitView.ABSENT;
  }

  private boolean isLarge(int record) {
    return getValueLength(record) > MAX_INLINE_VALUE_BYTES;
  }

  private int getRetainedBytes() {
    return 2 * minCompactionBytes;
  }

  private long getSequence(int record) {
    return Words.getLong(buffer, record);
  }

  private int getKeyLength(int record) {
    return Words.getUnsignedShort(buffer, record + KEY_LENGTH_OFFSET);
  }

  private int getValueLength(int record) {
    return Words.getInt(buffer, record + VALUE_LENGTH_OFFSET);
  }

  private int getValueOffset(int record) {
    return record + KEY_OFFSET + getKeyLength(record);
  }

  private int getNextRecord(int record) {
    return getValueOffset(record) + getInlineLength(getValueLength(record));
  }

  private static int getInlineLength(int valueLength) {
    return valueLength > MAX_INLINE_VALUE_BYTES ? 0 : Math.max(0, valueLength);
  }
}
