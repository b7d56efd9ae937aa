package dev.tenure.core.replication;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory suffix of a replica's log: the entries after the <em>base</em>, in a ring buffer.
 */
final class EntryCache {
  /** {@code endOffset} is the total size of the entries up to and including this one. */
  private record Slot(Entry entry, long endOffset) {}

  private @Nullable Slot[] slots = new Slot[16];
  private long baseIndex;
  private long baseTerm;
  private long baseOffset;
  private long lastIndex;

  long getBaseIndex() {
    return baseIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  Entry getEntry(long index) {
    return getSlot(index).entry();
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

  void appendEntry(Entry entry) {
    if (lastIndex - baseIndex == slots.length) {
      doubleCapacity();
    }
    Slot slot = new Slot(entry, getEndOffset(lastIndex) + entry.getSizeBytes());
    slots[toSlotIndex(++lastIndex)] = slot;
  }

  void truncateAfter(long index) {
    while (lastIndex > index) {
      slots[toSlotIndex(lastIndex--)] = null;
    }
  }

  /** Moves the base forward to {@code index}, if it is not there yet. */
  void evictThrough(long index) {
    while (baseIndex < index) {
      Slot slot = getSlot(baseIndex + 1);
      baseTerm = slot.entry().term();
      baseOffset = slot.endOffset();
      slots[toSlotIndex(++baseIndex)] = null;
    }
  }

  void resetTo(LogPosition base) {
    truncateAfter(baseIndex);
    baseIndex = base.index();
    baseTerm = base.term();
    lastIndex = baseIndex;
  }

  private long getEndOffset(long index) {
    return index <= baseIndex ? baseOffset : getSlot(index).endOffset();
  }

  private Slot getSlot(long index) {
    if (index <= baseIndex || index > lastIndex) {
      throw new IllegalStateException(
          "index " + index + " is outside the cached range (" + baseIndex + ", " + lastIndex + "]");
    }
    return Objects.requireNonNull(slots[toSlotIndex(index)]);
  }

  private int toSlotIndex(long index) {
    return (int) (index & (slots.length - 1));
  }

  private void doubleCapacity() {
    @Nullable Slot[] larger = new Slot[slots.length * 2];
    for (long index = baseIndex + 1; index <= lastIndex; index++) {
      larger[(int) (index & (larger.length - 1))] = getSlot(index);
    }
    slots = larger;
  }
}
