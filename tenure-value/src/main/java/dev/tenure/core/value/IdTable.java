package dev.tenure.core.value;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable map from ids to values, whose lookup boxes nothing. */
public final class IdTable<T> {
  private final long[] ids;
  private final @Nullable Object[] values;

  public IdTable(Map<? extends Number, ? extends T> valuesById) {
    ids = new long[4 * Integer.highestOneBit(valuesById.size() | 1)];
    values = new Object[ids.length];
    valuesById.forEach((id, value) -> {
      int slot = findSlot(id.longValue());
      ids[slot] = id.longValue();
      values[slot] = value;
    });
  }

  @SuppressWarnings("unchecked") // Only the constructor stores values.
  public @Nullable T findValue(long id) {
    return (T) values[findSlot(id)];
  }

  private int findSlot(long id) {
    int mask = ids.length - 1;
    int slot = (int) ((id * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & mask;
    while (ids[slot] != id && values[slot] != null) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
