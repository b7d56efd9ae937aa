package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Units that are deleted milliseconds after they are written, and that only recovery and snapshots
 * scan. A write copies no bytes, and the first scan after a write sorts all units.
 */
final class HashedUnits extends UnitTable {
  private record Key(byte[] bytes) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
      // Arrays.hashCode multiplies by 31, so keys that differ in two adjacent bytes often collide.
      int hash = 0;
      for (byte next : bytes) {
        hash = (hash + next) * 0x9E3779B9;
      }
      return hash;
    }
  }

  private final Map<Key, byte[]> values = new HashMap<>();
  private @Nullable NavigableMap<byte[], Unit> sortedUnits;
  private long byteCount;

  HashedUnits(ContextKey context) {
    super(context);
  }

  @Override
  public synchronized byte @Nullable [] getValue(byte[] key) {
    return values.get(new Key(key));
  }

  @Override
  public synchronized byte @Nullable [] putValue(byte[] key, byte @Nullable [] value) {
    byte[] previous = value == null ? values.remove(new Key(key)) : values.put(new Key(key), value);
    byteCount += Page.getEntrySize(key, value) - Page.getEntrySize(key, previous);
    sortedUnits = null;
    return previous;
  }

  @Override
  public synchronized List<Unit> scanUnits(
      byte[] from, byte[] to, boolean isDescending, int limit) {
    if (UnitKeys.compare(from, to) >= 0) {
      return List.of();
    }
    if (sortedUnits == null) {
      sortedUnits = sortUnits();
    }
    NavigableMap<byte[], Unit> range = sortedUnits.subMap(from, true, to, false);
    return (isDescending ? range.descendingMap() : range).values().stream().limit(limit).toList();
  }

  @Override
  public synchronized int getUnitCount() {
    return values.size();
  }

  @Override
  public synchronized long getByteCount() {
    return byteCount;
  }

  private NavigableMap<byte[], Unit> sortUnits() {
    NavigableMap<byte[], Unit> units = new TreeMap<>(UnitKeys.ORDER);
    values.forEach((key, value) -> units.put(key.bytes(), new Unit(key.bytes(), value)));
    return units;
  }
}
