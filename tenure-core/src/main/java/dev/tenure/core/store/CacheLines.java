package dev.tenure.core.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Loads the start of an array into the processor's cache. A search misses one line after another,
 * whereas these loads are independent and miss together. They are opaque so that the compiler keeps
 * them.
 */
final class CacheLines {
  private static final int LINE_BYTES = 64;
  private static final int MAX_BYTES = 1024;
  private static final VarHandle BYTES = MethodHandles.arrayElementVarHandle(byte[].class);
  private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);

  private CacheLines() {}

  static void prefetchBytes(byte[] array, int length) {
    for (int index = Math.min(length, MAX_BYTES) - 1; index > 0; index -= LINE_BYTES) {
      var _ = (byte) BYTES.getOpaque(array, index);
    }
  }

  static void prefetchLongs(long[] array, int length) {
    for (int index = length - 1; index > 0; index -= LINE_BYTES / Long.BYTES) {
      var _ = (long) LONGS.getOpaque(array, index);
    }
  }
}
