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
    final List<Runnable> callbacks = new ArrayList<>();
    List<ContextKey> emptiedContexts = List.of();
    int writeCount;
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

  /** Built for a snapshot chunk and kept until the next change, so other writes pay nothing. */
  private @Nullable UndoIndex undoIndex;

  private final WriteBatch openWrites = new WriteBatch();
  private final WriteReader lastWrite = new WriteReader();
  private final UndoLog undoLog = new UndoLog();
  private Entry openEntry = new Entry();
  private List<Runnable> confirmations = new ArrayList<>();
  private boolean isFlushScheduled;
  private boolean isLazyAppendScheduled;
  private boolean isClosed;
  private boolean isBackupOpen;
  private long writeCount;
  private long contextWriteCount;

  ShardLog(UnitStore store, Replica replica, Scheduler scheduler) {
    this.store = store;
    this.replica = replica;
    this.scheduler = scheduler;
  }

  public UnitStore getStore() {
    return store;
  }

  /** Returns how many units have been written in this term. */
  public long getWriteCount() {
    return writeCount;
  }

  /** Returns how many units of application contexts have been written in this term. */
  public long getContextWriteCount() {
    return contextWriteCount;
  }

  /** Stores {@code value}, or removes the unit if it is null. */
  public void writeUnit(ContextKey context, byte[] key, byte @Nullable [] value) {
    writeUnit(context, key, 0, key.length, value, 0, value == null ? 0 : value.length);
  }

  /** Stores a unit whose key and value are inside arrays. A null {@code valueData} removes it. */
  public void writeUnit(
      ContextKey context,
      byte[] keyData,
      int keyOffset,
      int keyLength,
      byte @Nullable [] valueData,
      int valueOffset,
      int valueLength) {
    beginWrite(context, keyData, keyOffset, keyLength);
    openWrites.finishWrite(valueData, valueOffset, valueLength, lastWrite);
    applyLastWrite(context);
  }

  /**
   * Adds {@code delta}, which must not overflow, to the counter whose key is inside {@code
   * keyData}.
   */
  public void addToCounter(
      ContextKey context, byte[] keyData, int keyOffset, int keyLength, long delta) {
    beginWrite(context, keyData, keyOffset, keyLength);
    openWrites.finishWrite(Math.addExact(store.readCounter(lastWrite), delta), lastWrite);
    applyLastWrite(context);
  }

  /** Runs {@code callback} once every write so far is committed, which may be immediately. */
  public void runAfterCommit(Runnable callback) {
    scheduleFlush();
    runAfterLazyCommit(callback);
  }

  /** Like {@link #runAfterLazyCommit}, but the writes wait for a few milliseconds at most. */
  public void runAfterPromptCommit(Runnable callback) {
    if (openEntry.appendTimer == null && !openWrites.isEmpty()) {
      openEntry.appendTimer = scheduler.schedule(PROMPT_APPEND_DELAY_NS, this::scheduleFlush);
    }
    runAfterLazyCommit(callback);
  }

  /**
   * Like {@link #runAfterCommit}, but lets the writes wait to share a disk sync with later ones.
   */
  public void runAfterLazyCommit(Runnable callback) {
    Entry last = openWrites.isEmpty() ? uncommitted.peekLast() : openEntry;
    if (last == null) {
      callback.run();
      return;
    }
    last.callbacks.add(callback);
    endAtomicWrites();
  }

  /** Allows the log entry to end after the writes so far, as every {@code runAfter} method does. */
  public void endAtomicWrites() {
    if (openWrites.getByteCount() > MAX_BATCH_BYTES) {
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
    undoLog.discardUndos(entry.writeCount);
    for (int index = 0; index < entry.emptiedContexts.size(); index++) {
      ContextKey context = entry.emptiedContexts.get(index);
      if (emptiedContexts.remove(context, entry)) {
        store.removeIfEmpty(context);
      }
    }
    runCallbacks(entry.callbacks);
  }

  /** Returns the committed values of the units that have uncommitted writes. */
  UndoIndex getUndoIndex() {
    if (undoIndex == null) {
      undoIndex = new UndoIndex(undoLog);
    }
    return undoIndex;
  }

  void close() {
    isClosed = true;
    long[] hashesAndLocations = undoLog.listUndos(0, /* hashMask= */ 0);
    for (int index = hashesAndLocations.length - 1; index >= 0; index--) {
      WriteReader undo = undoLog.readUndo((int) hashesAndLocations[index]);
      store.applyWrite(undo, null);
      if (store.isEmptied(undo)) {
        store.removeIfEmpty(undo.decodeContext());
      }
    }
  }

  private void beginWrite(ContextKey context, byte[] keyData, int keyOffset, int keyLength) {
    if (isClosed) {
      throw new IllegalStateException("write to " + context + " after leadership ended");
    }
    openWrites.beginWrite(context, keyData, keyOffset, keyLength, lastWrite);
  }

  private void applyLastWrite(ContextKey context) {
    undoIndex = null;
    undoLog.applyWrite(lastWrite, store);
    writeCount++;
    openEntry.writeCount++;
    if (!context.isSystem()) {
      contextWriteCount++;
      if (store.isEmptied(lastWrite)) {
        addEmptiedContext(context);
      }
    }
    if (!isLazyAppendScheduled) {
      scheduleLazyAppend();
    }
  }

  private void addEmptiedContext(ContextKey context) {
    if (openEntry.emptiedContexts.isEmpty()) {
      openEntry.emptiedContexts = new ArrayList<>();
    }
    openEntry.emptiedContexts.add(context);
    emptiedContexts.put(context, openEntry);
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
          } else if (!openWrites.isEmpty()) {
            scheduleLazyAppend();
          }
        });
  }

  /** Appends the writes so far at the end of this loop iteration. */
  public void scheduleFlush() {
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
    if (!openWrites.isEmpty()) {
      if (openEntry.appendTimer != null) {
        openEntry.appendTimer.cancel();
      }
      uncommitted.addLast(openEntry);
      lastWrite.close();
      openWrites.appendTo(replica);
      openEntry = new Entry();
    }
  }

  private void runCallbacks(List<Runnable> callbacks) {
    for (int index = 0; index < callbacks.size() && !isClosed; index++) {
      callbacks.get(index).run();
    }
  }
}
