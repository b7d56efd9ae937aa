package dev.tenure.core.store;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.request.OutcomeKeys;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All units of one client session in {@link OutcomeUnits}. The outcomes are a queue in the order of
 * their sequence numbers, so a write near either end moves almost nothing. Values are appended to
 * one buffer, and the arrays are replaced when one is full.
 */
final class SessionUnits {
  static final int MAX_VALUE_BYTES = 1 << 10;

  private static final int PREFIX_BYTES = OutcomeKeys.SESSION_KEY_LENGTH;
  private static final int OUTCOME_KEY_BYTES = PREFIX_BYTES + Long.BYTES;

  /** Stands for the session's own unit, which precedes its outcomes. */
  private static final long SESSION_SEQUENCE = -1;

  private static final int NO_LOCATION = -1;
  private static final int LENGTH_BITS = 11;
  private static final int MIN_CAPACITY = 16;
  private static final int OBJECT_BYTES = 128;

  /** Whether there was a write since the flag was last cleared. */
  boolean isActive;

  private final long highWord;
  private final long lowWord;

  // A location is the offset of a value in the buffer and its length.
  private int sessionLocation = NO_LOCATION;
  private long[] sequences = {};
  private int[] locations = {};

  // The outcomes are at these indexes.
  private int start;
  private int end;

  private byte[] buffer = {};
  private int bufferEnd;
  private int valueBytes;

  /** Creates the empty session of the key inside {@code keyData}. */
  SessionUnits(byte[] keyData, int keyOffset) {
    highWord = readHighWord(keyData, keyOffset);
    lowWord = readLowWord(keyData, keyOffset);
  }

  /** Returns whether the key inside {@code keyData} starts with that of a session. */
  static boolean isInSession(byte[] keyData, int keyOffset, int keyLength) {
    return keyLength >= PREFIX_BYTES && keyData[keyOffset] == OutcomeKeys.SESSIONS[0];
  }

  static int hashSession(byte[] keyData, int keyOffset) {
    return Long.hashCode(readHighWord(keyData, keyOffset) ^ readLowWord(keyData, keyOffset))
        * 0x9E3779B9;
  }

  /** Returns whether {@code unit}, which is in a session, has a key and value that fit. */
  static boolean canStore(UnitView unit) {
    return unit.valueLength <= MAX_VALUE_BYTES
        && isStorableKey(unit.data, unit.keyOffset, unit.keyLength);
  }

  static boolean isStorableKey(byte[] keyData, int keyOffset, int keyLength) {
    return keyLength == PREFIX_BYTES
        || (keyLength == OUTCOME_KEY_BYTES && keyData[keyOffset + PREFIX_BYTES] >= 0);
  }

  /** Returns whether the key inside {@code keyData}, which is in a session, is in this one. */
  boolean hasKey(byte[] keyData, int keyOffset) {
    return highWord == readHighWord(keyData, keyOffset)
        && lowWord == readLowWord(keyData, keyOffset);
  }

  /** Returns whether a key of this session exists, and makes {@code unit} view its value if so. */
  boolean findValue(byte[] keyData, int keyOffset, int keyLength, UnitView unit) {
    if (!isStorableKey(keyData, keyOffset, keyLength)) {
      return false;
    }
    long sequence = readSequence(keyData, keyOffset, keyLength);
    int location = sequence == SESSION_SEQUENCE ? sessionLocation : findLocation(sequence);
    if (location != NO_LOCATION) {
      unit.setData(buffer);
      unit.valueOffset = getOffset(location);
      unit.valueLength = getLength(location);
    }
    return location != NO_LOCATION;
  }

  /** See {@link RowTable#putUnit}. {@link #canStore} must hold. */
  int putUnit(UnitView unit, @Nullable ByteWriter undo) {
    isActive = true;
    if (!unit.isAbsent() && (end == sequences.length || unit.valueLength > getFreeBytes())) {
      replaceArrays(unit.valueLength);
    }
    int location = unit.isAbsent() ? NO_LOCATION : appendValue(unit);
    long sequence = readSequence(unit.data, unit.keyOffset, unit.keyLength);
    int previous;
    if (sequence == SESSION_SEQUENCE) {
      previous = sessionLocation;
      sessionLocation = location;
    } else {
      previous = replaceLocation(sequence, location);
    }
    int previousLength = previous == NO_LOCATION ? UnitView.ABSENT : getLength(previous);
    if (undo != null) {
      WriteBatch.writeValue(buffer, getOffset(previous), previousLength, undo);
    }
    valueBytes -= Math.max(0, previousLength);
    return previousLength;
  }

  /** Returns the units in {@code [from, to)} in ascending order. Both are keys of outcomes. */
  List<Unit> scanOutcomes(byte[] from, byte[] to, int limit, long maxBytes) {
    int position = findPosition(readSequence(from, 0, from.length));
    long endSequence = readSequence(to, 0, to.length);
    List<Unit> units = new ArrayList<>();
    long byteCount = 0;
    for (int index = position < 0 ? ~position : position;
        index < end
            && sequences[index] < endSequence
            && units.size() < limit
            && byteCount < maxBytes;
        index++) {
      units.add(createUnit(sequences[index], locations[index]));
      byteCount += OUTCOME_KEY_BYTES + getLength(locations[index]);
    }
    return units;
  }

  List<Unit> listUnits() {
    List<Unit> units = new ArrayList<>();
    if (sessionLocation != NO_LOCATION) {
      units.add(createUnit(SESSION_SEQUENCE, sessionLocation));
    }
    for (int index = start; index < end; index++) {
      units.add(createUnit(sequences[index], locations[index]));
    }
    return units;
  }

  int getUnitCount() {
    return end - start + (sessionLocation == NO_LOCATION ? 0 : 1);
  }

  /** Returns the sum of {@link SlottedPage#measureEntry} over the units. */
  int getByteCount() {
    return valueBytes
        + (end - start) * SlottedPage.measureEntry(OUTCOME_KEY_BYTES, 0)
        + (sessionLocation == NO_LOCATION ? 0 : SlottedPage.measureEntry(PREFIX_BYTES, 0));
  }

  int getHeapBytes() {
    return OBJECT_BYTES + (Long.BYTES + Integer.BYTES) * sequences.length + buffer.length;
  }

  private int findLocation(long sequence) {
    int position = findPosition(sequence);
    return position < 0 ? NO_LOCATION : locations[position];
  }

  /** Returns the index of {@code sequence}, or the complement of the index at which it belongs. */
  private int findPosition(long sequence) {
    if (start == end || sequence > sequences[end - 1]) {
      return ~end;
    }
    return sequence == sequences[start]
        ? start
        : Arrays.binarySearch(sequences, start, end, sequence);
  }

  /** Returns the previous location. Either may be {@link #NO_LOCATION}. */
  private int replaceLocation(long sequence, int location) {
    int position = findPosition(sequence);
    int previous = position < 0 ? NO_LOCATION : locations[position];
    if (location == NO_LOCATION) {
      if (position >= 0) {
        shiftOutcomes(start++, position);
      }
    } else if (position >= 0) {
      locations[position] = location;
    } else {
      shiftOutcomes(~position, end++);
      sequences[~position] = sequence;
      locations[~position] = location;
    }
    return previous;
  }

  /** Moves the outcomes with indexes in {@code [from, to)} up by one. */
  private void shiftOutcomes(int from, int to) {
    if (from < to) {
      System.arraycopy(sequences, from, sequences, from + 1, to - from);
      System.arraycopy(locations, from, locations, from + 1, to - from);
    }
  }

  private int appendValue(UnitView unit) {
    valueBytes += unit.valueLength;
    return appendBytes(unit.data, unit.valueOffset, unit.valueLength);
  }

  private int appendBytes(byte[] data, int offset, int length) {
    System.arraycopy(data, offset, buffer, bufferEnd, length);
    bufferEnd += length;
    return (bufferEnd - length) << LENGTH_BITS | length;
  }

  /** Leaves room for as many outcomes again, and for a value of {@code addedBytes}. */
  private void replaceArrays(int addedBytes) {
    int count = end - start;
    int capacity = 2 * count + MIN_CAPACITY;
    byte[] oldBuffer = buffer;
    int[] oldLocations = locations;
    sequences = Arrays.copyOfRange(sequences, start, start + capacity);
    locations = new int[capacity];
    buffer = new byte[2 * (valueBytes + addedBytes) + MIN_CAPACITY * Long.BYTES];
    bufferEnd = 0;
    if (sessionLocation != NO_LOCATION) {
      sessionLocation =
          appendBytes(oldBuffer, getOffset(sessionLocation), getLength(sessionLocation));
    }
    for (int index = 0; index < count; index++) {
      int location = oldLocations[start + index];
      locations[index] = appendBytes(oldBuffer, getOffset(location), getLength(location));
    }
    start = 0;
    end = count;
  }

  private int getFreeBytes() {
    return buffer.length - bufferEnd;
  }

  private Unit createUnit(long sequence, int location) {
    ByteWriter key =
        new ByteWriter(sequence == SESSION_SEQUENCE ? PREFIX_BYTES : OUTCOME_KEY_BYTES)
            .writeByte(OutcomeKeys.SESSIONS[0])
            .writeLong(highWord)
            .writeLong(lowWord);
    if (sequence != SESSION_SEQUENCE) {
      key.writeLong(sequence);
    }
    int offset = getOffset(location);
    return new Unit(
        key.getBuffer(), SlottedPage.copyBytes(buffer, offset, offset + getLength(location)));
  }

  private static long readSequence(byte[] keyData, int keyOffset, int keyLength) {
    return keyLength == PREFIX_BYTES
        ? SESSION_SEQUENCE
        : UnitKeys.readPaddedWord(keyData, keyOffset + PREFIX_BYTES, Long.BYTES);
  }

  private static long readHighWord(byte[] keyData, int keyOffset) {
    return UnitKeys.readPaddedWord(keyData, keyOffset + 1, Long.BYTES);
  }

  private static long readLowWord(byte[] keyData, int keyOffset) {
    return UnitKeys.readPaddedWord(keyData, keyOffset + 1 + Long.BYTES, Long.BYTES);
  }

  private static int getOffset(int location) {
    return location >>> LENGTH_BITS;
  }

  private static int getLength(int location) {
    return location & ((1 << LENGTH_BITS) - 1);
  }
}
