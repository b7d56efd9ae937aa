package dev.tenure.core.store;

import dev.tenure.core.unit.UnitKeys;
import org.jspecify.annotations.Nullable;

/**
 * The key and the value of a unit inside an array. It is mutable, so that one serves many units.
 */
class UnitView {
  /** The length of the value of a unit that does not exist, or is to be removed. */
  static final int ABSENT = -1;

  static final int UNKNOWN_POSITION = Integer.MIN_VALUE;

  byte[] data = UnitKeys.MIN;
  int keyOffset;
  int keyLength;
  int valueOffset;
  int valueLength;

  /** The key's position in its row's page, if a search since the last write has found it. */
  int knownPosition = UNKNOWN_POSITION;

  /** Returns a view of a copy of {@code key} and {@code value}. */
  static UnitView copyOf(byte[] key, byte @Nullable [] value) {
    UnitView unit = new UnitView();
    unit.data = value == null ? key : UnitKeys.concatenate(key, value);
    unit.keyLength = key.length;
    unit.valueOffset = key.length;
    unit.valueLength = value == null ? ABSENT : value.length;
    return unit;
  }

  @SuppressWarnings("ReferenceEquality") // Saves the collector's write barrier.
  final void setData(byte[] array) {
    if (data != array) {
      data = array;
    }
  }

  final boolean isAbsent() {
    return valueLength == ABSENT;
  }

  final byte[] copyKey() {
    return SlottedPage.copyBytes(data, keyOffset, keyOffset + keyLength);
  }

  final byte @Nullable [] copyValue() {
    return isAbsent() ? null : SlottedPage.copyBytes(data, valueOffset, valueOffset + valueLength);
  }
}
