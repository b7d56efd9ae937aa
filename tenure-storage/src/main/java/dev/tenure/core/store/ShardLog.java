package dev.tenure.core.store;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.replication.Replica;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's handle for changing its shard, valid for one term.
 *
 * <p>A write is visible in the store at once, so a unit is free for the next event without waiting
 * for replication: that event follows in the same log. Nothing that depends on a write may leave
 * the node before {@link #runAfterCommit} or {@link #runAfterConfirmation} says so. The writes of
 * one loop iteration form one log entry, and the writes between two calls of those methods are
 * never split. If leadership ends, uncommitted writes are undone and their callbacks are dropped.
 *
 * <p>A large entry is completed over several tasks, by a {@link DeferredWriter}. Later entries and
 * confirmations wait for it.
 */
public final class ShardLog {
  /** How long writes that nobody waits for may wait for an entry that is needed anyway. */
  private static final long LAZY_APPEND_DELAY_NS = 50_000_000;

  private static final long PROMPT_APPEND_DELAY_NS = 3_000_000;

  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int CONTEXT_HASH_BITS = 12;

  /**
   * Completes an entry. Nothing else may write its units until it has finished, and it writes no
   * {@link ProtocolRecords}.
   */
  public interface DeferredWriter {
    /** Writes a bounded number of units, and returns whether it has finished. */
    boolean writeSlice();
  }

  /** Consecutive entries reuse these, unless one has to wait for its append. */
  private static final class Buffers {
    final WriteBatch writes = new WriteBatch();
    final WriteReader lastWrite = new WriteReader();
    final UndoLog undoLog = new UndoLog();
  }

  private static final class Entry {
    final Buffers buffers;
    final List<Runnable> callbacks = new ArrayList<>();
    List<ContextKey> emptiedContexts = List.of();
    int writeCount;
    int undoCount;

    /** The last sequence number of the {@link ProtocolRecords} when the entry was closed. */
    long recordSequence;

    Scheduler.@Nullable Cancellable appendTimer;
    @Nullable DeferredWriter deferredWriter;

    /** The confirmations that wait for this entry's append. */
    List<Runnable> confirmations = List.of();

    Entry(Buffers buffers) {
      this.buffers = buffers;
    }

    boolean isEmpty() {
      return writeCount == 0 && deferredWriter == null;
    }
  }

  private final UnitStore store;
  private final Replica replica;
  private final Scheduler scheduler;
  private final ReadSnapshots snapshots;
  private final ArrayDeque<Entry> uncommitted = new ArrayDeque<>();

  /**
   * A context stays in the store until its emptying commits, so that a snapshot still visits it.
   */
  private final Map<ContextKey, Entry> emptiedContexts = new HashMap<>();

  /** Built for a snapshot chunk and kept until the next change, so other writes pay nothing. */
  private @Nullable UndoIndex undoIndex;

  /** The suffix of {@link #uncommitted} that starts at the first incomplete entry. */
  private final ArrayDeque<Entry> unappended = new ArrayDeque<>();

  /** Receives the writes. During a slice, it is the entry of the deferred writer. */
  private Entry openEntry = new Entry(new Buffers());

  private List<Runnable> confirmations = new ArrayList<>();
  private boolean isFlushScheduled;
  private boolean isLazyAppendScheduled;
  private boolean isSliceScheduled;
  private boolean isClosed;
  private boolean isCutPending;
  private @Nullable Consumer<ContextKey> writeListener;
  private long writeCount;

  /** By a hash of its context, the {@link #writeCount} that the last write has left. */
  private final long[] writeCountsByHash = new long[1 << CONTEXT_HASH_BITS];

  private long contextWriteCount;

  ShardLog(UnitStore store, Replica replica, Scheduler scheduler) {
    this.store = store;
    this.replica = replica;
    this.scheduler = scheduler;
    this.snapshots = new ReadSnapshots(store);
  }

  public ReadSnapshots getSnapshots() {
    return snapshots;
  }

  public UnitStore getStore() {
    return store;
  }

  /** Returns how many units have been written in this term. */
  public long getWriteCount() {
    return writeCount;
  }

  /**
   * Returns false only if {@code context} has not been written since {@link #getWriteCount} was
   * {@code earlierCount}.
   */
  public boolean mayHaveWrittenSince(ContextKey context, long earlierCount) {
    return writeCountsByHash[computeHashIndex(context)] > earlierCount;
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
    assert valueData == null
            || context.equals(SystemContexts.DISPLACEMENTS)
            // A restore copies this table of format 2, which the next leader erases.
            || context.equals(SystemContexts.DELETIONS)
            || UnitKeys.compare(keyData, keyOffset, keyLength, UnitKeys.MAX) < 0
        : "a key of " + context + " is not below UnitKeys.MAX";
    WriteReader lastWrite = beginWrite(context, keyData, keyOffset, keyLength);
    openEntry.buffers.writes.finishWrite(valueData, valueOffset, valueLength, lastWrite);
    applyLastWrite(context);
  }

  /**
   * Adds {@code delta}, which must not overflow, to the counter whose key is inside {@code
   * keyData}.
   */
  public void addToCounter(
      ContextKey context, byte[] keyData, int keyOffset, int keyLength, long delta) {
    WriteReader lastWrite = beginWrite(context, keyData, keyOffset, keyLength);
    openEntry.buffers.writes.finishWrite(
        Math.addExact(store.readCounter(lastWrite), delta), lastWrite);
    applyLastWrite(context);
  }

  /**
   * Adds the writes of {@code writer}, in later tasks, to the current atomic writes. They count as
   * preceding every later write and callback.
   */
  public void deferWrites(DeferredWriter writer) {
    if (openEntry.deferredWriter != null) {
      throw new IllegalStateException("the open entry already has a deferred writer");
    }
    openEntry.deferredWriter = writer;
    scheduleFlush();
  }

  /** Returns whether the store lacks writes that were deferred in an earlier task. */
  public boolean hasDeferredWrites() {
    return !unappended.isEmpty();
  }

  /** Performs the deferred writes at once, for a caller that uses units without taking access. */
  public void finishDeferredWrites() {
    while (hasDeferredWrites()) {
      writeSlice();
    }
  }

  /** Runs {@code callback} once every write so far is committed, which may be immediately. */
  public void runAfterCommit(Runnable callback) {
    scheduleFlush();
    runAfterLazyCommit(callback);
  }

  /** Like {@link #runAfterLazyCommit}, but the writes wait for a few milliseconds at most. */
  public void runAfterPromptCommit(Runnable callback) {
    if (openEntry.appendTimer == null && !openEntry.isEmpty()) {
      openEntry.appendTimer = scheduler.schedule(PROMPT_APPEND_DELAY_NS, this::scheduleFlush);
    }
    runAfterLazyCommit(callback);
  }

  /**
   * Like {@link #runAfterCommit}, but lets the writes wait to share a disk sync with later ones.
   */
  public void runAfterLazyCommit(Runnable callback) {
    Entry last = openEntry.isEmpty() ? uncommitted.peekLast() : openEntry;
    if (last == null) {
      callback.run();
      return;
    }
    last.callbacks.add(callback);
    endAtomicWrites();
  }

  /** Allows the log entry to end after the writes so far, as every {@code runAfter} method does. */
  public void endAtomicWrites() {
    if (openEntry.deferredWriter != null
        || openEntry.buffers.writes.getByteCount() > MAX_BATCH_BYTES) {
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

  /** Returns whether a backup is about to fix its cut, which may be at any entry. */
  public boolean isCutPending() {
    return isCutPending;
  }

  public void setCutPending(boolean isPending) {
    isCutPending = isPending;
  }

  /** Sets the listener that gets the context of each write. It must not write. */
  public void setWriteListener(@Nullable Consumer<ContextKey> listener) {
    writeListener = listener;
  }

  void onEntryCommitted() {
    Entry entry = uncommitted.removeFirst();
    undoIndex = null;
    entry.buffers.undoLog.discardUndos(entry.undoCount);
    store.commitRecords(entry.recordSequence);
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
      undoIndex = new UndoIndex(listUndoLogs());
    }
    return undoIndex;
  }

  /** Ends the term, and returns the unfinished rollback of its uncommitted writes. */
  Rollback close() {
    isClosed = true;
    snapshots.closeAll();
    unappended.clear();
    store.discardUncommittedRecords();
    return new Rollback(store, listUndoLogs());
  }

  /** Returns the undo logs of the uncommitted writes, in log order. */
  private List<UndoLog> listUndoLogs() {
    return Stream.concat(uncommitted.stream(), Stream.of(openEntry))
        .map(entry -> entry.buffers.undoLog)
        .distinct()
        .toList();
  }

  private WriteReader beginWrite(ContextKey context, byte[] keyData, int keyOffset, int keyLength) {
    if (isClosed) {
      throw new IllegalStateException("write to " + context + " after leadership ended");
    }
    snapshots.saveImage(context, keyData, keyOffset, keyLength);
    Buffers buffers = openEntry.buffers;
    buffers.writes.beginWrite(context, keyData, keyOffset, keyLength, buffers.lastWrite);
    return buffers.lastWrite;
  }

  private static int computeHashIndex(ContextKey context) {
    return (context.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - CONTEXT_HASH_BITS);
  }

  private void applyLastWrite(ContextKey context) {
    undoIndex = null;
    WriteReader lastWrite = openEntry.buffers.lastWrite;
    if (!store.tryAppendRecord(lastWrite)) {
      openEntry.buffers.undoLog.applyWrite(lastWrite, store);
      openEntry.undoCount++;
    } else if (openEntry == unappended.peekFirst()) {
      throw new IllegalStateException("a deferred writer wrote the protocol records " + context);
    }
    writeCountsByHash[computeHashIndex(context)] = ++writeCount;
    openEntry.writeCount++;
    if (writeListener != null) {
      writeListener.accept(context);
    }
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
          } else if (!openEntry.isEmpty()) {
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
    if (openEntry.deferredWriter != null || !hasDeferredWrites()) {
      appendOpenEntry();
    }
    if (!hasDeferredWrites() && !confirmations.isEmpty()) {
      requestConfirmation(takeConfirmations());
    }
  }

  /**
   * Appends the writes so far, without waiting for the end of the loop iteration. They still wait
   * for any deferred writes.
   */
  public void appendOpenEntry() {
    Entry entry = openEntry;
    if (entry.isEmpty()) {
      return;
    }
    if (entry.appendTimer != null) {
      entry.appendTimer.cancel();
    }
    entry.recordSequence = store.getRecords().getLastSequence();
    uncommitted.addLast(entry);
    if (entry.deferredWriter == null && !hasDeferredWrites()) {
      appendEntry(entry);
      openEntry = new Entry(entry.buffers);
    } else {
      entry.confirmations = takeConfirmations();
      unappended.addLast(entry);
      openEntry = new Entry(new Buffers());
      scheduleSlice();
    }
  }

  /** Returns whether new writes must be refused until this node has compacted its log. */
  public boolean isFull() {
    return replica.isLogFull();
  }

  private void appendEntry(Entry entry) {
    entry.buffers.lastWrite.close();
    entry.buffers.writes.appendTo(replica);
    if (!entry.confirmations.isEmpty()) {
      requestConfirmation(entry.confirmations);
    }
  }

  private List<Runnable> takeConfirmations() {
    List<Runnable> callbacks = confirmations;
    confirmations = new ArrayList<>();
    return callbacks;
  }

  private void requestConfirmation(List<Runnable> callbacks) {
    replica.confirmLeadership(() -> runCallbacks(callbacks));
  }

  private void scheduleSlice() {
    if (!isSliceScheduled) {
      isSliceScheduled = true;
      scheduler.schedule(
          0,
          () -> {
            isSliceScheduled = false;
            if (hasDeferredWrites()) {
              writeSlice();
            }
          });
    }
  }

  private void writeSlice() {
    Entry nextEntry = openEntry;
    openEntry = unappended.getFirst();
    if (Objects.requireNonNull(openEntry.deferredWriter).writeSlice()) {
      openEntry.deferredWriter = null;
    }
    openEntry = nextEntry;
    while (hasDeferredWrites() && unappended.getFirst().deferredWriter == null) {
      appendEntry(unappended.removeFirst());
    }
    if (hasDeferredWrites()) {
      scheduleSlice();
    } else {
      scheduleFlush();
    }
  }

  private void runCallbacks(List<Runnable> callbacks) {
    CacheLines.prefetchObjects(callbacks);
    for (int index = 0; index < callbacks.size() && !isClosed; index++) {
      callbacks.get(index).run();
    }
  }
}
