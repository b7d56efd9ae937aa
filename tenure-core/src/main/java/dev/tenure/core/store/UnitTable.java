package dev.tenure.core.store;

import dev.tenure.core.unit.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The units of one context. The event loop writes them, and workers may read them. */
sealed interface UnitTable permits UnitMap, HashedUnits {
  byte @Nullable [] getValue(byte[] key);

  /** Stores {@code value}, or removes the unit if it is null, and returns the previous value. */
  byte @Nullable [] putValue(byte[] key, byte @Nullable [] value);

  /**
   * Returns the first {@code limit} units in {@code [from, to)}, or the last in descending order.
   */
  List<Unit> scanUnits(byte[] from, byte[] to, boolean isDescending, int limit);

  int getUnitCount();

  /** Returns the packed size of the keys and values. */
  long getByteCount();
}
