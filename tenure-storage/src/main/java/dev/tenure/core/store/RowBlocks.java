package dev.tenure.core.store;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;

/**
 * The layout of a <em>row</em>, which is one context in one block. As the superclass of {@link
 * RowTable}, it costs a look-up no further object.
 *
 * <pre>
 * row: spilled kind (1 byte), offset of the page (2), attributes, context key, tree anchor if spilled, {@link SlottedPage}
 * attributes, if the table has them: the row's hash (4), and a number for the table's user (4)
 * </pre>
 */
abstract sealed class RowBlocks permits RowTable {
  /** Exceeds the kind of every key. */
  static final int END_KIND = 0xFF;

  /** The spilled kind of a row without a tree. */
  static final int NOT_SPILLED = END_KIND;

  static final int PREFIX_BYTES_OFFSET = 1;
  private static final int HASH_OFFSET = 3;
  private static final int ATTRIBUTES_OFFSET = 7;

  /** The size of what precedes the context key. */
  final int headerBytes;

  final SlabHeap heap;

  RowBlocks(StoreLayout layout, boolean hasAttributes) {
    this.headerBytes = hasAttributes ? ATTRIBUTES_OFFSET + Integer.BYTES : HASH_OFFSET;
    this.heap = new SlabHeap(layout.minSlabBytes(), this::relocateRow);
  }

  /** See {@link SlabHeap.Relocator}. */
  abstract void relocateRow(long oldRow, long newRow);

  final long createRow(
      byte[] contextData, int contextOffset, int contextLength, int spilledKind, int contentBytes) {
    int anchorBytes = spilledKind == NOT_SPILLED ? 0 : PageTrees.ANCHOR_BYTES;
    int prefixBytes = headerBytes + contextLength + anchorBytes;
    long row = heap.allocateBlock(prefixBytes + SlottedPage.HEADER_BYTES + contentBytes);
    byte[] data = heap.getArray(row);
    int offset = SlabHeap.getOffset(row);
    int page = offset + prefixBytes;
    data[offset] = (byte) spilledKind;
    Words.setUnsignedShort(data, offset + PREFIX_BYTES_OFFSET, prefixBytes);
    System.arraycopy(contextData, contextOffset, data, offset + headerBytes, contextLength);
    Arrays.fill(data, page - anchorBytes, page, (byte) 0);
    SlottedPage.clearPage(data, page);
    return row;
  }

  /** Returns an empty row with the context and the attributes of {@code row}. */
  final long copyPrefix(long row, int spilledKind, int contentBytes) {
    byte[] data = heap.getArray(row);
    int offset = SlabHeap.getOffset(row);
    long copy =
        createRow(data, offset + headerBytes, getContextLength(row), spilledKind, contentBytes);
    System.arraycopy(
        data,
        offset + HASH_OFFSET,
        heap.getArray(copy),
        SlabHeap.getOffset(copy) + HASH_OFFSET,
        headerBytes - HASH_OFFSET);
    return copy;
  }

  final ContextKey readContext(long row) {
    return ContextKey.readFrom(
        new ByteReader(
            heap.getArray(row),
            SlabHeap.getOffset(row) + headerBytes,
            getPrefixBytes(row) - headerBytes));
  }

  final int readHash(long row) {
    return hasAttributes()
        ? Words.getInt(heap.getArray(row), SlabHeap.getOffset(row) + HASH_OFFSET)
        : RowTable.computeHash(readContext(row));
  }

  final void storeHash(long row, int hash) {
    if (hasAttributes()) {
      Words.setInt(heap.getArray(row), SlabHeap.getOffset(row) + HASH_OFFSET, hash);
    }
  }

  final boolean hasContext(long row, WriteReader write) {
    return UnitKeys.compare(
            heap.getArray(row),
            SlabHeap.getOffset(row) + headerBytes,
            getContextLength(row),
            write.data,
            write.contextOffset,
            write.contextLength)
        == 0;
  }

  final int getAttributes(long row) {
    return Words.getInt(heap.getArray(row), SlabHeap.getOffset(row) + ATTRIBUTES_OFFSET);
  }

  final void setAttributes(long row, int attributes) {
    Words.setInt(heap.getArray(row), SlabHeap.getOffset(row) + ATTRIBUTES_OFFSET, attributes);
  }

  final byte[] getArray(long row) {
    return heap.getArray(row);
  }

  final int getSpilledKind(long row) {
    return heap.getArray(row)[SlabHeap.getOffset(row)] & 0xFF;
  }

  final boolean isSpilled(long row) {
    return getSpilledKind(row) != NOT_SPILLED;
  }

  final int getPrefixBytes(long row) {
    return Words.getUnsignedShort(
        heap.getArray(row), SlabHeap.getOffset(row) + PREFIX_BYTES_OFFSET);
  }

  final int getPage(long row) {
    return SlabHeap.getOffset(row) + getPrefixBytes(row);
  }

  final int getAnchor(long row) {
    return getPage(row) - PageTrees.ANCHOR_BYTES;
  }

  private boolean hasAttributes() {
    return headerBytes > HASH_OFFSET;
  }

  private int getContextLength(long row) {
    return getPrefixBytes(row) - headerBytes - (isSpilled(row) ? PageTrees.ANCHOR_BYTES : 0);
  }
}
