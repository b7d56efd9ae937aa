package dev.tenure.core.transaction;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;

/**
 * The keyed records of one run, as integers in one array that later runs of the thread reuse. It
 * holds no reference, so it retains nothing of a run and costs no write barrier.
 *
 * <p>A <em>record</em> is its offset in that array. The records of one context form a binary search
 * tree. Its top {@link #FIXED_DEPTH} levels, which hold a typical footprint, are never rebalanced,
 * and each subtree beneath them is a treap. A range record follows the unit with its start key.
 *
 * <p>The stack of a run can overflow at any call, and its guards are still needed then. So no call
 * lies between the stores that link or rotate a record.
 */
final class UnitRecords {
  static final int NONE = 0;

  /** The number of fields that {@link BufferedUnits} defines, from index 0 on. They start as 0. */
  private static final int USER_FIELD_COUNT = 6;

  private static final int LEFT = USER_FIELD_COUNT;
  private static final int RIGHT = LEFT + 1;
  private static final int PARENT = LEFT + 2;
  private static final int IS_RANGE = LEFT + 3;
  private static final int KEY_OFFSET = LEFT + 4;
  private static final int KEY_LENGTH = LEFT + 5;

  // The first 16 bytes of the key, as two words of two fields each.
  private static final int FIRST_WORD = LEFT + 6;
  private static final int SECOND_WORD = LEFT + 8;
  private static final int RECORD_SIZE = LEFT + 10;

  private static final int FIXED_DEPTH = 6;
  private static final int INITIAL_RECORD_COUNT = 32;
  private static final int MAX_RETAINED_RECORD_COUNT = 512;

  /** The keys, and the encoded claims of ranges. */
  final ByteWriter bytes = new ByteWriter(256);

  private int[] fields = new int[INITIAL_RECORD_COUNT * RECORD_SIZE];
  private int end = RECORD_SIZE;

  /** Removes all records, and frees the memory of a large run. */
  void clear() {
    if (fields.length > MAX_RETAINED_RECORD_COUNT * RECORD_SIZE) {
      fields = new int[INITIAL_RECORD_COUNT * RECORD_SIZE];
    } else {
      Arrays.fill(fields, 0, end, 0);
    }
    end = RECORD_SIZE;
    bytes.clear();
  }

  long getCapacityBytes() {
    return (long) Integer.BYTES * fields.length + bytes.getBuffer().length;
  }

  int getField(int record, int field) {
    return fields[record + field];
  }

  void setField(int record, int field, int value) {
    fields[record + field] = value;
  }

  boolean isRange(int record) {
    return fields[record + IS_RANGE] != 0;
  }

  /** Returns the offset of the key in {@link #bytes}. */
  int getKeyOffset(int record) {
    return fields[record + KEY_OFFSET];
  }

  int getKeyLength(int record) {
    return fields[record + KEY_LENGTH];
  }

  byte[] copyKey(int record) {
    int offset = getKeyOffset(record);
    return Arrays.copyOfRange(bytes.getBuffer(), offset, offset + getKeyLength(record));
  }

  /** Compares the key of {@code record} with {@code key}. */
  int compareKey(int record, byte[] key) {
    return UnitKeys.compare(bytes.getBuffer(), getKeyOffset(record), getKeyLength(record), key);
  }

  /** Returns the record that the next addition will return. Every existing one is lower. */
  int getNextRecord() {
    return end;
  }

  /** Returns the record that was added before {@code record}, or {@link #NONE}. */
  static int getPreviousRecord(int record) {
    return record - RECORD_SIZE;
  }

  /**
   * Adds a record for the key inside {@code data} to the tree {@code root}, which may be {@link
   * #NONE}, and returns it. Returns the existing record of a unit instead, unless {@code isRange}.
   */
  int openRecord(int root, byte[] data, int offset, int length, boolean isRange) {
    long firstWord = UnitKeys.packWord(data, offset, length);
    long secondWord = UnitKeys.packWord(data, offset + Long.BYTES, length - Long.BYTES);
    int parent = NONE;
    int side = LEFT;
    int depth = 0;
    for (int record = root; record != NONE; record = fields[record + side], depth++) {
      int order = Long.compareUnsigned(getWord(record + FIRST_WORD), firstWord);
      if (order == 0) {
        order = Long.compareUnsigned(getWord(record + SECOND_WORD), secondWord);
        order = order != 0 ? order : compareAfterWords(record, data, offset, length);
      }
      if (order == 0 && !isRange && !isRange(record)) {
        return record;
      }
      parent = record;
      side = order < 0 || (order == 0 && isRange) ? RIGHT : LEFT;
    }
    int keyOffset = bytes.getSize();
    bytes.writeRaw(data, offset, length);
    if (end == fields.length) {
      fields = Arrays.copyOf(fields, 2 * end);
    }
    int added = end;
    int[] array = fields;
    array[added + PARENT] = parent;
    array[added + IS_RANGE] = isRange ? 1 : 0;
    array[added + KEY_OFFSET] = keyOffset;
    array[added + KEY_LENGTH] = length;
    array[added + FIRST_WORD] = (int) (firstWord >>> Integer.SIZE);
    array[added + FIRST_WORD + 1] = (int) firstWord;
    array[added + SECOND_WORD] = (int) (secondWord >>> Integer.SIZE);
    array[added + SECOND_WORD + 1] = (int) secondWord;
    array[parent + side] = added;
    end = added + RECORD_SIZE;
    for (; depth > FIXED_DEPTH; depth--) {
      if (computePriority(added) <= computePriority(array[added + PARENT])) {
        break;
      }
      rotateUp(added);
    }
    return added;
  }

  /** Returns the first record of the tree {@code root}, or {@link #NONE}. */
  int findFirst(int root) {
    return root == NONE ? NONE : findOutermost(root, LEFT);
  }

  /**
   * Returns the first record whose key is at least {@code key} or, if {@code isDescending}, the
   * last whose key is less. Returns {@link #NONE} if there is none.
   */
  int findBound(int root, byte[] key, boolean isDescending) {
    int bound = NONE;
    for (int record = root; record != NONE; ) {
      boolean isLess = compareKey(record, key) < 0;
      if (isLess == isDescending) {
        bound = record;
      }
      record = fields[record + (isLess ? RIGHT : LEFT)];
    }
    return bound;
  }

  /** Returns the record after {@code record} in the given direction, or {@link #NONE}. */
  int findNext(int record, boolean isDescending) {
    int side = isDescending ? LEFT : RIGHT;
    if (fields[record + side] != NONE) {
      return findOutermost(fields[record + side], LEFT + RIGHT - side);
    }
    int child = record;
    int parent = fields[child + PARENT];
    while (parent != NONE && fields[parent + side] == child) {
      child = parent;
      parent = fields[child + PARENT];
    }
    return parent;
  }

  private int findOutermost(int root, int side) {
    int record = root;
    while (fields[record + side] != NONE) {
      record = fields[record + side];
    }
    return record;
  }

  private long getWord(int index) {
    return (long) fields[index] << Integer.SIZE | Integer.toUnsignedLong(fields[index + 1]);
  }

  private int compareAfterWords(int record, byte[] data, int offset, int length) {
    int keyLength = getKeyLength(record);
    return Math.min(keyLength, length) <= 2 * Long.BYTES
        ? keyLength - length
        : UnitKeys.compare(
            bytes.getBuffer(), getKeyOffset(record), keyLength, data, offset, length);
  }

  /** Exchanges {@code record} and its parent, which is not the root. */
  private void rotateUp(int record) {
    int[] array = fields;
    int parent = array[record + PARENT];
    int grandparent = array[parent + PARENT];
    int side = array[parent + LEFT] == record ? LEFT : RIGHT;
    int otherSide = LEFT + RIGHT - side;
    int inner = array[record + otherSide];
    array[parent + side] = inner;
    array[inner + PARENT] = parent;
    array[record + otherSide] = parent;
    array[parent + PARENT] = record;
    array[record + PARENT] = grandparent;
    array[grandparent + (array[grandparent + LEFT] == parent ? LEFT : RIGHT)] = record;
  }

  /** The finalizer of MurmurHash3. */
  private static int computePriority(int record) {
    int hash = (record ^ record >>> 16) * 0x85EBCA6B;
    hash = (hash ^ hash >>> 13) * 0xC2B2AE35;
    return hash ^ hash >>> 16;
  }
}
