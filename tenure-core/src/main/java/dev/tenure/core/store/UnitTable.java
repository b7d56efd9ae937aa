package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The units of one context. The event loop writes them, and workers may read them. */
public abstract sealed class UnitTable permits UnitMap, HashedUnits {
  /** Lets a {@link ContextMap} skip this table without loading its context. */
  final int contextHash;

  private final ContextKey context;

  UnitTable(ContextKey context) {
    this.context = context;
    this.contextHash = context.hashCode();
  }

  public final ContextKey getContext() {
    return context;
  }

  final boolean belongsTo(ContextKey other) {
    return contextHash == other.hashCode() && context.equals(other);
  }

  abstract byte @Nullable [] getValue(byte[] key);

  /** Stores {@code value}, or removes the unit if it is null, and returns the previous value. */
  abstract byte @Nullable [] putValue(byte[] key, byte @Nullable [] value);

  /**
   * Returns the first {@code limit} units in {@code [from, to)}, or the last in descending order.
   */
  abstract List<Unit> scanUnits(byte[] from, byte[] to, boolean isDescending, int limit);

  abstract int getUnitCount();

  /** Returns the packed size of the keys and values. */
  abstract long getByteCount();
}
