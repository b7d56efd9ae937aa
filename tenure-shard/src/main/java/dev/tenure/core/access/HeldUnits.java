package dev.tenure.core.access;

import dev.tenure.core.unit.ClaimCursor;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The held units, or the held ranges, of one context, in key order.
 *
 * <p>They are in a gap buffer. A request's claims ascend, so adding all of them moves each element
 * at most once, and a search first tries the index after the last match. An element that has lost
 * its last holder stays until {@link #removeReleasedUnits}.
 */
final class HeldUnits {
  private static final UnitAccess[] EMPTY = {};

  /** Shared by the contexts that have never needed an index. Searching does not change it. */
  static final HeldUnits NONE = new HeldUnits();

  private static final int INITIAL_CAPACITY = 4;

  private @Nullable UnitAccess[] units = EMPTY;
  private int size;

  /** The elements from this index on are at the end of the array. */
  private int gapIndex;

  private int expectedIndex;

  @SuppressWarnings("ReferenceEquality")
  HeldUnits toMutable() {
    return this == NONE ? new HeldUnits() : this;
  }

  int getSize() {
    return size;
  }

  UnitAccess getUnit(int index) {
    return Objects.requireNonNull(units[getSlot(index)]);
  }

  /** Prepares for the claims of another request. */
  void rewindSearch() {
    if (size > 0) {
      expectedIndex = 0;
    }
  }

  /** Returns the index of the unit or range of {@code claim}, or else {@code ~insertionIndex}. */
  int findIndex(ClaimCursor claim) {
    return findIndex(
        claim.getData(),
        claim.getKeyOffset(),
        claim.getKeyLength(),
        claim.getRangeEndOffset(),
        claim.getRangeEndLength());
  }

  /** Returns the index of the first element that starts at the given key or after it. */
  int findCeilingIndex(byte[] data, int keyOffset, int keyLength) {
    int index = findIndex(data, keyOffset, keyLength, 0, 0);
    return index < 0 ? ~index : index;
  }

  /** Returns the unit or range of {@code claim}, or null if nobody holds it. */
  @Nullable UnitAccess findUnit(ClaimCursor claim) {
    int index = findIndex(claim);
    return index >= 0 && getUnit(index).isHeld() ? getUnit(index) : null;
  }

  void insertUnit(int index, UnitAccess unit) {
    if (size == units.length) {
      gapIndex = size;
      units = Arrays.copyOf(units, Math.max(INITIAL_CAPACITY, 2 * size));
    }
    moveGap(index);
    units[gapIndex++] = unit;
    size++;
    expectedIndex = index + 1;
  }

  void replaceUnit(int index, UnitAccess unit) {
    units[getSlot(index)] = unit;
  }

  /** Returns the elements that have a holder. */
  HeldUnits removeReleasedUnits() {
    HeldUnits held = NONE;
    for (int index = 0; index < size; index++) {
      if (getUnit(index).isHeld()) {
        held = held.toMutable();
        held.insertUnit(held.size, getUnit(index));
      }
    }
    return held;
  }

  private int getSlot(int index) {
    return index < gapIndex ? index : index + units.length - size;
  }

  private int findIndex(byte[] data, int keyOffset, int keyLength, int endOffset, int endLength) {
    if (size == 0) {
      return ~0;
    }
    int low = 0;
    int high = size - 1;
    for (int index = Math.min(expectedIndex, high); low <= high; index = (low + high) >>> 1) {
      int order = getUnit(index).compareKeys(data, keyOffset, keyLength, endOffset, endLength);
      if (order == 0) {
        expectedIndex = index + 1;
        return index;
      } else if (order < 0) {
        low = index + 1;
      } else {
        high = index - 1;
      }
    }
    expectedIndex = low;
    return ~low;
  }

  /** Leaves stale references in the gap, which are harmless because a unit refers to no plan. */
  private void moveGap(int index) {
    int gapLength = units.length - size;
    if (index < gapIndex) {
      System.arraycopy(units, index, units, index + gapLength, gapIndex - index);
    } else if (index > gapIndex) {
      System.arraycopy(units, gapIndex + gapLength, units, gapIndex, index - gapIndex);
    }
    gapIndex = index;
  }
}
