package dev.tenure.core.store;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The contexts of a {@link UnitStore} or a {@link CopyStore}, each as one of the {@link RowBlocks}.
 *
 * <p>A key's <em>kind</em> is its first byte. When a row outgrows {@link StoreLayout#rowBytes}, the
 * units of its last kinds spill into one of the {@link PageTrees}: first the entries of
 * collections, and the summary only if that is large itself. Only the index refers to a row, and
 * only a row to its tree, so any block can move.
 *
 * <p>A row is identified by its context and its hash, which only a table with attributes may
 * choose. A row's address is valid while {@link #getVersion} is unchanged, and reads as an empty
 * row if it is {@link SlabHeap#NULL}. One thread writes. For a concurrent reader every method
 * terminates, but may return anything or throw.
 */
final class RowTable extends RowBlocks {
  /** The least key of each kind. */
  private static final byte[][] FIRST_KEYS = new byte[NOT_SPILLED][];

  static {
    Arrays.setAll(FIRST_KEYS, kind -> kind == 0 ? UnitKeys.MIN : new byte[] {(byte) kind});
  }

  private final StoreLayout layout;
  private final RowIndex index;
  private final PageTrees trees;
  private long version;

  /** {@code version} must exceed every version of the table that this one replaces. */
  RowTable(StoreLayout layout, long version, boolean hasAttributes) {
    super(layout, hasAttributes);
    this.layout = layout;
    this.version = version;
    this.index = new RowIndex(layout);
    this.trees = new PageTrees(layout, this::relocatePage);
  }

  /** Returns a number that increases whenever a row is added, moved or removed. */
  long getVersion() {
    return version;
  }

  int getRowCount() {
    return index.getRowCount();
  }

  /** Returns the size of the blocks of the rows, the trees and the index. */
  long getAllocatedBytes() {
    return heap.getAllocatedBytes()
        + trees.heap.getAllocatedBytes()
        + index.heap.getAllocatedBytes()
        + index.getDirectoryBytes();
  }

  /** Returns {@link #getAllocatedBytes} with the unallocated parts of the slabs. */
  long getReservedBytes() {
    return heap.getReservedBytes()
        + trees.heap.getReservedBytes()
        + index.heap.getReservedBytes()
        + index.getDirectoryBytes();
  }

  /** Returns the address of the row of {@code context}, or {@link SlabHeap#NULL}. */
  long findRow(ContextKey context) {
    return findRow(context, computeHash(context));
  }

  long findRow(ContextKey context, int hash) {
    for (int skipCount = 0; ; skipCount++) {
      long row = index.findRow(hash, skipCount);
      if (row == SlabHeap.NULL) {
        return row;
      }
      heap.prefetchBlock(row);
      if (context.isEncodedAt(heap.getArray(row), SlabHeap.getOffset(row) + headerBytes)) {
        return row;
      }
    }
  }

  /**
   * Like {@link #findRow(ContextKey)}, for the context of {@code write}, which caches the result.
   */
  long findRow(WriteReader write) {
    if (write.rowVersion == version) {
      return write.row;
    } else if (write.rowVersion == WriteReader.NO_HASH) {
      write.rowHash = mixHash(write.computeContextHash());
    }
    write.rowVersion = version;
    for (int skipCount = 0; ; skipCount++) {
      long row = index.findRow(write.rowHash, skipCount);
      if (row == SlabHeap.NULL || hasContext(row, write)) {
        write.row = row;
        return row;
      }
    }
  }

  /** Like {@link #findRow(WriteReader)}, but adds an empty row if there is none. */
  long findOrAddRow(WriteReader write) {
    long row = findRow(write);
    return row != SlabHeap.NULL
        ? row
        : addRow(write.rowHash, write.data, write.contextOffset, write.contextLength);
  }

  /** See {@link RowIndex#findRow}. */
  long findRowByHash(int hash, int skipCount) {
    return index.findRow(hash, skipCount);
  }

  /** Starts to load {@code row}, and waits for none of its bytes. */
  void prefetchRow(long row) {
    if (row != SlabHeap.NULL) {
      heap.prefetchBlock(row);
    }
  }

  byte @Nullable [] getValue(long row, byte[] key) {
    if (row == SlabHeap.NULL) {
      return null;
    }
    byte[] data = heap.getArray(row);
    int offset = SlabHeap.getOffset(row);
    int page = offset + Words.getUnsignedShort(data, offset + PREFIX_BYTES_OFFSET);
    if (getKind(key, 0, key.length) < (data[offset] & 0xFF)) {
      return SlottedPage.findValue(data, page, key);
    }
    long leaf = trees.findLeaf(data, page - PageTrees.ANCHOR_BYTES, key, 0, key.length);
    return SlottedPage.findValue(trees.heap.getArray(leaf), PageTrees.getPage(leaf), key);
  }

  /**
   * Returns whether the key inside {@code keyData} exists, and makes {@code unit} view it if so.
   */
  boolean findUnit(long row, byte[] keyData, int keyOffset, int keyLength, EntryView unit) {
    if (row == SlabHeap.NULL) {
      return false;
    }
    byte[] data = heap.getArray(row);
    int offset = SlabHeap.getOffset(row);
    int page = offset + Words.getUnsignedShort(data, offset + PREFIX_BYTES_OFFSET);
    if (getKind(keyData, keyOffset, keyLength) >= (data[offset] & 0xFF)) {
      long leaf =
          trees.findLeaf(data, page - PageTrees.ANCHOR_BYTES, keyData, keyOffset, keyLength);
      data = trees.heap.getArray(leaf);
      page = PageTrees.getPage(leaf);
    }
    int position = SlottedPage.findKey(data, page, 0, keyData, keyOffset, keyLength);
    if (position >= 0) {
      SlottedPage.viewEntry(data, page, position, unit);
    }
    return position >= 0;
  }

  /**
   * Returns the counter at the key of {@code unit}. The next write must be of {@code unit} to this
   * row, and needs no search.
   */
  long readCounter(long row, UnitView unit) {
    if (row == SlabHeap.NULL) {
      return 0;
    } else if (getKind(unit.data, unit.keyOffset, unit.keyLength) >= getSpilledKind(row)) {
      return CounterCodec.decode(getValue(row, unit.copyKey()));
    }
    byte[] data = heap.getArray(row);
    int page = getPage(row);
    int position = SlottedPage.findKey(data, page, 0, unit.data, unit.keyOffset, unit.keyLength);
    unit.knownPosition = position;
    return position < 0
        ? 0
        : CounterCodec.decode(data, SlottedPage.getValueOffset(data, page, position));
  }

  /** Like {@link #findUnit} for the header, which needs no search if it is the row's first unit. */
  boolean findHeader(long row, EntryView unit) {
    if (row == SlabHeap.NULL) {
      return false;
    }
    byte[] data = heap.getArray(row);
    int page = getPage(row);
    if (SlottedPage.getCount(data, page) > 0) {
      SlottedPage.viewEntry(data, page, 0, unit);
      if (unit.keyLength == UnitKeys.HEADER.length && data[unit.keyOffset] == UnitKeys.HEADER[0]) {
        return true;
      }
    }
    return findUnit(row, UnitKeys.HEADER, 0, UnitKeys.HEADER.length, unit);
  }

  /**
   * Makes {@code unit} view the first unit from the key inside {@code keyData} on, or after that
   * key if {@code isExclusive}. Returns whether there is one.
   */
  boolean findCeiling(
      long row, byte[] keyData, int keyOffset, int keyLength, boolean isExclusive, EntryView unit) {
    if (row == SlabHeap.NULL) {
      return false;
    }
    byte[] data = heap.getArray(row);
    int page = getPage(row);
    if (getKind(keyData, keyOffset, keyLength) < getSpilledKind(row)) {
      int index = SlottedPage.findCeiling(data, page, keyData, keyOffset, keyLength, isExclusive);
      if (index < SlottedPage.getCount(data, page)) {
        SlottedPage.viewEntry(data, page, index, unit);
        return true;
      }
    }
    return isSpilled(row)
        && trees.findCeiling(
            Words.getLong(data, getAnchor(row)), keyData, keyOffset, keyLength, isExclusive, unit);
  }

  /** Takes a step of {@code scan}, and returns the bound for {@link PageScan#finishStep}. */
  byte @Nullable [] scanPage(long row, PageScan scan) {
    scan.beginStep();
    if (row == SlabHeap.NULL) {
      return null;
    }
    byte[] data = heap.getArray(row);
    int spilledKind = getSpilledKind(row);
    byte[] treeStart = spilledKind == NOT_SPILLED ? null : FIRST_KEYS[spilledKind];
    if (treeStart != null
        && (scan.isDescending
            ? UnitKeys.compare(scan.to, treeStart) > 0
            : getKind(scan.from, 0, scan.from.length) >= spilledKind)) {
      return trees.scanLeaf(data, getAnchor(row), scan, treeStart);
    }
    return scan.collectUnits(data, getPage(row)) && !scan.isDescending ? treeStart : null;
  }

  /** Adds the units of {@code row} to {@code batch}, if it has some and no tree. */
  boolean tryCopyRow(long row, WriteBatch batch) {
    byte[] data = heap.getArray(row);
    int page = getPage(row);
    int count = SlottedPage.getCount(data, page);
    if (isSpilled(row) || count == 0) {
      return false;
    }
    int offset = SlabHeap.getOffset(row) + headerBytes;
    batch.addEntries(data, offset, page - offset, data, page, 0, count);
    return true;
  }

  int getUnitCount(long row) {
    if (row == SlabHeap.NULL) {
      return 0;
    }
    byte[] data = heap.getArray(row);
    return SlottedPage.getCount(data, getPage(row))
        + (isSpilled(row) ? PageTrees.getUnitCount(data, getAnchor(row)) : 0);
  }

  /** Returns the sum of {@link SlottedPage#measureEntry} over the row's units. */
  long getByteCount(long row) {
    if (row == SlabHeap.NULL) {
      return 0;
    }
    byte[] data = heap.getArray(row);
    return SlottedPage.getContentBytes(data, getPage(row))
        + (isSpilled(row) ? PageTrees.getByteCount(data, getAnchor(row)) : 0);
  }

  /** Adds an empty row for the context inside {@code data}, which has none. Returns its address. */
  long addRow(int hash, byte[] data, int contextOffset, int contextLength) {
    long row = createRow(data, contextOffset, contextLength, NOT_SPILLED, 0);
    storeHash(row, hash);
    index.addRow(hash, row);
    version++;
    index.heap.evacuateSlabs();
    return row;
  }

  /** Removes {@code row} with its units. */
  void removeRow(long row, int hash) {
    if (isSpilled(row)) {
      trees.freeTree(heap.getArray(row), getAnchor(row));
    }
    index.removeRow(hash, row);
    heap.freeBlock(row);
    version++;
    index.heap.evacuateSlabs();
    trees.heap.evacuateSlabs();
    heap.evacuateSlabs();
  }

  /**
   * Stores {@code unit}, or removes it if it is absent. Returns the length of the previous value,
   * and writes that value to {@code undo} as in a {@link WriteBatch}.
   */
  int putUnit(long row, int hash, UnitView unit, @Nullable ByteWriter undo) {
    int previousLength =
        getKind(unit.data, unit.keyOffset, unit.keyLength) < getSpilledKind(row)
            ? putInlineUnit(hash, row, unit, undo)
            : putSpilledUnit(hash, row, unit, undo);
    trees.heap.evacuateSlabs();
    heap.evacuateSlabs();
    return previousLength;
  }

  /**
   * Replaces the units in {@code [from, to)} with {@code units} in one step, if the row needs no
   * tree before or after that. Returns whether it has.
   */
  boolean tryReplaceUnits(long row, int hash, byte[] from, byte[] to, List<Unit> units) {
    if (isSpilled(row)) {
      return false;
    }
    byte[] data = heap.getArray(row);
    int page = getPage(row);
    int start = SlottedPage.findCeiling(data, page, from);
    int end = SlottedPage.findCeiling(data, page, to);
    long contentBytes =
        (long) SlottedPage.getContentBytes(data, page)
            - SlottedPage.getContentBytes(data, page, start, end);
    for (Unit unit : units) {
      contentBytes += SlottedPage.measureEntry(unit.key().length, unit.value().length);
    }
    if (contentBytes > layout.rowBytes()) {
      return false;
    }
    long replacement = copyPrefix(row, NOT_SPILLED, (int) contentBytes);
    SlottedPage.replaceEntries(
        data,
        page,
        start,
        end,
        units,
        (int) contentBytes,
        heap.getArray(replacement),
        getPage(replacement));
    replaceRow(hash, row, replacement);
    heap.freeBlock(row);
    heap.evacuateSlabs();
    return true;
  }

  /** See {@link RowIndex#visitSlots}. */
  long visitSlots(long fromHash, LongConsumer visitor) {
    return index.visitSlots(fromHash, visitor);
  }

  /** Throws unless every allocated block has one reference. Returns the bytes of all units. */
  long checkInvariants() {
    LongStream.Builder visitedRows = LongStream.builder();
    for (long hash = 0; hash < RowIndex.HASH_END; ) {
      hash = index.visitSlots(hash, slot -> visitedRows.add(RowIndex.getRow(slot)));
    }
    long[] rows = visitedRows.build().toArray();
    index.checkInvariants();
    heap.checkInvariants(rows);
    Invariants.requireEqual("rows", rows.length, index.getRowCount());
    LongStream.Builder pages = LongStream.builder();
    for (long row : rows) {
      Invariants.requireTrue(
          findRow(readContext(row), readHash(row)) == row, "an unreachable row", row);
      if (isSpilled(row)) {
        trees.checkInvariants(
            heap.getArray(row), getAnchor(row), FIRST_KEYS[getSpilledKind(row)], pages);
      }
    }
    trees.heap.checkInvariants(pages.build().toArray());
    return Arrays.stream(rows).map(this::getByteCount).sum();
  }

  private int putInlineUnit(int hash, long row, UnitView unit, @Nullable ByteWriter undo) {
    byte[] data = heap.getArray(row);
    int offset = SlabHeap.getOffset(row);
    int prefixBytes = Words.getUnsignedShort(data, offset + PREFIX_BYTES_OFFSET);
    int page = offset + prefixBytes;
    int position =
        unit.knownPosition != UnitView.UNKNOWN_POSITION
            ? unit.knownPosition
            : SlottedPage.findKey(data, page, 0, unit.data, unit.keyOffset, unit.keyLength);
    unit.knownPosition = UnitView.UNKNOWN_POSITION;
    if (position >= 0 && SlottedPage.tryOverwriteValue(data, page, position, unit, undo)) {
      return unit.valueLength;
    }
    int previousLength = SlottedPage.getValueLength(data, page, position);
    int growth = SlottedPage.measureGrowth(unit, previousLength);
    if (growth > 0 && SlottedPage.getContentBytes(data, page) + growth > layout.rowBytes()) {
      return spillAndPutUnit(hash, row, unit, undo);
    }
    if (undo != null) {
      SlottedPage.encodeValue(data, page, position, previousLength, undo);
    }
    if (growth != 0) {
      long updated = SlottedPage.putEntry(heap, row, prefixBytes, position, unit, growth, 0);
      if (updated != row) {
        replaceRow(hash, row, updated);
      }
    }
    return previousLength;
  }

  private int spillAndPutUnit(int hash, long row, UnitView unit, @Nullable ByteWriter undo) {
    byte[] data = heap.getArray(row);
    int count = SlottedPage.getCount(data, getPage(row));
    byte[] lastKey = count == 0 ? UnitKeys.MIN : SlottedPage.readKey(data, getPage(row), count - 1);
    int unitKind = getKind(unit.data, unit.keyOffset, unit.keyLength);
    int kind =
        Math.min(Math.max(getKind(lastKey, 0, lastKey.length), unitKind), UnitKeys.ENTRIES[0]);
    long spilled = rewriteRow(hash, row, kind);
    return unitKind < kind
        ? putInlineUnit(hash, spilled, unit, undo)
        : putSpilledUnit(hash, spilled, unit, undo);
  }

  private int putSpilledUnit(int hash, long row, UnitView unit, @Nullable ByteWriter undo) {
    byte[] data = heap.getArray(row);
    int anchor = getAnchor(row);
    int previousLength = trees.putUnit(data, anchor, hash, unit, undo);
    if (PageTrees.getUnitCount(data, anchor) == 0) {
      rewriteRow(hash, row, NOT_SPILLED);
    }
    return previousLength;
  }

  /** Replaces {@code row} with one whose units from {@code spilledKind} on are in its tree. */
  private long rewriteRow(int hash, long row, int spilledKind) {
    byte[] data = heap.getArray(row);
    int page = getPage(row);
    int count = SlottedPage.getCount(data, page);
    int inlineCount =
        spilledKind == NOT_SPILLED
            ? count
            : SlottedPage.findCeiling(data, page, FIRST_KEYS[spilledKind]);
    long rewritten =
        copyPrefix(row, spilledKind, SlottedPage.getContentBytes(data, page, 0, inlineCount));
    byte[] target = heap.getArray(rewritten);
    SlottedPage.copyEntries(data, page, 0, inlineCount, target, getPage(rewritten));
    if (isSpilled(row) && isSpilled(rewritten)) {
      System.arraycopy(data, getAnchor(row), target, getAnchor(rewritten), PageTrees.ANCHOR_BYTES);
    }
    EntryView unit = new EntryView();
    for (int entry = inlineCount; entry < count; entry++) {
      SlottedPage.viewEntry(data, page, entry, unit);
      trees.putUnit(target, getAnchor(rewritten), hash, unit, null);
    }
    replaceRow(hash, row, rewritten);
    heap.freeBlock(row);
    return rewritten;
  }

  private void replaceRow(int hash, long oldRow, long newRow) {
    index.replaceRow(hash, oldRow, newRow);
    version++;
  }

  @Override
  void relocateRow(long oldRow, long newRow) {
    replaceRow(readHash(newRow), oldRow, newRow);
  }

  private void relocatePage(long oldBlock, long newBlock) {
    for (int skipCount = 0; ; skipCount++) {
      long row = index.findRow(trees.getContextHash(newBlock), skipCount);
      Invariants.requireTrue(row != SlabHeap.NULL, "a page of no row", oldBlock);
      if (isSpilled(row)
          && trees.replaceBlock(heap.getArray(row), getAnchor(row), oldBlock, newBlock)) {
        return;
      }
    }
  }

  static int getKind(byte[] keyData, int keyOffset, int keyLength) {
    return keyLength == 0 ? 0 : Math.min(keyData[keyOffset] & 0xFF, NOT_SPILLED - 1);
  }

  static int computeHash(ContextKey context) {
    return mixHash(context.hashCode());
  }

  /**
   * Returns the hash of a row. It differs from its context's, whose first bits select the shard.
   */
  static int mixHash(int contextHash) {
    return (contextHash * 0x9E3779B9) & RowIndex.HASH_MASK;
  }
}
