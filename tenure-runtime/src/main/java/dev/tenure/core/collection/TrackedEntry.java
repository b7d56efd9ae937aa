package dev.tenure.core.collection;

import dev.tenure.core.unit.Unit;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An element of a tracked map's entry set. Like a node of a {@link java.util.HashMap}, it shows the
 * key's current value until the key is removed, and then keeps the last one.
 */
final class TrackedEntry implements Map.Entry<@Nullable Object, @Nullable Object> {
  private final EntryStore store;
  private final int structureVersion;
  private final @Nullable Object key;
  private Unit unit;
  private @Nullable Object value;
  private boolean isRemoved;

  TrackedEntry(EntryStore store, Unit unit) {
    this.store = store;
    this.structureVersion = store.startRemovalLog();
    this.key = store.decodeKey(unit);
    this.unit = unit;
    this.value = store.decodeValue(unit);
  }

  @Override
  public @Nullable Object getKey() {
    return key;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Each replacement creates a unit.
  public @Nullable Object getValue() {
    if (isRemoved) {
      return value;
    }
    Map.Entry<Integer, @Nullable Object> removal = store.findRemoval(unit.key(), structureVersion);
    Unit currentUnit = store.refreshEntry(unit);
    if (removal != null) {
      isRemoved = true;
      value = removal.getValue();
    } else if (currentUnit != unit) {
      unit = currentUnit;
      value = store.decodeValue(unit);
    }
    return value;
  }

  @Override
  public @Nullable Object setValue(@Nullable Object newValue) {
    Object oldValue = getValue();
    if (!isRemoved) {
      store.replaceValue(unit, newValue);
    }
    value = newValue;
    return oldValue;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Map.Entry<?, ?> entry
        && Objects.equals(key, entry.getKey())
        && Objects.equals(getValue(), entry.getValue());
  }

  @Override
  public int hashCode() {
    return Objects.hashCode(key) ^ Objects.hashCode(getValue());
  }

  @Override
  public String toString() {
    return key + "=" + getValue();
  }
}
