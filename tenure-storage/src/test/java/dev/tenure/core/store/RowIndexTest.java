package dev.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class RowIndexTest {
  /** A rehash of the whole index would reserve as much again as the index has. */
  @Test
  void insertionReservesAtMostOneSlabAtMillionsOfRows() {
    RowIndex index = new RowIndex(StoreLayout.DEFAULT);
    Random random = new Random(1);
    long reservedBytes = 0;
    long maxStepBytes = 0;
    for (long row = 1; row <= 2_000_000; row++) {
      index.addRow(random.nextInt() & RowIndex.HASH_MASK, row);
      long newReservedBytes = index.heap.getReservedBytes() + index.getDirectoryBytes();
      maxStepBytes = Math.max(maxStepBytes, newReservedBytes - reservedBytes);
      reservedBytes = newReservedBytes;
    }

    assertThat(reservedBytes).isGreaterThan(16 << 20);
    assertThat(maxStepBytes).isLessThanOrEqualTo(4 << 20);
  }
}
