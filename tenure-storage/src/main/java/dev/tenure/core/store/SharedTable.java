package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import java.lang.invoke.ConstantBootstraps;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowTable} that the event loop writes and any thread reads.
 *
 * <p>A write may free the block that a worker is reading. So a reader copies from one page, and
 * discards the copy if the sequence number shows that a write overlapped it. A scan is atomic for
 * each page, not as a whole.
 *
 * <p>The lock only keeps a reader from starving, and can delay the event loop. The writer takes it
 * just while a reader has failed many times, because an atomic instruction waits for the cache
 * misses of all earlier stores.
 */
final class SharedTable {
  private static final int OPTIMISTIC_READ_ATTEMPTS = 64;
  private static final VarHandle SEQUENCE = findField("sequence", long.class);
  private static final VarHandle STARVING_READER_COUNT =
      findField("starvingReaderCount", int.class);

  /**
   * Reads from a row, which may be absent. It may run while the table changes, and may be repeated.
   */
  @FunctionalInterface
  interface RowReader<A, R> {
    @Nullable R readRow(RowTable rows, long row, A argument);
  }

  private final StampedLock lock = new StampedLock();
  private volatile int starvingReaderCount;

  /** Odd during a write. */
  private long sequence;

  private RowTable rows;

  SharedTable(RowTable rows) {
    this.rows = rows;
  }

  /** Event loop only. A change must be between {@link #beginWrite} and {@link #endWrite}. */
  RowTable getRows() {
    return rows;
  }

  /** Event loop only. */
  long getSequence() {
    return sequence;
  }

  long beginWrite() {
    long stamp = starvingReaderCount == 0 ? 0 : lock.writeLock();
    SEQUENCE.setOpaque(this, sequence + 1);
    VarHandle.storeStoreFence();
    return stamp;
  }

  void endWrite(long stamp) {
    SEQUENCE.setRelease(this, sequence + 1);
    if (stamp != 0) {
      lock.unlockWrite(stamp);
    }
  }

  void replaceRows(RowTable replacement) {
    long stamp = beginWrite();
    rows = replacement;
    endWrite(stamp);
  }

  /**
   * Returns what {@code reader} returns when no write overlaps it. The row is that of {@code
   * cursor}, or else of {@code context}.
   */
  <A, R> @Nullable R read(
      ContextKey context, @Nullable TableCursor cursor, RowReader<A, R> reader, A argument) {
    long stamp = 0;
    try {
      for (int attempt = 1; ; attempt++) {
        long start = (long) SEQUENCE.getAcquire(this);
        if (start % 2 == 0) {
          try {
            RowTable current = rows;
            long row = cursor == null ? current.findRow(context) : cursor.findRow(current);
            R result = reader.readRow(current, row, argument);
            if (isUnchangedSince(start)) {
              return result;
            }
          } catch (RuntimeException e) {
            if (isUnchangedSince(start)) {
              throw e;
            }
          }
          if (cursor != null) {
            cursor.version = TableCursor.NO_VERSION;
          }
        }
        if (attempt == OPTIMISTIC_READ_ATTEMPTS && stamp == 0) {
          STARVING_READER_COUNT.getAndAdd(this, 1);
          stamp = lock.readLock();
        }
      }
    } finally {
      if (stamp != 0) {
        STARVING_READER_COUNT.getAndAdd(this, -1);
        lock.unlockRead(stamp);
      }
    }
  }

  private boolean isUnchangedSince(long start) {
    VarHandle.acquireFence();
    return (long) SEQUENCE.getOpaque(this) == start;
  }

  private static VarHandle findField(String name, Class<?> type) {
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    return ConstantBootstraps.fieldVarHandle(
        lookup, name, VarHandle.class, SharedTable.class, type);
  }
}
