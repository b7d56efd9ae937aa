package dev.tenure.core.value;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a sorted collection in which several keys compare as equal. A context can change after
 * it was added, in an event that never reads the collection, and Java then keeps every entry.
 */
final class TiedKeys {
  private TiedKeys() {}

  /** Returns a set of all {@code elements}, in which equal ones keep their order. */
  static NavigableSet<@Nullable Object> createSet(
      List<@Nullable Object> elements, @Nullable Comparator<?> comparator) {
    return new TreeSet<>(sortEntries(elements, elements, comparator).navigableKeySet());
  }

  /** Like {@link #createSet}, with the value at the same index for each of {@code keys}. */
  static NavigableMap<@Nullable Object, @Nullable Object> createMap(
      List<@Nullable Object> keys,
      List<@Nullable Object> values,
      @Nullable Comparator<?> comparator) {
    return new TreeMap<>(sortEntries(keys, values, comparator));
  }

  /** The JDK copies a {@link SortedMap} or its keys with their comparator, and compares nothing. */
  @SuppressWarnings("unchecked") // The application chose the comparator for these keys.
  private static NavigableMap<@Nullable Object, @Nullable Object> sortEntries(
      List<@Nullable Object> keys,
      List<@Nullable Object> values,
      @Nullable Comparator<?> comparator) {
    Comparator<@Nullable Object> order =
        (Comparator<@Nullable Object>)
            Objects.requireNonNullElse(comparator, Comparator.naturalOrder());
    TreeMap<@Nullable Object, @Nullable Object> entries =
        new TreeMap<>((added, present) -> order.compare(added, present) < 0 ? -1 : 1) {
          @Override
          public @Nullable Comparator<@Nullable Object> comparator() {
            return comparator == null ? null : order;
          }
        };
    for (int index = 0; index < keys.size(); index++) {
      entries.put(keys.get(index), values.get(index));
    }
    return entries;
  }
}
