package dev.tenure.core.store;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.replication.SnapshotCursor;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A fuzzy snapshot of a {@link UnitStore}, in the order of the rows' hashes. Each chunk has the
 * values that are committed when it is read, and log replay repairs whatever changes later. A chunk
 * exceeds its target size by at most one unit or one page, so it fits in a message as that unit's
 * log entry did.
 */
final class StoreCursor implements SnapshotCursor {
  /** The search for {@link KeyGaps} is repeated after this many chunks of one context. */
  private static final int GAP_SEARCH_INTERVAL_CHUNKS = 16;

  private final UnitStore store;
  private final Supplier<UndoIndex> undoSource;
  private final WriteBatch chunk = new WriteBatch();
  private final HashCursor hashes = new HashCursor();

  /** The contexts that take several steps, and the least key of the first that is not copied. */
  private final ArrayDeque<ContextKey> pagedContexts = new ArrayDeque<>();

  private byte[] nextKey = UnitKeys.MIN;
  private final KeyGaps gaps;

  /** The number of chunks that have ended inside the first of {@link #pagedContexts}. */
  private int contextChunkCount;

  // If that context has a record log: the sequence numbers of the first record that is not copied,
  // or 0, and of the last that preceded the copy. The replicated log has the later ones.
  private long nextSequence;
  private long lastSequence;

  /** Adds the units of one page to the chunk. */
  private final class PageCopy extends PageScan {
    private final byte[] encodedContext;

    PageCopy(ContextKey context, byte[] endKey) {
      super(nextKey, endKey, false);
      this.encodedContext = context.encode();
    }

    @Override
    boolean collectUnits(byte[] data, int page) {
      int start = SlottedPage.findCeiling(data, page, from);
      int end = SlottedPage.findCeiling(data, page, to);
      chunk.addEntries(encodedContext, 0, encodedContext.length, data, page, start, end);
      return end == SlottedPage.getCount(data, page);
    }
  }

  /** {@code undoSource} returns how far {@code store} is currently ahead of the commit index. */
  StoreCursor(UnitStore store, Supplier<UndoIndex> undoSource) {
    this.store = store;
    this.undoSource = undoSource;
    gaps = new KeyGaps(store);
  }

  @Override
  public byte @Nullable [] readChunk(int targetBytes) {
    ByteReader view = viewChunk(targetBytes);
    return view == null ? null : view.readRaw(view.getRemaining());
  }

  @Override
  public @Nullable ByteReader viewChunk(int targetBytes) {
    if (!hasNextStep()) {
      return null;
    }
    UndoIndex undoIndex = undoSource.get();
    while (chunk.getByteCount() < targetBytes && hasNextStep()) {
      if (pagedContexts.isEmpty()) {
        copyRows(undoIndex);
      } else if (!copyContext(pagedContexts.getFirst(), undoIndex, targetBytes)) {
        pagedContexts.removeFirst();
        nextKey = UnitKeys.MIN;
        nextSequence = 0;
        gaps.clearGaps();
        contextChunkCount = 0;
      }
    }
    if (nextKey.length > 0 && ++contextChunkCount % GAP_SEARCH_INTERVAL_CHUNKS == 0) {
      gaps.addGapsAfter(pagedContexts.getFirst(), nextKey, undoIndex);
    }
    return chunk.takeView();
  }

  private boolean hasNextStep() {
    return !pagedContexts.isEmpty() || hashes.hasNextHash(store.getTable());
  }

  /** Copies the row with the next hash. Queues it if it takes several steps, and any others too. */
  private void copyRows(UndoIndex undoIndex) {
    RowTable table = store.getTable();
    int hash = hashes.takeHash(table);
    if (hash == OutcomeUnits.ROW_HASH) {
      store.evictSessions();
    }
    for (int skipCount = 0; ; skipCount++) {
      long row = table.findRowByHash(hash, skipCount);
      if (row == SlabHeap.NULL) {
        return;
      } else if (skipCount > 0 || undoIndex.hasUndos(hash) || !table.tryCopyRow(row, chunk)) {
        pagedContexts.addLast(table.readContext(row));
      }
    }
  }

  /** Copies units of {@code context} from {@link #nextKey} on, and returns whether more remain. */
  private boolean copyContext(ContextKey context, UndoIndex undoIndex, int targetBytes) {
    RecordLog log = store.getRecords().findLog(context);
    if (log != null) {
      return copyRecords(log, targetBytes);
    } else if (UnitStore.isOutcomes(context)) {
      store.evictSessions();
    }
    nextKey = gaps.skipGaps(nextKey);
    if (Arrays.equals(nextKey, UnitKeys.STORE_END)) {
      return false;
    }
    byte[] changedKey = undoIndex.findChangedKey(context, nextKey);
    if (changedKey != null && UnitKeys.compare(changedKey, gaps.getNextStart()) >= 0) {
      changedKey = null;
    }
    byte[] endKey = changedKey == null ? gaps.getNextStart() : changedKey;
    if (copyPages(context, endKey, targetBytes)) {
      return true;
    }
    nextKey = endKey;
    if (changedKey == null) {
      return !Arrays.equals(endKey, UnitKeys.STORE_END);
    } else if (chunk.getByteCount() < targetBytes) {
      byte[] value = undoIndex.readCommittedValue(context, changedKey);
      if (value != null) {
        chunk.addWrite(context, changedKey, value);
      }
      nextKey = UnitKeys.getSuccessor(changedKey);
    }
    return true;
  }

  /** Copies units below {@code endKey} until the chunk is full, and returns whether more remain. */
  private boolean copyPages(ContextKey context, byte[] endKey, int targetBytes) {
    RowTable table = store.getTable();
    long row = table.findRow(context);
    PageCopy copy = new PageCopy(context, endKey);
    boolean hasNextPage = true;
    while (hasNextPage && chunk.getByteCount() < targetBytes) {
      hasNextPage = copy.finishStep(table.scanPage(row, copy));
    }
    nextKey = copy.from;
    return hasNextPage;
  }

  /** Copies units of {@code log} until the chunk is full, and returns whether more remain. */
  private boolean copyRecords(RecordLog log, int targetBytes) {
    if (nextSequence == 0) {
      lastSequence = store.getRecords().getLastSequence();
    }
    nextSequence = log.copyUnits(nextSequence, lastSequence, chunk, targetBytes);
    return nextSequence != RecordLog.END_SEQUENCE;
  }
}
