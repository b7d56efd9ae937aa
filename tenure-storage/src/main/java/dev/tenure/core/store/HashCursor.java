package dev.tenure.core.store;

import java.util.Arrays;

/**
 * Returns the distinct hashes of a table's rows in ascending order. It holds no address, so it
 * returns the hash of each row that is present from its start to its end, and some of others.
 */
final class HashCursor {
  private static final int PREFETCHED_ROWS = 8;

  /** The hashes of a range that ends at {@link #rangeEnd}, as unsigned numbers. */
  private long[] hashes = new long[16];

  private int hashCount;
  private int index;
  private long rangeEnd;

  boolean hasNextHash(RowTable rows) {
    while (index == hashCount && rangeEnd < RowIndex.HASH_END) {
      hashCount = 0;
      index = 0;
      rangeEnd = rows.visitSlots(rangeEnd, this::addSlot);
      Arrays.sort(hashes, 0, hashCount);
    }
    return index < hashCount;
  }

  /** Returns the next hash, which must exist, and starts to load the next few rows. */
  int takeHash(RowTable rows) {
    if (index % PREFETCHED_ROWS == 0) {
      for (int next = index; next < Math.min(hashCount, index + PREFETCHED_ROWS); next++) {
        rows.prefetchRow(rows.findRowByHash((int) hashes[next], 0));
      }
    }
    long hash = hashes[index];
    while (index < hashCount && hashes[index] == hash) {
      index++;
    }
    return (int) hash;
  }

  private void addSlot(long slot) {
    if (hashCount == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * hashCount);
    }
    hashes[hashCount++] = Integer.toUnsignedLong(RowIndex.getHash(slot));
  }
}
