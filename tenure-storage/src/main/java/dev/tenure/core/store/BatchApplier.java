package dev.tenure.core.store;

import dev.tenure.core.codec.ByteReader;

/**
 * Applies committed {@link WriteBatch}es to a store. It first loads the rows of the next writes in
 * short loops, in which their cache misses overlap.
 */
final class BatchApplier {
  /** Also bounds how long a worker waits for the store's lock. */
  private static final int MAX_PREFETCHED_WRITES = RowPrefetcher.MAX_ROW_COUNT;

  private static final int SLICE_WRITES = 8192;

  private final UnitStore store;
  private final WriteReader prefetchedWrites = new WriteReader();
  private final WriteReader writes = new WriteReader();
  private boolean isBatchOpen;

  BatchApplier(UnitStore store) {
    this.store = store;
  }

  /** Applies {@code batch}, or the remainder of it after {@link #applySlice}. */
  void applyBatch(ByteReader batch) {
    applyWrites(batch, Integer.MAX_VALUE);
  }

  /** Applies the next writes of {@code batch}, and returns whether they were its last. */
  boolean applySlice(ByteReader batch) {
    return applyWrites(batch, SLICE_WRITES);
  }

  private boolean applyWrites(ByteReader batch, int maxCount) {
    if (!isBatchOpen) {
      prefetchedWrites.openBatch(batch);
      writes.openBatch(batch);
    }
    isBatchOpen = false; // A malformed batch is not continued.
    for (int count = 0; writes.hasNextWrite(); count += MAX_PREFETCHED_WRITES) {
      if (count >= maxCount) {
        isBatchOpen = true;
        return false;
      }
      store.applyCommittedWrites(writes, prefetchRows());
    }
    closeBatch();
    return true;
  }

  /** Discards the remainder of a partly applied batch, if there is one. */
  void closeBatch() {
    isBatchOpen = false;
    prefetchedWrites.close();
    writes.close();
  }

  /** Returns the number of writes whose rows it has started to load. */
  private int prefetchRows() {
    WriteReader write = prefetchedWrites;
    int writeCount = 0;
    for (; writeCount < MAX_PREFETCHED_WRITES && write.hasNextWrite(); writeCount++) {
      write.readWrite();
      if (write.isNewContext && !write.isSystemContext()) {
        store.prefetcher.addRow(RowTable.mixHash(write.computeContextHash()));
      }
    }
    store.prefetcher.prefetchRows(store.getTable());
    return writeCount;
  }
}
