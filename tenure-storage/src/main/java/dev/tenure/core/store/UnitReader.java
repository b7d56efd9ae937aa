package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one shard's units: the current ones, or those of a {@link ReadSnapshot}. */
public interface UnitReader {
  /** Returns the value of a unit, or null if it is absent. */
  byte @Nullable [] getValue(ContextKey context, byte[] key);

  /**
   * Returns the first {@code limit} units in {@code [from, to)}, or the last in descending order,
   * but no more once their keys and values reach {@code maxBytes}.
   */
  List<Unit> scanUnitsUpToBytes(
      ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit, long maxBytes);

  /** Returns the current size of {@code context}. */
  long getByteCount(ContextKey context);
}
