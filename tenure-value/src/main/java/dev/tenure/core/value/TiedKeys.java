package dev.tenure.core.value;

import dev.tenure.core.value.ContainerShape.Implementation;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a set or map in which several keys are equal or compare as equal. A context can change
 * after it was added, in an event that never reads the collection, and Java then keeps every entry.
 */
final class TiedKeys {
  private final ContainerShape shape;
  private final HashKey.Factory keyFactory;

  TiedKeys(ContainerShape shape, ValueCodec keyCodec, ContextResolver resolver) {
    this.shape = shape;
    this.keyFactory = new HashKey.Factory(keyCodec, resolver);
  }

  /** Returns an unwrapped set of all {@code elements}, in which equal ones keep their order. */
  Set<?> createSet(List<@Nullable Object> elements) {
    if (shape.isKeySet()) {
      return (Set<?>) Projection.KEYS.createView(createMap(elements, elements));
    } else if (shape.implementation() == Implementation.TREE) {
      return new TreeSet<>(sortEntries(elements, elements, shape.comparator()).navigableKeySet());
    }
    TiedHashSet set = new TiedHashSet(shape.implementation().getShape(), keyFactory);
    elements.forEach(element -> set.add(keyFactory.wrapStoredKey(element)));
    return set;
  }

  /** Like {@link #createSet}, with the value at the same index for each of {@code keys}. */
  Map<@Nullable Object, @Nullable Object> createMap(
      List<@Nullable Object> keys, List<@Nullable Object> values) {
    if (shape.implementation() == Implementation.TREE) {
      return new TreeMap<>(sortEntries(keys, values, shape.comparator()));
    }
    TiedHashMap map = new TiedHashMap(shape.implementation().getShape(), keyFactory);
    for (int index = 0; index < keys.size(); index++) {
      map.put(keyFactory.wrapStoredKey(keys.get(index)), values.get(index));
    }
    return map;
  }

  /** Returns whether the created hash table has a {@linkplain HashKey duplicate}. */
  boolean hasDuplicates() {
    return keyFactory.hasDuplicates();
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
