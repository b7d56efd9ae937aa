package dev.tenure.core.store;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Which of the equal blocks of one array of a {@link SlabHeap} are allocated. */
final class Slab {
  final int id;

  /** Null if the array holds one block that exceeds every size class. */
  final @Nullable SizeClass sizeClass;

  final int blockCount;

  /** The index in its size class's list of slabs with a free block, or -1. */
  int availableIndex = -1;

  private final BitSet allocatedBlocks;
  private int allocatedCount;

  /** No block below this index is free. */
  private int searchIndex;

  Slab(int id, @Nullable SizeClass sizeClass, int blockCount) {
    this.id = id;
    this.sizeClass = sizeClass;
    this.blockCount = blockCount;
    this.allocatedBlocks = new BitSet(blockCount);
  }

  int getFreeCount() {
    return blockCount - allocatedCount;
  }

  boolean isEmpty() {
    return allocatedCount == 0;
  }

  boolean isAllocated(int index) {
    return allocatedBlocks.get(index);
  }

  /** Returns the index of the first allocated block from {@code fromIndex} on, or -1. */
  int findAllocatedBlock(int fromIndex) {
    return allocatedBlocks.nextSetBit(fromIndex);
  }

  /** Returns the index of a block, of which one must be free. */
  int allocateBlock() {
    int index = allocatedBlocks.nextClearBit(searchIndex);
    allocatedBlocks.set(index);
    allocatedCount++;
    searchIndex = index + 1;
    return index;
  }

  void freeBlock(int index) {
    if (!allocatedBlocks.get(index)) {
      throw new IllegalStateException("block " + index + " of slab " + id + " is already free");
    }
    allocatedBlocks.clear(index);
    allocatedCount--;
    searchIndex = Math.min(searchIndex, index);
  }
}
