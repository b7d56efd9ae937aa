package dev.tenure.core.collection;

import dev.tenure.core.unit.Unit;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** The view of a sorted set field, of the keys of a sorted map field, or of a range of either. */
final class TrackedNavigableSet extends TrackedSet implements NavigableSet<@Nullable Object> {
  TrackedNavigableSet(EntryRange range) {
    super(range);
  }

  @Override
  public @Nullable Comparator<Object> comparator() {
    return range.getComparator();
  }

  @Override
  public @Nullable Object first() {
    Unit entry = range.findFirstEntry();
    if (entry == null) {
      throw new NoSuchElementException(getFieldName() + " has no element in this range");
    }
    return store.decodeKey(entry);
  }

  @Override
  public @Nullable Object last() {
    return descendingSet().first();
  }

  @Override
  public @Nullable Object ceiling(@Nullable Object element) {
    return decodeElement(range.findNextEntry(element, true));
  }

  @Override
  public @Nullable Object higher(@Nullable Object element) {
    return decodeElement(range.findNextEntry(element, false));
  }

  @Override
  public @Nullable Object floor(@Nullable Object element) {
    return descendingSet().ceiling(element);
  }

  @Override
  public @Nullable Object lower(@Nullable Object element) {
    return descendingSet().higher(element);
  }

  @Override
  public @Nullable Object pollFirst() {
    return range.pollFirstEntry(EntryStore::decodeKey);
  }

  @Override
  public @Nullable Object pollLast() {
    return descendingSet().pollFirst();
  }

  @Override
  public TrackedNavigableSet descendingSet() {
    return new TrackedNavigableSet(range.reverseDirection());
  }

  @Override
  public Iterator<@Nullable Object> descendingIterator() {
    return descendingSet().iterator();
  }

  @Override
  public TrackedNavigableSet subSet(
      @Nullable Object from, boolean isFromInclusive, @Nullable Object to, boolean isToInclusive) {
    return new TrackedNavigableSet(
        range.restrictBothEnds(from, isFromInclusive, to, isToInclusive));
  }

  @Override
  public TrackedNavigableSet subSet(@Nullable Object from, @Nullable Object to) {
    return subSet(from, true, to, false);
  }

  @Override
  public TrackedNavigableSet headSet(@Nullable Object to, boolean isInclusive) {
    return new TrackedNavigableSet(range.restrictEnd(to, isInclusive));
  }

  @Override
  public TrackedNavigableSet headSet(@Nullable Object to) {
    return headSet(to, false);
  }

  @Override
  public TrackedNavigableSet tailSet(@Nullable Object from, boolean isInclusive) {
    return new TrackedNavigableSet(range.restrictStart(from, isInclusive));
  }

  @Override
  public TrackedNavigableSet tailSet(@Nullable Object from) {
    return tailSet(from, true);
  }

  private @Nullable Object decodeElement(@Nullable Unit entry) {
    return entry == null ? null : store.decodeKey(entry);
  }
}
