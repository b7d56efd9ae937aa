package dev.tenure.core.store;

/**
 * Loads a batch of rows into the processor's cache. Finding a row misses in the index and then in
 * the row, so each of the two is a short loop of its own, in which the misses overlap.
 */
final class RowPrefetcher {
  static final int MAX_ROW_COUNT = 64;

  /** Hashes, and then the addresses of their rows. */
  private final long[] rows = new long[MAX_ROW_COUNT];

  private int rowCount;

  /** Adds the row with {@code hash} to the batch, unless that is full. */
  void addRow(int hash) {
    if (rowCount < MAX_ROW_COUNT) {
      rows[rowCount++] = hash;
    }
  }

  /** Starts to load the batch, and empties it. */
  void prefetchRows(RowTable table) {
    for (int index = 0; index < rowCount; index++) {
      rows[index] = table.findRowByHash((int) rows[index], 0);
    }
    for (int index = 0; index < rowCount; index++) {
      table.prefetchRow(rows[index]);
    }
    rowCount = 0;
  }
}
