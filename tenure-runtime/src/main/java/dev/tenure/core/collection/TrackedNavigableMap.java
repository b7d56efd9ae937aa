package dev.tenure.core.collection;

import dev.tenure.core.unit.Unit;
import java.util.Comparator;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * The view of a sorted map field or of a range of it. Navigation claims only the keys that it
 * passes.
 */
final class TrackedNavigableMap extends TrackedMap
    implements NavigableMap<@Nullable Object, @Nullable Object> {
  TrackedNavigableMap(EntryRange range) {
    super(range);
  }

  @Override
  public @Nullable Comparator<Object> comparator() {
    return range.getComparator();
  }

  @Override
  public TrackedNavigableSet keySet() {
    return new TrackedNavigableSet(range);
  }

  @Override
  public TrackedNavigableSet navigableKeySet() {
    return keySet();
  }

  @Override
  public TrackedNavigableSet descendingKeySet() {
    return keySet().descendingSet();
  }

  @Override
  public @Nullable Object firstKey() {
    return keySet().first();
  }

  @Override
  public @Nullable Object lastKey() {
    return keySet().last();
  }

  @Override
  public @Nullable Object ceilingKey(@Nullable Object key) {
    return keySet().ceiling(key);
  }

  @Override
  public @Nullable Object higherKey(@Nullable Object key) {
    return keySet().higher(key);
  }

  @Override
  public @Nullable Object floorKey(@Nullable Object key) {
    return keySet().floor(key);
  }

  @Override
  public @Nullable Object lowerKey(@Nullable Object key) {
    return keySet().lower(key);
  }

  @Override
  public @Nullable Entry<Object, Object> firstEntry() {
    return copyEntry(range.findFirstEntry());
  }

  @Override
  public @Nullable Entry<Object, Object> lastEntry() {
    return descendingMap().firstEntry();
  }

  @Override
  public @Nullable Entry<Object, Object> ceilingEntry(@Nullable Object key) {
    return copyEntry(range.findNextEntry(key, true));
  }

  @Override
  public @Nullable Entry<Object, Object> higherEntry(@Nullable Object key) {
    return copyEntry(range.findNextEntry(key, false));
  }

  @Override
  public @Nullable Entry<Object, Object> floorEntry(@Nullable Object key) {
    return descendingMap().ceilingEntry(key);
  }

  @Override
  public @Nullable Entry<Object, Object> lowerEntry(@Nullable Object key) {
    return descendingMap().higherEntry(key);
  }

  @Override
  public @Nullable Entry<Object, Object> pollFirstEntry() {
    return range.pollFirstEntry((_, entry) -> copyEntry(entry));
  }

  @Override
  public @Nullable Entry<Object, Object> pollLastEntry() {
    return descendingMap().pollFirstEntry();
  }

  @Override
  public TrackedNavigableMap descendingMap() {
    return new TrackedNavigableMap(range.reverseDirection());
  }

  @Override
  public TrackedNavigableMap subMap(
      @Nullable Object from, boolean isFromInclusive, @Nullable Object to, boolean isToInclusive) {
    return new TrackedNavigableMap(
        range.restrictBothEnds(from, isFromInclusive, to, isToInclusive));
  }

  @Override
  public TrackedNavigableMap subMap(@Nullable Object from, @Nullable Object to) {
    return subMap(from, true, to, false);
  }

  @Override
  public TrackedNavigableMap headMap(@Nullable Object to, boolean isInclusive) {
    return new TrackedNavigableMap(range.restrictEnd(to, isInclusive));
  }

  @Override
  public TrackedNavigableMap headMap(@Nullable Object to) {
    return headMap(to, false);
  }

  @Override
  public TrackedNavigableMap tailMap(@Nullable Object from, boolean isInclusive) {
    return new TrackedNavigableMap(range.restrictStart(from, isInclusive));
  }

  @Override
  public TrackedNavigableMap tailMap(@Nullable Object from) {
    return tailMap(from, true);
  }

  private @Nullable Entry<Object, Object> copyEntry(@Nullable Unit entry) {
    EntryStore store = range.getStore();
    return entry == null
        ? null
        : new SimpleImmutableEntry<>(store.decodeKey(entry), store.decodeValue(entry));
  }
}
