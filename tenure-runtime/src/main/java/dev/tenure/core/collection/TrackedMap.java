package dev.tenure.core.collection;

import dev.tenure.core.unit.Unit;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The view of a map field. */
class TrackedMap extends AbstractMap<@Nullable Object, @Nullable Object> implements RangeView {
  final EntryRange range;
  private final EntryStore store;

  TrackedMap(EntryRange range) {
    this.range = range;
    this.store = range.getStore();
  }

  @Override
  public EntryRange getRange() {
    return range;
  }

  @Override
  public boolean isWholeField() {
    return range.isWholeField();
  }

  @Override
  public int size() {
    return range.countEntries();
  }

  @Override
  public boolean isEmpty() {
    return range.isEmpty();
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return range.hasEntry(key);
  }

  @Override
  public @Nullable Object get(@Nullable Object key) {
    return getOrDefault(key, null);
  }

  @Override
  public @Nullable Object getOrDefault(@Nullable Object key, @Nullable Object defaultValue) {
    Unit entry = findEntry(key);
    return entry == null ? defaultValue : store.decodeValue(entry);
  }

  @Override
  public @Nullable Object put(@Nullable Object key, @Nullable Object value) {
    return putValue(key, value, true);
  }

  @Override
  public @Nullable Object putIfAbsent(@Nullable Object key, @Nullable Object value) {
    return putValue(key, value, false);
  }

  /**
   * Assumes that an uncached key is absent, which saves a fetch. The prepare corrects a wrong
   * guess.
   */
  private @Nullable Object putValue(
      @Nullable Object key, @Nullable Object value, boolean isReplacing) {
    byte[] unitKey = range.requireUnitKey(key);
    byte[] encoding = store.getUnits().readUnitOrAssume(unitKey, null);
    if (encoding == null) {
      store.addEntry(unitKey, key, value);
      return null;
    }
    Unit entry = new Unit(unitKey, encoding);
    Object oldValue = store.decodeValue(entry);
    if (isReplacing || oldValue == null) {
      store.replaceValue(entry, value);
    }
    return oldValue;
  }

  @Override
  public @Nullable Object remove(@Nullable Object key) {
    Unit entry = findEntry(key);
    if (entry == null) {
      return null;
    }
    Object oldValue = store.decodeValue(entry);
    store.removeEntry(entry);
    return oldValue;
  }

  @Override
  public void clear() {
    range.removeEntries();
  }

  @Override
  public TrackedSet keySet() {
    return new TrackedSet(range);
  }

  @Override
  public Collection<@Nullable Object> values() {
    return new RangeCollection<@Nullable Object>(range, EntryStore::decodeValue);
  }

  @Override
  public Set<Entry<@Nullable Object, @Nullable Object>> entrySet() {
    return new EntrySet();
  }

  private @Nullable Unit findEntry(@Nullable Object key) {
    byte[] unitKey = range.findUnitKey(key);
    return unitKey == null ? null : store.readEntry(unitKey);
  }

  private final class EntrySet extends RangeSet<Entry<@Nullable Object, @Nullable Object>> {
    EntrySet() {
      super(TrackedMap.this.range, TrackedEntry::new);
    }

    @Override
    public boolean contains(@Nullable Object element) {
      return element instanceof Entry<?, ?> entry
          && containsKey(entry.getKey())
          && Objects.equals(get(entry.getKey()), entry.getValue());
    }

    @Override
    public boolean remove(@Nullable Object element) {
      return element instanceof Entry<?, ?> entry
          && TrackedMap.this.remove(entry.getKey(), entry.getValue());
    }
  }
}
