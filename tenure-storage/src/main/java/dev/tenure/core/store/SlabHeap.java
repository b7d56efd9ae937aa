package dev.tenure.core.store;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Allocates <em>blocks</em> in byte arrays, the <em>slabs</em>, which the garbage collector does
 * not scan. A block's <em>address</em> is the id of its slab and its offset there.
 *
 * <p>Each {@link SizeClass} has its own slabs, and a new one is at most 1/16 of the class, so a
 * small heap stays small. Once more than 1/8 of a class is free, its sparsest slab is evacuated: a
 * few blocks are moved for each block that is freed. A block above the largest class has an array
 * of its own.
 *
 * <p>A few freed blocks of each small class are <em>cached</em> for the next allocations. They stay
 * allocated in their slabs, whose state a move of a growing row would otherwise miss in the
 * processor's cache.
 *
 * <p>One thread writes. A concurrent reader may get wrong bytes or an exception; see {@link
 * UnitStore}.
 */
final class SlabHeap {
  /** The address of no block. */
  static final long NULL = 0;

  private static final int OFFSET_BITS = 18;
  private static final int ALIGNMENT_BITS = 4;
  private static final int ARRAY_HEADER_BYTES = 16;

  /** Unused bytes at the end of each array, so that a whole word can be read at any offset. */
  private static final int PADDING_BYTES = Long.BYTES;

  /** G1 allocates an array of over half a region in the old generation, and never copies it. */
  private static final int REGION_BYTES = 1 << 20;

  /**
   * A young collection spends about 1 µs on each large array, and the writer about 1 ms on
   * allocating one of this size.
   */
  private static final int MAX_SLAB_REGIONS = (1 << (OFFSET_BITS + ALIGNMENT_BITS)) / REGION_BYTES;

  /** A slab that does not fill a region is at most this large, so that it packs well. */
  private static final int MAX_SMALL_SLAB_BYTES = 64 << 10;

  private static final byte[] RELEASED_ARRAY = {};
  private static final int GROWTH_DIVISOR = 16;
  private static final int FREE_DIVISOR = 8;

  /** Twice what it takes to release memory as fast as blocks are freed. */
  private static final int MOVES_PER_FREE = 2 * FREE_DIVISOR;

  /** The classes of blocks up to 1 KiB. */
  private static final int CACHED_CLASS_COUNT = SizeClass.getIndex(1 << 10) + 1;

  /** The elements of {@link #cachedBlocks} for one class: a count, and that many addresses. */
  private static final int CACHE_STRIDE = 16;

  /** Replaces the one reference to a block whose bytes were copied to another address. */
  @FunctionalInterface
  interface Relocator {
    void relocateBlock(long oldAddress, long newAddress);
  }

  private final int minSlabBytes;
  private final Relocator relocator;
  private final @Nullable SizeClass[] sizeClasses = new SizeClass[SizeClass.COUNT];
  private final BitSet usedSlabIds = new BitSet();

  // By slab id. Readers need only the first two.
  private byte[][] arrays = new byte[4][];
  private int[] blockSizes = new int[4];
  private @Nullable Slab[] slabs = new Slab[4];

  /** A bit for the index of each size class that {@link #evacuateSlabs} has work for. */
  private long pendingClasses;

  /** A bit for the index of each size class that has an evacuated slab, and so caches nothing. */
  private long evacuatingClasses;

  private final long[] cachedBlocks = new long[CACHED_CLASS_COUNT * CACHE_STRIDE];
  private long cachedBytes;

  /** Includes {@link #cachedBytes}. */
  private long allocatedBytes;

  private long reservedBytes;

  SlabHeap(int minSlabBytes, Relocator relocator) {
    this.minSlabBytes = minSlabBytes;
    this.relocator = relocator;
  }

  byte[] getArray(long address) {
    return arrays[getSlabId(address)];
  }

  static int getOffset(long address) {
    return ((int) address & ((1 << OFFSET_BITS) - 1)) << ALIGNMENT_BITS;
  }

  int getCapacity(long address) {
    return blockSizes[getSlabId(address)];
  }

  /** Returns the size of the allocated blocks. */
  long getAllocatedBytes() {
    return allocatedBytes - cachedBytes;
  }

  /** Returns the size of the slabs, which includes their free blocks. */
  long getReservedBytes() {
    return reservedBytes;
  }

  void prefetchBlock(long address) {
    CacheLines.prefetchBytes(getArray(address), getOffset(address), getCapacity(address));
  }

  /** Returns a block of at least {@code byteCount} bytes, whose contents are undefined. */
  long allocateBlock(int byteCount) {
    if (byteCount > SizeClass.MAX_BLOCK_BYTES) {
      Slab slab = addSlab(null, byteCount, 1);
      allocatedBytes += measureArray(byteCount);
      return createAddress(slab, slab.allocateBlock());
    }
    int index = SizeClass.getIndex(byteCount);
    if (index < CACHED_CLASS_COUNT && cachedBlocks[index * CACHE_STRIDE] > 0) {
      return takeCachedBlock(index);
    }
    SizeClass sizeClass = sizeClasses[index];
    if (sizeClass == null) {
      sizeClass = new SizeClass(index);
      sizeClasses[index] = sizeClass;
    }
    Slab slab = sizeClass.findAvailableSlab();
    if (slab == null) {
      slab = growClass(sizeClass);
    }
    long address = createAddress(slab, slab.allocateBlock());
    if (slab.getFreeCount() == 0) {
      sizeClass.removeAvailableSlab(slab);
    }
    sizeClass.freeBytes -= sizeClass.blockBytes;
    sizeClass.allocatedBytes += sizeClass.blockBytes;
    allocatedBytes += sizeClass.blockBytes;
    return address;
  }

  /** Frees the block, and returns another with its first {@code retainedBytes} bytes. */
  long reallocateBlock(long address, int retainedBytes, int byteCount) {
    long resized = copyBlock(address, retainedBytes, byteCount);
    freeBlock(address);
    return resized;
  }

  void freeBlock(long address) {
    if (tryCacheBlock(address)) {
      return;
    }
    SizeClass sizeClass = releaseBlock(address);
    if (sizeClass != null && needsEvacuation(sizeClass)) {
      sizeClass.recentFreeCount++;
      pendingClasses |= 1L << SizeClass.getIndex(sizeClass.blockBytes);
    }
  }

  /**
   * Moves a few blocks for each one that was freed since the last call. Any address that the {@link
   * Relocator} does not update becomes invalid.
   */
  void evacuateSlabs() {
    while (pendingClasses != 0) {
      evacuateClass(Long.numberOfTrailingZeros(pendingClasses));
    }
  }

  /** Throws unless exactly {@code usedBlocks} are allocated, and the counts agree with them. */
  void checkInvariants(long[] usedBlocks) {
    long[] addresses = LongStream.concat(Arrays.stream(usedBlocks), streamCachedBlocks()).toArray();
    Invariants.requireEqual(
        "cached bytes", streamCachedBlocks().map(this::getCapacity).sum(), cachedBytes);
    long referencedBytes = 0;
    for (long address : addresses) {
      Slab slab = getSlab(address);
      int capacity = getCapacity(address);
      Invariants.requireTrue(
          getOffset(address) % capacity == 0 && slab.isAllocated(getOffset(address) / capacity),
          "a reference to an unallocated block",
          address);
      referencedBytes += slab.sizeClass == null ? measureArray(capacity) : capacity;
    }
    Invariants.requireEqual(
        "distinct blocks", addresses.length, Arrays.stream(addresses).distinct().count());
    Invariants.requireEqual("allocated bytes", referencedBytes, allocatedBytes);
    long blockCount = 0;
    for (Slab slab : slabs) {
      blockCount += slab == null ? 0 : slab.blockCount - slab.getFreeCount();
    }
    Invariants.requireEqual("allocated blocks", addresses.length, blockCount);
    for (SizeClass sizeClass : sizeClasses) {
      if (sizeClass != null) {
        Invariants.requireEqual("free bytes", sizeClass.countAvailableBytes(), sizeClass.freeBytes);
      }
    }
  }

  private boolean tryCacheBlock(long address) {
    int capacity = getCapacity(address);
    int index = SizeClass.getIndex(capacity);
    if (index >= CACHED_CLASS_COUNT
        || (evacuatingClasses & 1L << index) != 0
        || cachedBlocks[index * CACHE_STRIDE] == CACHE_STRIDE - 1) {
      return false;
    }
    int count = (int) ++cachedBlocks[index * CACHE_STRIDE];
    cachedBlocks[index * CACHE_STRIDE + count] = address;
    cachedBytes += capacity;
    return true;
  }

  private long takeCachedBlock(int index) {
    int count = (int) cachedBlocks[index * CACHE_STRIDE]--;
    long address = cachedBlocks[index * CACHE_STRIDE + count];
    cachedBytes -= getCapacity(address);
    return address;
  }

  private LongStream streamCachedBlocks() {
    return IntStream.range(0, cachedBlocks.length)
        .filter(element ->
            element % CACHE_STRIDE > 0
                && element % CACHE_STRIDE <= cachedBlocks[element - element % CACHE_STRIDE])
        .mapToLong(element -> cachedBlocks[element]);
  }

  private boolean needsEvacuation(SizeClass sizeClass) {
    return sizeClass.evacuatedSlab != null
        || sizeClass.freeBytes > sizeClass.allocatedBytes / FREE_DIVISOR + 2L * minSlabBytes;
  }

  private void evacuateClass(int index) {
    SizeClass sizeClass = Objects.requireNonNull(sizeClasses[index]);
    for (int count = MOVES_PER_FREE * sizeClass.recentFreeCount;
        count > 0 && needsEvacuation(sizeClass);
        count--) {
      evacuateBlock(sizeClass, index);
    }
    sizeClass.recentFreeCount = 0;
    pendingClasses &= ~(1L << index);
  }

  private void evacuateBlock(SizeClass sizeClass, int index) {
    Slab slab = sizeClass.evacuatedSlab;
    if (slab == null) {
      evacuatingClasses |= 1L << index;
      while (index < CACHED_CLASS_COUNT && cachedBlocks[index * CACHE_STRIDE] > 0) {
        releaseBlock(takeCachedBlock(index));
      }
      slab = sizeClass.findSparsestSlab();
      sizeClass.removeAvailableSlab(slab);
      sizeClass.freeBytes -= (long) slab.getFreeCount() * sizeClass.blockBytes;
      sizeClass.evacuatedSlab = slab;
      sizeClass.evacuationIndex = 0;
    }
    if (!slab.isEmpty()) {
      sizeClass.evacuationIndex = slab.findAllocatedBlock(sizeClass.evacuationIndex);
      long address = createAddress(slab, sizeClass.evacuationIndex);
      relocator.relocateBlock(
          address, copyBlock(address, sizeClass.blockBytes, sizeClass.blockBytes));
      releaseBlock(address);
    }
    if (slab.isEmpty()) {
      sizeClass.evacuatedSlab = null;
      evacuatingClasses &= ~(1L << index);
      removeSlab(slab);
    }
  }

  private long copyBlock(long address, int retainedBytes, int byteCount) {
    long copy = allocateBlock(byteCount);
    System.arraycopy(
        getArray(address), getOffset(address), getArray(copy), getOffset(copy), retainedBytes);
    return copy;
  }

  /** Frees the block, and returns its size class if it has one. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable SizeClass releaseBlock(long address) {
    Slab slab = getSlab(address);
    int capacity = getCapacity(address);
    slab.freeBlock(getOffset(address) / capacity);
    SizeClass sizeClass = slab.sizeClass;
    if (sizeClass == null) {
      allocatedBytes -= measureArray(capacity);
      removeSlab(slab);
      return null;
    }
    allocatedBytes -= capacity;
    sizeClass.allocatedBytes -= capacity;
    if (slab != sizeClass.evacuatedSlab) {
      sizeClass.freeBytes += capacity;
      if (slab.availableIndex < 0) {
        sizeClass.addAvailableSlab(slab);
      }
    }
    return sizeClass;
  }

  private Slab growClass(SizeClass sizeClass) {
    long growthBytes = sizeClass.allocatedBytes / GROWTH_DIVISOR;
    int regionCount = (int) Math.min(growthBytes / REGION_BYTES, MAX_SLAB_REGIONS);
    int slabBytes =
        regionCount > 0
            ? regionCount * REGION_BYTES - ARRAY_HEADER_BYTES - PADDING_BYTES
            : Math.clamp(growthBytes, minSlabBytes, MAX_SMALL_SLAB_BYTES);
    Slab slab =
        addSlab(sizeClass, sizeClass.blockBytes, Math.max(1, slabBytes / sizeClass.blockBytes));
    sizeClass.addAvailableSlab(slab);
    sizeClass.freeBytes += (long) slab.blockCount * sizeClass.blockBytes;
    return slab;
  }

  private Slab addSlab(@Nullable SizeClass sizeClass, int blockBytes, int blockCount) {
    // Slab 0 stays unused, so that no block has the address NULL.
    int id = usedSlabIds.nextClearBit(1);
    if (id == slabs.length) {
      arrays = Arrays.copyOf(arrays, 2 * id);
      blockSizes = Arrays.copyOf(blockSizes, 2 * id);
      slabs = Arrays.copyOf(slabs, 2 * id);
    }
    Slab slab = new Slab(id, sizeClass, blockCount);
    arrays[id] = new byte[blockBytes * blockCount + PADDING_BYTES];
    blockSizes[id] = blockBytes;
    slabs[id] = slab;
    usedSlabIds.set(id);
    reservedBytes += measureArray(blockBytes * blockCount);
    return slab;
  }

  private void removeSlab(Slab slab) {
    reservedBytes -= measureArray(blockSizes[slab.id] * slab.blockCount);
    arrays[slab.id] = RELEASED_ARRAY;
    slabs[slab.id] = null;
    usedSlabIds.clear(slab.id);
  }

  /** Returns the heap that a slab occupies. A large array may waste part of a G1 region. */
  private static int measureArray(int contentBytes) {
    int byteCount = ARRAY_HEADER_BYTES + contentBytes + PADDING_BYTES;
    if (byteCount < REGION_BYTES / 4) {
      return byteCount;
    }
    return byteCount <= REGION_BYTES / 2
        ? REGION_BYTES / (REGION_BYTES / byteCount)
        : Math.ceilDiv(byteCount, REGION_BYTES) * REGION_BYTES;
  }

  private long createAddress(Slab slab, int blockIndex) {
    return (long) slab.id << OFFSET_BITS | (blockIndex * blockSizes[slab.id]) >> ALIGNMENT_BITS;
  }

  private Slab getSlab(long address) {
    return Objects.requireNonNull(slabs[getSlabId(address)]);
  }

  private static int getSlabId(long address) {
    return (int) (address >>> OFFSET_BITS);
  }
}
