package dev.tenure.core.store;

import dev.tenure.core.replication.SnapshotCursor;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A fuzzy snapshot of a {@link UnitStore}. Each chunk has the values that are committed when it is
 * read, and log replay repairs whatever changes later. A chunk exceeds {@link #CHUNK_BYTES} by at
 * most one unit, so it fits in a message as that unit's log entry did.
 */
final class StoreCursor implements SnapshotCursor {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int MAX_SCAN_UNITS = 64;

  private final UnitStore store;
  private final Supplier<UndoIndex> undoSource;
  private final Iterator<ContextKey> contexts;
  private @Nullable ContextKey context;
  private byte[] nextKey = UnitKeys.MIN;

  /** A scan copies its values, so the limit falls to as many as the last full chunk took. */
  private int scanLimit = MAX_SCAN_UNITS;

  /** {@code undoSource} returns how far {@code store} is currently ahead of the commit index. */
  StoreCursor(UnitStore store, Supplier<UndoIndex> undoSource) {
    this.store = store;
    this.undoSource = undoSource;
    this.contexts = store.getContexts().iterator();
    this.context = findNextContext();
  }

  @Override
  public byte @Nullable [] readChunk() {
    if (context == null) {
      return null;
    }
    WriteBatch chunk = new WriteBatch();
    UndoIndex undoIndex = undoSource.get();
    while (context != null && chunk.getByteCount() < CHUNK_BYTES) {
      copyUnits(context, undoIndex, chunk);
    }
    return chunk.encode();
  }

  /** Merges one scan of {@code current} with the undos of its key range, in key order. */
  private void copyUnits(ContextKey current, UndoIndex undoIndex, WriteBatch chunk) {
    List<Unit> units = store.scanUnits(current, nextKey, UnitKeys.MAX, false, scanLimit);
    boolean isLastScan = units.size() < scanLimit;
    byte[] endKey = isLastScan ? UnitKeys.MAX : UnitKeys.getSuccessor(units.getLast().key());
    Iterator<Write> undos = undoIndex.findUndos(current, nextKey, endKey).iterator();
    Write undo = undos.hasNext() ? undos.next() : null;
    int index = 0;
    while (index < units.size() || undo != null) {
      Write next;
      if (undo != null
          && (index == units.size() || UnitKeys.compare(undo.key(), units.get(index).key()) <= 0)) {
        next = undo;
        undo = undos.hasNext() ? undos.next() : null;
      } else {
        next = new Write(current, units.get(index).key(), units.get(index).value());
      }
      if (chunk.getByteCount() >= CHUNK_BYTES) {
        nextKey = next.key();
        scanLimit = Math.max(1, index);
        return;
      }
      if (index < units.size() && Arrays.equals(units.get(index).key(), next.key())) {
        index++;
      }
      if (next.value() != null) {
        chunk.addWrite(current, next.key(), next.value());
      }
    }
    if (isLastScan) {
      context = findNextContext();
      nextKey = UnitKeys.MIN;
    } else {
      nextKey = endKey;
      scanLimit = Math.min(2 * scanLimit, MAX_SCAN_UNITS);
    }
  }

  private @Nullable ContextKey findNextContext() {
    return contexts.hasNext() ? contexts.next() : null;
  }
}
