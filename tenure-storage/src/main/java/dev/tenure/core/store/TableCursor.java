package dev.tenure.core.store;

import dev.tenure.core.run.PageSink;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.Objects;

/**
 * Reads one row of a {@link SharedTable}, and searches the index again only after a row has moved.
 * It stays valid through every write, and needs no closing. Any one thread may use it.
 */
public abstract class TableCursor extends EntryView {
  /** The result of {@link #readHomeShard} for a header that is absent. */
  public static final int NO_HEADER = -1;

  /** The result of {@link #readHomeShard} for a resident header. */
  public static final int RESIDENT = -2;

  /** The result of {@link #readHomeShard} for a header that a cache does not know. */
  public static final int UNKNOWN_HEADER = -3;

  static final long NO_VERSION = -1;

  private static final byte[] EMPTY_PAGE = new byte[SlottedPage.HEADER_BYTES + Long.BYTES];

  SharedTable table;
  ContextKey context;

  /** That of {@link #context}, which has usually left the processor's cache by the next move. */
  private int contextHash;

  /** The row's address when the table had {@link #version}. */
  long row;

  long version = NO_VERSION;

  /** What a read passes to its caller without boxing. */
  int result;

  TableCursor(SharedTable table, ContextKey context) {
    this.table = table;
    this.context = context;
    this.contextHash = context.hashCode();
  }

  /** Returns the shard to which the context's header forwards, or one of the negative constants. */
  public final int readHomeShard() {
    table.read(context, this, (rows, address, cursor) -> cursor.decodeHeader(rows, address), this);
    return result;
  }

  /**
   * Passes the page of the row to {@code sink}, unless it says nothing about the context. Only the
   * event loop may omit {@code isCopied}, and then the page is valid until the next write.
   */
  public final void openPage(boolean isCopied, PageSink sink) {
    if (isCopied) {
      table.read(context, this, (rows, address, cursor) -> cursor.copyPage(rows, address), this);
    } else {
      RowTable rows = table.getRows();
      selectPage(rows, findRow(rows));
    }
    if (result > 0) {
      sink.setPage(data, page, result);
    }
  }

  /** Returns the address of the row, by a search of the index. */
  abstract long searchRow(RowTable rows);

  /** Returns the kind below which {@code address} has all of the context's units. */
  abstract int getEndKind(RowTable rows, long address);

  /** Returns whether the absence of {@code key} from the row shows that the context lacks it. */
  abstract boolean isKnown(RowTable rows, long address, byte[] key);

  @SuppressWarnings("ReferenceEquality")
  final void moveToContext(ContextKey next) {
    if (context != next && (contextHash != next.hashCode() || !context.equals(next))) {
      context = next;
      contextHash = next.hashCode();
      version = NO_VERSION;
    }
  }

  final long findRow(RowTable rows) {
    if (version != rows.getVersion()) {
      version = rows.getVersion();
      row = searchRow(rows);
    }
    return row;
  }

  private TableCursor decodeHeader(RowTable rows, long address) {
    if (rows.findHeader(address, this)) {
      result =
          Header.isResident(data, valueOffset)
              ? RESIDENT
              : Header.readForward(data, valueOffset, valueLength);
    } else {
      result = isKnown(rows, address, UnitKeys.HEADER) ? NO_HEADER : UNKNOWN_HEADER;
    }
    return this;
  }

  private void selectPage(RowTable rows, long address) {
    result = getEndKind(rows, address);
    if (address == SlabHeap.NULL) {
      data = EMPTY_PAGE;
      page = 0;
    } else {
      data = rows.getArray(address);
      page = rows.getPage(address);
      result = Math.min(result, rows.getSpilledKind(address));
    }
  }

  private TableCursor copyPage(RowTable rows, long address) {
    selectPage(rows, address);
    int byteCount = SlottedPage.HEADER_BYTES + SlottedPage.getContentBytes(data, page) + Long.BYTES;
    // A concurrent write may have made the size arbitrary.
    Objects.checkFromIndexSize(page, byteCount, data.length);
    data = Arrays.copyOfRange(data, page, page + byteCount);
    page = 0;
    return this;
  }
}
