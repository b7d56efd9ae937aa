package dev.tenure.core.store;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The B+ trees that hold the units which rows have spilled.
 *
 * <pre>
 * anchor, in the row: root address (8 bytes), content bytes (8), unit count (4)
 * block:              hash of the context (4), level (1), {@link SlottedPage}
 * </pre>
 *
 * A <em>leaf</em> has level 0. It holds at least one unit, and exactly one if it exceeds {@link
 * StoreLayout#leafBytes}. A <em>branch</em> maps the lower bound of each child to its address, and
 * its first key is ignored. Pages are never merged, because a block shrinks with its page.
 *
 * <p>A branch may have four keys of any size, so a key has at most 21 KiB. The longest is that of a
 * standing copy: a context key of 3 KiB and a collection's key of 16 KiB.
 */
final class PageTrees {
  static final int ANCHOR_BYTES = 20;

  private static final int BYTE_COUNT_OFFSET = 8;
  private static final int UNIT_COUNT_OFFSET = 16;
  private static final int LEVEL_OFFSET = 4;
  private static final int PAGE_OFFSET = 5;

  /** A split leaves two children on each side, which keeps the height logarithmic. */
  private static final int MIN_SPLIT_CHILDREN = 4;

  private static final int MAX_HEIGHT = 48;
  private static final UnitView REMOVAL = UnitView.copyOf(UnitKeys.MIN, null);

  final SlabHeap heap;
  private final StoreLayout layout;

  // The writer's current tree, and its path from the root: each block, and the child taken there.
  private byte[] anchorData = UnitKeys.MIN;
  private int anchorOffset;
  private final long[] pathBlocks = new long[MAX_HEIGHT];
  private final int[] pathIndexes = new int[MAX_HEIGHT];

  PageTrees(StoreLayout layout, SlabHeap.Relocator relocator) {
    this.layout = layout;
    this.heap = new SlabHeap(layout.minSlabBytes(), relocator);
  }

  static long getByteCount(byte[] data, int anchor) {
    return Words.getLong(data, anchor + BYTE_COUNT_OFFSET);
  }

  static int getUnitCount(byte[] data, int anchor) {
    return Words.getInt(data, anchor + UNIT_COUNT_OFFSET);
  }

  /** Returns the block of the leaf in which the key inside {@code keyData} belongs. */
  long findLeaf(byte[] data, int anchor, byte[] keyData, int keyOffset, int keyLength) {
    long block = loadBlock(Words.getLong(data, anchor));
    for (int level = getLevel(block); level > 0; level--) {
      block = loadChild(block, findChildIndex(block, keyData, keyOffset, keyLength, false));
    }
    return block;
  }

  /** See {@link RowTable#findCeiling}. */
  boolean findCeiling(
      long root,
      byte[] keyData,
      int keyOffset,
      int keyLength,
      boolean isExclusive,
      EntryView unit) {
    long block = loadBlock(root);
    long nextBlock = SlabHeap.NULL;
    for (int level = getLevel(block); level > 0; level--) {
      int index = findChildIndex(block, keyData, keyOffset, keyLength, false);
      if (index + 1 < getCount(block)) {
        nextBlock = getChild(block, index + 1);
      }
      block = loadChild(block, index);
    }
    int index =
        SlottedPage.findCeiling(
            heap.getArray(block), getPage(block), keyData, keyOffset, keyLength, isExclusive);
    if (index == getCount(block)) {
      if (nextBlock == SlabHeap.NULL) {
        return false;
      }
      block = findFirstLeaf(nextBlock);
      index = 0;
    }
    SlottedPage.viewEntry(heap.getArray(block), getPage(block), index, unit);
    return true;
  }

  /**
   * Takes a step of {@code scan} and returns the bound for {@link PageScan#finishStep}, which is
   * {@code lowerBound} after the first leaf in a descending scan.
   */
  byte @Nullable [] scanLeaf(byte[] data, int anchor, PageScan scan, byte[] lowerBound) {
    long block = loadBlock(Words.getLong(data, anchor));
    byte[] key = scan.isDescending ? scan.to : scan.from;
    long boundBlock = SlabHeap.NULL;
    int boundIndex = 0;
    for (int level = getLevel(block); level > 0; level--) {
      int index = findChildIndex(block, key, 0, key.length, scan.isDescending);
      if (scan.isDescending ? index > 0 : index + 1 < getCount(block)) {
        boundBlock = block;
        boundIndex = scan.isDescending ? index : index + 1;
      }
      block = loadChild(block, index);
    }
    if (!scan.collectUnits(heap.getArray(block), getPage(block))) {
      return null;
    } else if (boundBlock == SlabHeap.NULL) {
      return scan.isDescending ? lowerBound : null;
    }
    return readKey(boundBlock, boundIndex);
  }

  /** See {@link RowTable#putUnit}. */
  int putUnit(byte[] data, int anchor, int contextHash, UnitView unit, @Nullable ByteWriter undo) {
    selectTree(data, anchor);
    if (Words.getLong(data, anchor) == SlabHeap.NULL) {
      Words.setLong(data, anchor, createBlock(contextHash, 0, 0));
    }
    while (true) {
      int depth = findPath(unit.data, unit.keyOffset, unit.keyLength);
      byte[] leafData = heap.getArray(pathBlocks[depth]);
      int page = getPage(pathBlocks[depth]);
      int position =
          SlottedPage.findKey(leafData, page, 0, unit.data, unit.keyOffset, unit.keyLength);
      int previousLength = SlottedPage.getValueLength(leafData, page, position);
      int growth = SlottedPage.measureGrowth(unit, previousLength);
      boolean hasOtherUnits = SlottedPage.getCount(leafData, page) > (position < 0 ? 0 : 1);
      if (growth > 0
          && hasOtherUnits
          && SlottedPage.getContentBytes(leafData, page) + growth > layout.leafBytes()) {
        splitLeaf(depth, position, unit.copyKey());
        continue;
      }
      if (undo != null) {
        SlottedPage.encodeValue(leafData, page, position, previousLength, undo);
      }
      if (position < 0 && unit.isAbsent()) {
        return previousLength;
      } else if (unit.isAbsent() && !hasOtherUnits) {
        removeBlock(depth);
      } else {
        putEntry(depth, position, unit, growth);
      }
      int addedCount = (unit.isAbsent() ? 0 : 1) - (position < 0 ? 0 : 1);
      Words.setLong(data, anchor + BYTE_COUNT_OFFSET, getByteCount(data, anchor) + growth);
      Words.setInt(data, anchor + UNIT_COUNT_OFFSET, getUnitCount(data, anchor) + addedCount);
      return previousLength;
    }
  }

  void freeTree(byte[] data, int anchor) {
    freeSubtree(Words.getLong(data, anchor));
  }

  int getContextHash(long block) {
    return Words.getInt(heap.getArray(block), SlabHeap.getOffset(block));
  }

  /** Replaces the reference to {@code oldBlock}, and returns whether this tree had it. */
  boolean replaceBlock(byte[] data, int anchor, long oldBlock, long newBlock) {
    selectTree(data, anchor);
    byte[] key = readKey(findFirstLeaf(oldBlock), 0);
    int depth = findPath(key, 0, key.length) - getLevel(oldBlock);
    if (depth < 0 || pathBlocks[depth] != oldBlock) {
      return false;
    }
    setBlock(depth, newBlock);
    return true;
  }

  /**
   * Passes each block to {@code visitor}, and throws unless the tree is ordered from {@code
   * lowerBound} on and agrees with its counts.
   */
  void checkInvariants(byte[] data, int anchor, byte[] lowerBound, LongConsumer visitor) {
    long[] leafTotals = new long[2];
    checkSubtree(
        Words.getLong(data, anchor),
        lowerBound,
        null,
        visitor.andThen(block -> {
          if (getLevel(block) == 0) {
            leafTotals[0] += getCount(block);
            leafTotals[1] += getContentBytes(block);
          }
        }));
    Invariants.requireEqual("units in a tree", leafTotals[0], getUnitCount(data, anchor));
    Invariants.requireEqual("bytes in a tree", leafTotals[1], getByteCount(data, anchor));
  }

  private void checkSubtree(long block, byte[] from, byte @Nullable [] to, LongConsumer visitor) {
    visitor.accept(block);
    int count = getCount(block);
    int level = getLevel(block);
    Invariants.requireTrue(count > 0, "an empty page", block);
    byte[] lower = from;
    for (int index = 0; index < count; index++) {
      byte[] key = level > 0 && index == 0 ? from : readKey(block, index);
      Invariants.requireTrue(
          UnitKeys.compare(lower, key) <= 0 && (to == null || UnitKeys.compare(key, to) < 0),
          "a key out of order",
          block);
      lower = UnitKeys.getSuccessor(key);
      if (level > 0) {
        long child = getChild(block, index);
        Invariants.requireTrue(getLevel(child) == level - 1, "a page of a wrong level", child);
        checkSubtree(child, key, index + 1 < count ? readKey(block, index + 1) : to, visitor);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Saves the collector's write barrier.
  private void selectTree(byte[] data, int anchor) {
    if (anchorData != data) {
      anchorData = data;
    }
    anchorOffset = anchor;
  }

  private void freeSubtree(long block) {
    for (int index = 0; getLevel(block) > 0 && index < getCount(block); index++) {
      freeSubtree(getChild(block, index));
    }
    heap.freeBlock(block);
  }

  private long findFirstLeaf(long subtree) {
    long block = subtree;
    for (int level = getLevel(block); level > 0; level--) {
      block = getChild(block, 0);
    }
    return block;
  }

  /** Records the path to the leaf of a key, and returns the depth of that leaf. */
  private int findPath(byte[] keyData, int keyOffset, int keyLength) {
    long block = loadBlock(Words.getLong(anchorData, anchorOffset));
    int leafDepth = getLevel(block);
    for (int depth = 0; depth < leafDepth; depth++) {
      pathBlocks[depth] = block;
      pathIndexes[depth] = findChildIndex(block, keyData, keyOffset, keyLength, false);
      block = loadChild(block, pathIndexes[depth]);
    }
    pathBlocks[leafDepth] = block;
    return leafDepth;
  }

  /** Returns the index of the child with a key, or with the keys just below it. */
  private int findChildIndex(
      long branch, byte[] keyData, int keyOffset, int keyLength, boolean isBelowKey) {
    int position =
        SlottedPage.findKey(
            heap.getArray(branch), getPage(branch), 1, keyData, keyOffset, keyLength);
    return position < 0 ? ~position - 1 : position - (isBelowKey ? 1 : 0);
  }

  /** Splits the leaf on the path, or else an ancestor. The path is invalid afterwards. */
  private void splitLeaf(int depth, int position, byte[] key) {
    long leaf = pathBlocks[depth];
    int count = getCount(leaf);
    // A single unit may be large, so it stays in its block and the new key gets an empty one.
    // So do the units before an appended one, since appends come in series.
    int index = count == 1 || ~position == count ? ~position : count / 2;
    byte[] lower = index == 0 ? key : readKey(leaf, index - 1);
    byte[] upper = index == count ? key : readKey(leaf, index);
    splitBlock(depth, index, Arrays.copyOf(upper, Arrays.mismatch(lower, upper) + 1));
  }

  private void splitBlock(int depth, int index, byte[] separator) {
    long block = pathBlocks[depth];
    if (depth == 0) {
      setBlock(0, createBlock(getContextHash(block), getLevel(block) + 1, 0));
      addChild(0, 0, UnitKeys.MIN, block);
      return;
    }
    long parent = pathBlocks[depth - 1];
    int childCount = getCount(parent);
    if (childCount >= MIN_SPLIT_CHILDREN
        && getContentBytes(parent) + SlottedPage.measureEntry(separator.length, Long.BYTES)
            > layout.branchBytes()) {
      splitBlock(depth - 1, childCount / 2, readKey(parent, childCount / 2));
      return;
    }
    long lower = extractEntries(block, 0, index);
    long upper = extractEntries(block, index, getCount(block));
    if (lower != block && upper != block) {
      heap.freeBlock(block);
    }
    setBlock(depth, lower);
    addChild(depth - 1, pathIndexes[depth - 1] + 1, separator, upper);
  }

  /** Returns a block with the entries in {@code [from, to)}, which is {@code block} for all. */
  private long extractEntries(long block, int from, int to) {
    if (to - from == getCount(block)) {
      return block;
    }
    byte[] data = heap.getArray(block);
    int contentBytes = SlottedPage.getContentBytes(data, getPage(block), from, to);
    long copy = createBlock(getContextHash(block), getLevel(block), contentBytes);
    SlottedPage.copyEntries(data, getPage(block), from, to, heap.getArray(copy), getPage(copy));
    return copy;
  }

  /** Frees the block on the path, and any ancestor that this leaves without a purpose. */
  private void removeBlock(int depth) {
    heap.freeBlock(pathBlocks[depth]);
    if (depth == 0) {
      setBlock(0, SlabHeap.NULL);
    } else if (getCount(pathBlocks[depth - 1]) == 1) {
      removeBlock(depth - 1);
    } else {
      removeChild(depth - 1);
      for (long root = pathBlocks[0];
          getLevel(root) > 0 && getCount(root) == 1;
          root = pathBlocks[0]) {
        setBlock(0, getChild(root, 0));
        heap.freeBlock(root);
      }
    }
  }

  private void addChild(int depth, int index, byte[] lowerBound, long child) {
    UnitView entry = UnitView.copyOf(lowerBound, new byte[Long.BYTES]);
    Words.setLong(entry.data, entry.valueOffset, child);
    putEntry(depth, ~index, entry, SlottedPage.measureGrowth(entry, UnitView.ABSENT));
  }

  /** Removes the entry that the path takes at {@code depth}. */
  private void removeChild(int depth) {
    long branch = pathBlocks[depth];
    int index = pathIndexes[depth];
    int entryBytes =
        SlottedPage.getContentBytes(heap.getArray(branch), getPage(branch), index, index + 1);
    putEntry(depth, index, REMOVAL, -entryBytes);
  }

  private void putEntry(int depth, int position, UnitView unit, int growth) {
    long block = pathBlocks[depth];
    // Appends and removals of the first key come in series, which would otherwise move a leaf
    // through every size class.
    boolean isInSeries =
        position < 0
            ? ~position > 0 && ~position == getCount(block)
            : position == 0 && unit.isAbsent();
    long updated =
        SlottedPage.putEntry(
            heap, block, PAGE_OFFSET, position, unit, growth, isInSeries ? layout.leafBytes() : 0);
    if (updated != block) {
      setBlock(depth, updated);
    }
  }

  /** Stores {@code block} in the path, and in its parent or the anchor. */
  private void setBlock(int depth, long block) {
    pathBlocks[depth] = block;
    if (depth == 0) {
      Words.setLong(anchorData, anchorOffset, block);
    } else {
      byte[] data = heap.getArray(pathBlocks[depth - 1]);
      int page = getPage(pathBlocks[depth - 1]);
      Words.setLong(data, SlottedPage.getValueOffset(data, page, pathIndexes[depth - 1]), block);
    }
  }

  private long createBlock(int contextHash, int level, int contentBytes) {
    long block = heap.allocateBlock(PAGE_OFFSET + SlottedPage.HEADER_BYTES + contentBytes);
    byte[] data = heap.getArray(block);
    Words.setInt(data, SlabHeap.getOffset(block), contextHash);
    data[SlabHeap.getOffset(block) + LEVEL_OFFSET] = (byte) level;
    SlottedPage.clearPage(data, getPage(block));
    return block;
  }

  private long loadChild(long branch, int index) {
    return loadBlock(getChild(branch, index));
  }

  private long loadBlock(long block) {
    heap.prefetchBlock(block);
    return block;
  }

  private long getChild(long branch, int index) {
    byte[] data = heap.getArray(branch);
    return Words.getLong(data, SlottedPage.getValueOffset(data, getPage(branch), index));
  }

  private int getLevel(long block) {
    return heap.getArray(block)[SlabHeap.getOffset(block) + LEVEL_OFFSET];
  }

  private int getCount(long block) {
    return SlottedPage.getCount(heap.getArray(block), getPage(block));
  }

  private int getContentBytes(long block) {
    return SlottedPage.getContentBytes(heap.getArray(block), getPage(block));
  }

  private byte[] readKey(long block, int index) {
    return SlottedPage.readKey(heap.getArray(block), getPage(block), index);
  }

  static int getPage(long block) {
    return SlabHeap.getOffset(block) + PAGE_OFFSET;
  }
}
