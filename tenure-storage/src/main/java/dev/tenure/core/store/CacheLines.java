package dev.tenure.core.store;

import java.util.List;

/**
 * Loads part of an array into the processor's cache. A search misses one line after another,
 * whereas these loads are independent and miss together. The compiler removes a load whose result
 * is unused, even an opaque one, so their sum decides on a store that never happens.
 */
final class CacheLines {
  private static final int LINE_BYTES = 64;
  private static final int MAX_BYTES = 1024;

  @SuppressWarnings("UnusedVariable")
  private static int unusedSum;

  private CacheLines() {}

  static void prefetchBytes(byte[] array, int offset, int length) {
    int sum = array[offset];
    for (int index = Math.min(length, MAX_BYTES) - 1; index > 0; index -= LINE_BYTES) {
      sum += array[offset + index];
    }
    consumeSum(sum);
  }

  /** Loads the header of each of the {@code objects}. */
  static void prefetchObjects(List<?> objects) {
    int sum = 0;
    for (int index = 0; index < objects.size(); index++) {
      sum += objects.get(index) instanceof byte[] ? 1 : 0;
    }
    consumeSum(sum);
  }

  private static void consumeSum(int sum) {
    if (sum == Short.MAX_VALUE) {
      unusedSum = sum;
    }
  }
}
