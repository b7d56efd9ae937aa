package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Undoes the uncommitted writes of a term that has ended, the latest first. Only a leader reads the
 * application's contexts and the outbox, so their writes are undone in slices.
 */
final class Rollback {
  private static final int SLICE_WRITES = 8192;

  private final UnitStore store;
  private final List<UndoLog> undoLogs;
  private @Nullable UndoIndex undoIndex;

  /** They stay in the store for snapshots to visit, since a later slice may restore their units. */
  private final List<ContextKey> emptiedContexts = new ArrayList<>();

  // The slices have reached this undo log, of whose undos the first remainingCount remain.
  private int logIndex;
  private long[] undos = {};
  private int remainingCount;

  /** Starts to undo {@code undoLogs}, which are in log order, with all that cannot be deferred. */
  Rollback(UnitStore store, List<UndoLog> undoLogs) {
    this.store = store;
    this.undoLogs = undoLogs;
    this.logIndex = undoLogs.size();
    for (UndoLog undoLog : undoLogs.reversed()) {
      long[] allUndos = undoLog.listUndos(0, /* hashMask= */ 0);
      for (int index = allUndos.length - 1; index >= 0; index--) {
        WriteReader undo = undoLog.readUndo((int) allUndos[index]);
        if (!canDefer(undo)) {
          applyUndo(undo);
        }
      }
    }
  }

  /** Undoes at most {@link #SLICE_WRITES} writes, and returns whether the rollback has ended. */
  boolean undoSlice() {
    for (int count = 0; count < SLICE_WRITES; count++) {
      while (remainingCount == 0) {
        if (logIndex == 0) {
          return removeEmptiedContexts();
        }
        undos = undoLogs.get(--logIndex).listUndos(0, /* hashMask= */ 0);
        remainingCount = undos.length;
      }
      WriteReader undo = undoLogs.get(logIndex).readUndo((int) undos[--remainingCount]);
      if (canDefer(undo)) {
        applyUndo(undo);
      }
    }
    return false;
  }

  /** Returns the committed values of the written units, whether or not they are undone yet. */
  UndoIndex getUndoIndex() {
    if (undoIndex == null) {
      undoIndex = new UndoIndex(undoLogs);
    }
    return undoIndex;
  }

  private static boolean canDefer(WriteReader undo) {
    return !undo.isSystemContext() || undo.classId == SystemContexts.OUTBOX.getClassId();
  }

  private void applyUndo(WriteReader undo) {
    store.applyWrite(undo, null);
    if (store.isEmptied(undo)) {
      emptiedContexts.add(undo.decodeContext());
    }
  }

  private boolean removeEmptiedContexts() {
    for (int count = 0; count < SLICE_WRITES && !emptiedContexts.isEmpty(); count++) {
      store.removeIfEmpty(emptiedContexts.removeLast());
    }
    return emptiedContexts.isEmpty();
  }
}
