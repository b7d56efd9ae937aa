package dev.tenure.core.store;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Maps the hash of a context to the address of its row, by extendible hashing: the first bits of a
 * hash select a <em>segment</em>, which is a small table with linear probing. Only one segment is
 * rebuilt at a time, so no write takes long at any size.
 *
 * <pre>
 * segment: its least hash (4 bytes), number of bits that its hashes share (4), row count (4), unused (4), slots
 * slot:    hash (30 bits), row address (34 bits); 0 if empty
 * </pre>
 */
final class RowIndex {
  /** The exclusive upper bound of hashes as unsigned numbers. */
  static final long HASH_END = 1L << Integer.SIZE;

  /** The bits that a hash may have. A slot needs the others for the address. */
  static final int HASH_MASK = ~0b11;

  private static final long ROW_MASK = ~((long) HASH_MASK << Integer.SIZE);
  private static final int DEPTH_OFFSET = 4;
  private static final int COUNT_OFFSET = 8;
  private static final int SLOTS_OFFSET = 16;
  private static final int MIN_SLOTS = 4;

  /** Bounds the directory if many hashes collide. A segment of this depth grows without a split. */
  private static final int MAX_DEPTH = 20;

  /** How many slots' worth of rows one call of {@link #visitSlots} covers. */
  private static final int VISITED_SLOTS = 256;

  final SlabHeap heap;
  private final int maxSegmentSlots;

  /** The segment for each prefix. The length is a power of two. */
  private long[] directory = new long[1];

  private int rowCount;

  RowIndex(StoreLayout layout) {
    this.heap = new SlabHeap(layout.minSlabBytes(), (_, segment) -> publishSegment(segment));
    this.maxSegmentSlots = (layout.segmentBytes() - SLOTS_OFFSET) / Long.BYTES;
    publishSegment(createSegment(0, 0, 0));
  }

  int getRowCount() {
    return rowCount;
  }

  long getDirectoryBytes() {
    return (long) Long.BYTES * directory.length;
  }

  /**
   * Returns a row with {@code hash} after skipping {@code skipCount} others with it, or {@link
   * SlabHeap#NULL}. It reads no row.
   */
  long findRow(int hash, int skipCount) {
    long segment = findSegment(hash);
    byte[] data = heap.getArray(segment);
    int slots = getSlotOffset(segment, 0);
    int slotCount = getSlotCount(segment);
    int index = getHomeIndex(hash, slotCount);
    int matchCount = 0;
    // The count ends the loop for a concurrent reader, which may see no empty slot.
    for (int count = 0; count < slotCount; count++, index = getNextIndex(index, slotCount)) {
      long slot = Words.getLong(data, slots + Long.BYTES * index);
      if (slot == 0 || (getHash(slot) == hash && matchCount++ == skipCount)) {
        return getRow(slot);
      }
    }
    return SlabHeap.NULL;
  }

  void addRow(int hash, long row) {
    long segment = findSegment(hash);
    while (4 * (getField(segment, COUNT_OFFSET) + 1) > 3 * getSlotCount(segment)) {
      rebuildSegment(segment);
      segment = findSegment(hash);
    }
    insertSlot(segment, createSlot(hash, row));
    rowCount++;
  }

  void replaceRow(int hash, long oldRow, long newRow) {
    long segment = findSegment(hash);
    setSlot(segment, findIndex(segment, createSlot(hash, oldRow)), createSlot(hash, newRow));
  }

  void removeRow(int hash, long row) {
    long segment = findSegment(hash);
    int slotCount = getSlotCount(segment);
    int emptyIndex = findIndex(segment, createSlot(hash, row));
    // Moves back each later slot whose probe sequence includes the empty one.
    for (int index = getNextIndex(emptyIndex, slotCount);
        getSlot(segment, index) != 0;
        index = getNextIndex(index, slotCount)) {
      long slot = getSlot(segment, index);
      int probeLength = Math.floorMod(index - getHomeIndex(getHash(slot), slotCount), slotCount);
      if (probeLength >= Math.floorMod(index - emptyIndex, slotCount)) {
        setSlot(segment, emptyIndex, slot);
        emptyIndex = index;
      }
    }
    setSlot(segment, emptyIndex, 0);
    rowCount--;
    int count = getField(segment, COUNT_OFFSET) - 1;
    setField(segment, COUNT_OFFSET, count);
    if (4 * (count + MIN_SLOTS) < slotCount) {
      rebuildSegment(segment);
    }
  }

  /**
   * Passes the slots of a short range of unsigned hashes to {@code visitor}. The range starts at
   * {@code fromHash}, and its end is returned. A hash is a position that survives every change.
   */
  long visitSlots(long fromHash, LongConsumer visitor) {
    long segment = findSegment((int) fromHash);
    int slotCount = getSlotCount(segment);
    long hashCount = HASH_END >>> getField(segment, DEPTH_OFFSET);
    long toHash =
        Math.min(
            Integer.toUnsignedLong(getField(segment, 0)) + hashCount,
            fromHash + Math.ceilDiv(hashCount * VISITED_SLOTS, slotCount));
    for (int index = 0; index < slotCount; index++) {
      long slot = getSlot(segment, index);
      long hash = Integer.toUnsignedLong(getHash(slot));
      if (slot != 0 && hash >= fromHash && hash < toHash) {
        visitor.accept(slot);
      }
    }
    return toHash;
  }

  void checkInvariants() {
    long[] segments = Arrays.stream(directory).distinct().toArray();
    heap.checkInvariants(segments);
    Invariants.requireEqual(
        "indexed rows",
        Arrays.stream(segments).map(segment -> getField(segment, COUNT_OFFSET)).sum(),
        rowCount);
  }

  /** Replaces {@code segment} with one that is half full, or with two if that is too large. */
  private void rebuildSegment(long segment) {
    int firstHash = getField(segment, 0);
    int depth = getField(segment, DEPTH_OFFSET);
    int count = getField(segment, COUNT_OFFSET);
    int slotCount = getSlotCount(segment);
    if (2 * count + MIN_SLOTS <= maxSegmentSlots || depth == MAX_DEPTH) {
      publishSegment(createSegment(firstHash, depth, count));
    } else {
      if (directory.length == 1 << depth) {
        doubleDirectory();
      }
      int splitBit = Integer.MIN_VALUE >>> depth;
      int upperCount = 0;
      for (int index = 0; index < slotCount; index++) {
        upperCount += (getHash(getSlot(segment, index)) & splitBit) == 0 ? 0 : 1;
      }
      publishSegment(createSegment(firstHash, depth + 1, count - upperCount));
      publishSegment(createSegment(firstHash | splitBit, depth + 1, upperCount));
    }
    for (int index = 0; index < slotCount; index++) {
      long slot = getSlot(segment, index);
      if (slot != 0) {
        insertSlot(findSegment(getHash(slot)), slot);
      }
    }
    heap.freeBlock(segment);
  }

  private void doubleDirectory() {
    long[] doubled = new long[2 * directory.length];
    for (int index = 0; index < doubled.length; index++) {
      doubled[index] = directory[index / 2];
    }
    directory = doubled;
  }

  private long createSegment(int firstHash, int depth, int expectedCount) {
    long segment = heap.allocateBlock(SLOTS_OFFSET + Long.BYTES * (2 * expectedCount + MIN_SLOTS));
    int offset = SlabHeap.getOffset(segment);
    Arrays.fill(heap.getArray(segment), offset, offset + heap.getCapacity(segment), (byte) 0);
    setField(segment, 0, firstHash);
    setField(segment, DEPTH_OFFSET, depth);
    return segment;
  }

  private void publishSegment(long segment) {
    int from = scaleHash(getField(segment, 0), directory.length);
    int to = from + (directory.length >> getField(segment, DEPTH_OFFSET));
    Arrays.fill(directory, from, to, segment);
  }

  private long findSegment(int hash) {
    long[] segments = directory;
    return segments[scaleHash(hash, segments.length)];
  }

  private void insertSlot(long segment, long slot) {
    int slotCount = getSlotCount(segment);
    int index = getHomeIndex(getHash(slot), slotCount);
    while (getSlot(segment, index) != 0) {
      index = getNextIndex(index, slotCount);
    }
    setSlot(segment, index, slot);
    setField(segment, COUNT_OFFSET, getField(segment, COUNT_OFFSET) + 1);
  }

  private int findIndex(long segment, long slot) {
    int slotCount = getSlotCount(segment);
    int index = getHomeIndex(getHash(slot), slotCount);
    while (getSlot(segment, index) != slot) {
      Invariants.requireTrue(getSlot(segment, index) != 0, "an unindexed row", getRow(slot));
      index = getNextIndex(index, slotCount);
    }
    return index;
  }

  private int getSlotCount(long segment) {
    return (heap.getCapacity(segment) - SLOTS_OFFSET) / Long.BYTES;
  }

  private long getSlot(long segment, int index) {
    return Words.getLong(heap.getArray(segment), getSlotOffset(segment, index));
  }

  private void setSlot(long segment, int index, long slot) {
    Words.setLong(heap.getArray(segment), getSlotOffset(segment, index), slot);
  }

  private int getField(long segment, int offset) {
    return Words.getInt(heap.getArray(segment), SlabHeap.getOffset(segment) + offset);
  }

  private void setField(long segment, int offset, int value) {
    Words.setInt(heap.getArray(segment), SlabHeap.getOffset(segment) + offset, value);
  }

  private static int getSlotOffset(long segment, int index) {
    return SlabHeap.getOffset(segment) + SLOTS_OFFSET + Long.BYTES * index;
  }

  /** Mixes {@code hash} again, because the hashes of a segment share their first bits. */
  private static int getHomeIndex(int hash, int slotCount) {
    return scaleHash(hash * 0x85EBCA6B, slotCount);
  }

  private static int getNextIndex(int index, int slotCount) {
    return index + 1 == slotCount ? 0 : index + 1;
  }

  static int scaleHash(int hash, int length) {
    return (int) ((Integer.toUnsignedLong(hash) * length) >>> Integer.SIZE);
  }

  private static long createSlot(int hash, long row) {
    if (row > ROW_MASK) {
      throw new IllegalStateException("the rows of one shard exceed 65,535 slabs");
    }
    return (long) hash << Integer.SIZE | row;
  }

  static int getHash(long slot) {
    return (int) (slot >>> Integer.SIZE) & HASH_MASK;
  }

  static long getRow(long slot) {
    return slot & ROW_MASK;
  }
}
