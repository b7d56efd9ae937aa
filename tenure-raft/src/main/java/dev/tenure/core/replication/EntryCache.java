package dev.tenure.core.replication;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory suffix of a replica's log: the entries after the <em>base</em>, in a ring buffer.
 * An entry's data is valid only while it is cached, because its array is then reused.
 */
final class EntryCache {
  private static final int INITIAL_CAPACITY = 16;

  private final BufferPool buffers;
  private @Nullable Entry[] entries = new Entry[INITIAL_CAPACITY];

  /** For each slot, the total size of the entries up to and including its own. */
  private long[] endOffsets = new long[INITIAL_CAPACITY];

  private long baseIndex;
  private long baseTerm;
  private long baseOffset;
  private long lastIndex;

  EntryCache(BufferPool buffers) {
    this.buffers = buffers;
  }

  long getBaseIndex() {
    return baseIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  Entry getEntry(long index) {
    return Objects.requireNonNull(entries[getSlot(index)]);
  }

  /** Returns the term at {@code index}, which may be the base. */
  long getTerm(long index) {
    return index == baseIndex ? baseTerm : getEntry(index).term();
  }

  LogPosition getPosition(long index) {
    return new LogPosition(getTerm(index), index);
  }

  LogPosition getLastPosition() {
    return getPosition(lastIndex);
  }

  /**
   * Returns whether this log includes {@code position} of a current leader's log. Entries before
   * the base are committed, so they match.
   */
  boolean containsPosition(LogPosition position) {
    return position.index() < baseIndex
        || (position.index() <= lastIndex && getTerm(position.index()) == position.term());
  }

  /** Returns the size of the cached entries after {@code afterIndex}, up to {@code toIndex}. */
  long getBytesBetween(long afterIndex, long toIndex) {
    return getEndOffset(toIndex) - getEndOffset(afterIndex);
  }

  /** Returns a count that grows by the size of each entry that a leader appends. */
  long getTotalBytes() {
    return getEndOffset(lastIndex);
  }

  /** Appends a copy of {@code entry}. */
  void appendEntry(Entry entry) {
    if (lastIndex - baseIndex == entries.length) {
      doubleCapacity();
    }
    byte[] buffer = buffers.acquireBuffer(entry.length());
    System.arraycopy(entry.buffer(), entry.offset(), buffer, 0, entry.length());
    long endOffset = getEndOffset(lastIndex) + entry.getSizeBytes();
    int slot = getSlot(++lastIndex);
    entries[slot] = new Entry(entry.term(), entry.isMembership(), buffer, 0, entry.length());
    endOffsets[slot] = endOffset;
  }

  void truncateAfter(long index) {
    for (; lastIndex > index; lastIndex--) {
      releaseEntry(lastIndex);
    }
  }

  /** Moves the base forward to {@code index}, if it is not there yet. */
  void evictThrough(long index) {
    for (; baseIndex < index; baseIndex++) {
      baseTerm = getTerm(baseIndex + 1);
      baseOffset = getEndOffset(baseIndex + 1);
      releaseEntry(baseIndex + 1);
    }
  }

  void resetTo(LogPosition base) {
    truncateAfter(baseIndex);
    baseIndex = base.index();
    baseTerm = base.term();
    lastIndex = baseIndex;
  }

  private void releaseEntry(long index) {
    buffers.releaseBuffer(getEntry(index).buffer());
    entries[getSlot(index)] = null;
  }

  private long getEndOffset(long index) {
    return index <= baseIndex ? baseOffset : endOffsets[getSlot(index)];
  }

  private int getSlot(long index) {
    if (index <= baseIndex || index > lastIndex) {
      throw new IllegalStateException(
          "index " + index + " is outside the cached range (" + baseIndex + ", " + lastIndex + "]");
    }
    return (int) (index & (entries.length - 1));
  }

  private void doubleCapacity() {
    @Nullable Entry[] newEntries = new Entry[2 * entries.length];
    long[] newEndOffsets = new long[newEntries.length];
    for (long index = baseIndex + 1; index <= lastIndex; index++) {
      int newSlot = (int) (index & (newEntries.length - 1));
      newEntries[newSlot] = getEntry(index);
      newEndOffsets[newSlot] = getEndOffset(index);
    }
    entries = newEntries;
    endOffsets = newEndOffsets;
  }
}
