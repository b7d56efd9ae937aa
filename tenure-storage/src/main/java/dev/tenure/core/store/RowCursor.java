package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the current units of one context of a {@link UnitStore}.
 *
 * <p>{@link #findUnit}, {@link #seekUnit} and {@link #advance} select a unit and copy nothing: its
 * key and value are in {@link #getData} until the store's next write. They are for the event loop
 * only, and see no {@link ProtocolRecords}.
 */
public final class RowCursor extends TableCursor {
  private UnitStore store;

  RowCursor(UnitStore store, ContextKey context) {
    super(store.sharedTable, context);
    this.store = store;
  }

  /** Reuses this cursor for {@code nextContext} in {@code nextStore}. */
  @SuppressWarnings("ReferenceEquality")
  public RowCursor moveTo(UnitStore nextStore, ContextKey nextContext) {
    if (store != nextStore) {
      store = nextStore;
      table = nextStore.sharedTable;
      version = NO_VERSION;
    }
    moveToContext(nextContext);
    return this;
  }

  public byte @Nullable [] getValue(byte[] key) {
    return store.getValue(context, this, key);
  }

  /**
   * Selects the unit whose key is inside {@code keyData}, and returns whether it exists. Of an
   * outcome, it selects only the value.
   */
  public boolean findUnit(byte[] keyData, int offset, int length) {
    SessionUnits session = store.findSession(context, keyData, offset, length);
    if (session != null) {
      return session.findValue(keyData, offset, length, this);
    }
    RowTable rows = store.getTable();
    return rows.findUnit(findRow(rows), keyData, offset, length, this);
  }

  /** Like {@link #findUnit} for the header, which needs no search. */
  public boolean findHeader() {
    RowTable rows = store.getTable();
    return rows.findHeader(findRow(rows), this);
  }

  /**
   * Selects the first unit from the key inside {@code keyData} on. Returns whether there is one.
   */
  public boolean seekUnit(byte[] keyData, int offset, int length) {
    if (UnitStore.isOutcomes(context)) {
      store.evictSessions();
    }
    RowTable rows = store.getTable();
    return rows.findCeiling(findRow(rows), keyData, offset, length, false, this);
  }

  /** Selects the unit after the selected one, and returns whether there is one. */
  public boolean advance() {
    if (index + 1 == SlottedPage.getCount(data, page)) {
      return store.getTable().findCeiling(row, data, keyOffset, keyLength, true, this);
    }
    SlottedPage.viewEntry(data, page, index + 1, this);
    return true;
  }

  public byte[] getData() {
    return data;
  }

  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public int getValueOffset() {
    return valueOffset;
  }

  public int getValueLength() {
    return valueLength;
  }

  /** See {@link UnitStore#scanUnits}. */
  public List<Unit> scanUnits(byte[] from, byte[] to, boolean isDescending, int limit) {
    return scanUnits(from, to, isDescending, limit, Long.MAX_VALUE);
  }

  /** See {@link UnitStore#scanUnitsUpToBytes}. */
  public List<Unit> scanUnits(
      byte[] from, byte[] to, boolean isDescending, int limit, long maxBytes) {
    return store.scanUnits(context, this, from, to, isDescending, limit, maxBytes);
  }

  @Override
  long searchRow(RowTable rows) {
    return rows.findRow(context);
  }

  @Override
  int getEndKind(RowTable rows, long address) {
    return store.isInTable(context) ? RowTable.END_KIND : 0;
  }

  @Override
  boolean isKnown(RowTable rows, long address, byte[] key) {
    return true;
  }
}
