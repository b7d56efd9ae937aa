package dev.tenure.core.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The slabs of a {@link SlabHeap} that have one block size. Sizes are multiples of 16, and above
 * 128 there are four for each power of two.
 */
final class SizeClass {
  static final int MAX_BLOCK_BYTES = 32 << 10;
  static final int COUNT = getIndex(MAX_BLOCK_BYTES) + 1;

  private static final int LINEAR_CLASS_COUNT = 8;

  final int blockBytes;
  long allocatedBytes;

  /** The size of the free blocks, without those of {@link #evacuatedSlab}. */
  long freeBytes;

  /** The slab whose blocks are being moved to the others. Nothing is allocated in it. */
  @Nullable Slab evacuatedSlab;

  /** No block of {@link #evacuatedSlab} below this index is allocated. */
  int evacuationIndex;

  /** How many blocks were freed since the last step of evacuation. */
  int recentFreeCount;

  private final List<Slab> availableSlabs = new ArrayList<>();

  SizeClass(int index) {
    this.blockBytes = getBlockBytes(index);
  }

  /** Returns the index of the smallest class whose blocks hold {@code byteCount} bytes. */
  static int getIndex(int byteCount) {
    int lastOffset = byteCount - 1;
    int shift = Math.max(4, 29 - Integer.numberOfLeadingZeros(lastOffset));
    return 4 * (shift - 4) + (lastOffset >> shift);
  }

  private static int getBlockBytes(int index) {
    return index < LINEAR_CLASS_COUNT ? 16 * (index + 1) : (5 + index % 4) << (index / 4 + 3);
  }

  @Nullable Slab findAvailableSlab() {
    return availableSlabs.isEmpty() ? null : availableSlabs.getLast();
  }

  /** Returns the slab with the most free blocks. One must have some. */
  Slab findSparsestSlab() {
    return Collections.max(availableSlabs, Comparator.comparingInt(Slab::getFreeCount));
  }

  void addAvailableSlab(Slab slab) {
    slab.availableIndex = availableSlabs.size();
    availableSlabs.add(slab);
  }

  void removeAvailableSlab(Slab slab) {
    Slab last = availableSlabs.getLast();
    availableSlabs.set(slab.availableIndex, last);
    last.availableIndex = slab.availableIndex;
    availableSlabs.removeLast();
    slab.availableIndex = -1;
  }

  long countAvailableBytes() {
    return availableSlabs.stream().mapToLong(Slab::getFreeCount).sum() * blockBytes;
  }
}
