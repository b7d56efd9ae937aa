package dev.tenure.core.store;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.replication.Replica;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leader's handle for changing its shard, valid for one term.
 *
 * <p>A write is visible in the store at once, so a unit is free for the next event without waiting
 * for replication: that event follows in the same log. Nothing that depends on a write may leave
 * the node before {@link #runAfterCommit} or {@link #runAfterConfirmation} says so. The writes of
 * one loop iteration form one log entry, and the writes between two calls of those methods are
 * never split. If leadership ends, uncommitted writes are undone and their callbacks are dropped.
 */
public final class ShardLog {
  /** How long writes that nobody waits for may wait for an entry that is needed anyway. */
  private static final long LAZY_APPEND_DELAY_NS = 50_000_000;

  private static final long PROMPT_APPEND_DELAY_NS = 3_000_000;

  private static final int MAX_BATCH_BYTES = 256 << 10;

  private static final class Entry {
    final WriteBatch writes = new WriteBatch();
    final List<Write> undos = new ArrayList<>();
    final List<Runnable> callbacks = new ArrayList<>();
    Scheduler.@Nullable Cancellable appendTimer;
  }

  private final UnitStore store;
  private final Replica replica;
  private final Scheduler scheduler;
  private final ArrayDeque<Entry> uncommitted = new ArrayDeque<>();

  /**
   * A context stays in the store until its emptying commits, so that a snapshot still visits it.
   */
  private final Map<ContextKey, Entry> emptiedContexts = new HashMap<>();

  /** Built for a snapshot chunk and kept until the next commit, so other writes pay nothing. */
  private @Nullable UndoIndex undoIndex;

  private Entry openEntry = new Entry();
  private List<Runnable> confirmations = new ArrayList<>();
  private boolean isFlushScheduled;
  private boolean isLazyAppendScheduled;
  private boolean isClosed;
  private boolean isBackupOpen;

  ShardLog(UnitStore store, Replica replica, Scheduler scheduler) {
    this.store = store;
    this.replica = replica;
    this.scheduler = scheduler;
  }

  public UnitStore getStore() {
    return store;
  }

  /** Stores {@code value}, or removes the unit if it is null. */
  public void writeUnit(ContextKey context, byte[] key, byte @Nullable [] value) {
    if (isClosed) {
      throw new IllegalStateException("write to " + context + " after leadership ended");
    }
    Write undo = new Write(context, key, store.putValue(context, key, value));
    openEntry.undos.add(undo);
    if (undoIndex != null) {
      undoIndex.addUndo(undo);
    }
    openEntry.writes.addWrite(context, key, value);
    if (value == null && !context.isSystem() && store.getByteCount(context) == 0) {
      emptiedContexts.put(context, openEntry);
    }
    if (!isLazyAppendScheduled) {
      scheduleLazyAppend();
    }
  }

  /** Runs {@code callback} once every write so far is committed, which may be immediately. */
  public void runAfterCommit(Runnable callback) {
    scheduleFlush();
    runAfterLazyCommit(callback);
  }

  /** Like {@link #runAfterLazyCommit}, but the writes wait for a few milliseconds at most. */
  public void runAfterPromptCommit(Runnable callback) {
    if (openEntry.appendTimer == null && !openEntry.undos.isEmpty()) {
      openEntry.appendTimer = scheduler.schedule(PROMPT_APPEND_DELAY_NS, this::scheduleFlush);
    }
    runAfterLazyCommit(callback);
  }

  /**
   * Like {@link #runAfterCommit}, but lets the writes wait to share a disk sync with later ones.
   */
  public void runAfterLazyCommit(Runnable callback) {
    Entry last = openEntry.undos.isEmpty() ? uncommitted.peekLast() : openEntry;
    if (last == null) {
      callback.run();
      return;
    }
    last.callbacks.add(callback);
    if (openEntry.writes.getByteCount() > MAX_BATCH_BYTES) {
      appendOpenEntry();
    }
  }

  /**
   * Runs {@code callback} once every write so far is committed and a majority confirms this term.
   */
  public void runAfterConfirmation(Runnable callback) {
    confirmations.add(callback);
    scheduleFlush();
  }

  /** Returns whether a backup is copying this log, and may end it at any entry. */
  public boolean isBackupOpen() {
    return isBackupOpen;
  }

  public void setBackupOpen(boolean isOpen) {
    isBackupOpen = isOpen;
  }

  void onEntryCommitted() {
    Entry entry = uncommitted.removeFirst();
    undoIndex = null;
    if (!emptiedContexts.isEmpty()) {
      for (Write undo : entry.undos) {
        if (emptiedContexts.remove(undo.context(), entry)) {
          store.removeIfEmpty(undo.context());
        }
      }
    }
    runCallbacks(entry.callbacks);
  }

  /** Returns the committed values of the units that have uncommitted writes. */
  UndoIndex getUndoIndex() {
    if (undoIndex == null) {
      undoIndex = new UndoIndex();
      for (Entry entry : uncommitted) {
        entry.undos.forEach(undoIndex::addUndo);
      }
      openEntry.undos.forEach(undoIndex::addUndo);
    }
    return undoIndex;
  }

  /**
   * Passes the writes that restore the committed state to {@code visitor}, in the order to apply.
   */
  private void visitUndoWrites(WriteBatch.Visitor visitor) {
    visitUndoWrites(openEntry, visitor);
    uncommitted.descendingIterator().forEachRemaining(entry -> visitUndoWrites(entry, visitor));
  }

  private static void visitUndoWrites(Entry entry, WriteBatch.Visitor visitor) {
    for (Write undo : entry.undos.reversed()) {
      visitor.visitWrite(undo.context(), undo.key(), undo.value());
    }
  }

  void close() {
    isClosed = true;
    visitUndoWrites(store::putValue);
    visitUndoWrites((context, _, _) -> store.removeIfEmpty(context));
  }

  private void scheduleLazyAppend() {
    isLazyAppendScheduled = true;
    Entry entry = openEntry;
    scheduler.schedule(
        LAZY_APPEND_DELAY_NS,
        () -> {
          isLazyAppendScheduled = false;
          if (entry == openEntry) {
            scheduleFlush();
          } else if (!openEntry.undos.isEmpty()) {
            scheduleLazyAppend();
          }
        });
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      scheduler.runBeforeFlush(this::flush);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    if (isClosed) {
      return;
    }
    appendOpenEntry();
    if (!confirmations.isEmpty()) {
      List<Runnable> callbacks = confirmations;
      confirmations = new ArrayList<>();
      replica.confirmLeadership(() -> runCallbacks(callbacks));
    }
  }

  /** Appends the writes so far, without waiting for the end of the loop iteration. */
  public void appendOpenEntry() {
    if (!openEntry.undos.isEmpty()) {
      if (openEntry.appendTimer != null) {
        openEntry.appendTimer.cancel();
      }
      uncommitted.addLast(openEntry);
      replica.appendEntry(openEntry.writes.encode());
      openEntry = new Entry();
    }
  }

  private void runCallbacks(List<Runnable> callbacks) {
    for (int index = 0; index < callbacks.size() && !isClosed; index++) {
      callbacks.get(index).run();
    }
  }
}
