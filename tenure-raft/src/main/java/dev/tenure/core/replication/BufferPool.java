package dev.tenure.core.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Recycles the arrays of a loop's cached entries, which live for a few milliseconds each. There are
 * four capacities for each power of two, so an array exceeds the requested length by a quarter at
 * most.
 */
final class BufferPool {
  private static final int MIN_CAPACITY = 64;
  private static final int MAX_POOLED_CAPACITY = 256 << 10;
  private static final int MAX_FREE_BYTES = 2 << 20;
  private static final int MANTISSA_BITS = 2;

  private final List<ArrayDeque<byte[]>> freeBuffersBySizeClass = new ArrayList<>();
  private int freeBytes;

  BufferPool() {
    while (freeBuffersBySizeClass.size() <= getSizeClass(MAX_POOLED_CAPACITY)) {
      freeBuffersBySizeClass.add(new ArrayDeque<>(0));
    }
  }

  /** Returns an array of at least {@code length} bytes, with arbitrary contents. */
  byte[] acquireBuffer(int length) {
    if (length > MAX_POOLED_CAPACITY) {
      return new byte[length];
    }
    int capacity = roundUpCapacity(Math.max(length, MIN_CAPACITY));
    byte[] buffer = freeBuffersBySizeClass.get(getSizeClass(capacity)).pollLast();
    if (buffer == null) {
      return new byte[capacity];
    }
    freeBytes -= capacity;
    return buffer;
  }

  /** Takes back a result of {@link #acquireBuffer}, which the caller must not use afterwards. */
  void releaseBuffer(byte[] buffer) {
    if (buffer.length > MAX_POOLED_CAPACITY) {
      return;
    }
    if (freeBytes + buffer.length > MAX_FREE_BYTES) {
      // The free arrays may have capacities that the load has stopped using.
      freeBuffersBySizeClass.forEach(ArrayDeque::clear);
      freeBytes = 0;
    }
    freeBuffersBySizeClass.get(getSizeClass(buffer.length)).addLast(buffer);
    freeBytes += buffer.length;
  }

  private static int roundUpCapacity(int length) {
    int step = Integer.highestOneBit(length) >> MANTISSA_BITS;
    return (length + step - 1) & -step;
  }

  private static int getSizeClass(int capacity) {
    int shift = Integer.numberOfTrailingZeros(Integer.highestOneBit(capacity)) - MANTISSA_BITS;
    return (shift << MANTISSA_BITS) + (capacity >> shift);
  }
}
