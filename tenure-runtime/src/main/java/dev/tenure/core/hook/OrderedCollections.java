package dev.tenure.core.hook;

import dev.tenure.core.value.UnorderedMap;
import dev.tenure.core.value.UnorderedSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/**
 * Replacements for the JDK factories whose results iterate in an order that differs between JVMs.
 * The results here iterate in insertion order and otherwise keep the contracts of the originals.
 */
public final class OrderedCollections {
  private OrderedCollections() {}

  /** Replaces every {@code Set.of}. */
  public static <E> Set<E> createSet(E[] elements) {
    Set<E> set = new UnorderedSet<>();
    for (E element : elements) {
      if (!set.add(Objects.requireNonNull(element))) {
        throw new IllegalArgumentException("duplicate element: " + element);
      }
    }
    return Collections.unmodifiableSet(set);
  }

  /** Replaces {@link Set#copyOf}. */
  public static <E> Set<E> copySet(Collection<E> elements) {
    Set<E> set = new UnorderedSet<>();
    elements.forEach(element -> set.add(Objects.requireNonNull(element)));
    return Collections.unmodifiableSet(set);
  }

  /** Replaces every {@code Map.of}. */
  public static Map<Object, Object> createMap(Object[] keysAndValues) {
    Map<Object, Object> map = new UnorderedMap<>();
    for (int index = 0; index < keysAndValues.length; index += 2) {
      putUnique(
          map,
          Objects.requireNonNull(keysAndValues[index]),
          keysAndValues[index + 1],
          IllegalArgumentException::new);
    }
    return Collections.unmodifiableMap(map);
  }

  /** Replaces {@link Map#ofEntries}. */
  public static <K, V> Map<K, V> createMapOfEntries(Map.Entry<K, V>[] entries) {
    return copyEntries(Arrays.asList(entries));
  }

  /** Replaces {@link Map#copyOf}. */
  public static <K, V> Map<K, V> copyMap(Map<K, V> source) {
    return copyEntries(source.entrySet());
  }

  /** Replaces {@link java.util.HashMap#newHashMap}, whose argument is only a hint. */
  public static <K, V> UnorderedMap<K, V> newHashMap(int entryCount) {
    return new UnorderedMap<>(entryCount);
  }

  /** Replaces {@link java.util.HashSet#newHashSet}, whose argument is only a hint. */
  public static <E> UnorderedSet<E> newHashSet(int elementCount) {
    return new UnorderedSet<>(elementCount);
  }

  public static <T> Collector<T, ?, Set<T>> toSet() {
    return Collectors.toCollection(UnorderedSet::new);
  }

  public static <T> Collector<T, ?, Set<T>> toUnmodifiableSet() {
    return Collectors.collectingAndThen(Collectors.<T>toList(), OrderedCollections::copySet);
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<T, K> keyMapper, Function<T, V> valueMapper) {
    return Collector.<T, Map<K, V>>of(
        UnorderedMap::new,
        (map, element) ->
            putUnique(
                map,
                keyMapper.apply(element),
                valueMapper.apply(element),
                IllegalStateException::new),
        (first, second) -> {
          second.forEach((key, value) -> putUnique(first, key, value, IllegalStateException::new));
          return first;
        });
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<T, K> keyMapper, Function<T, V> valueMapper, BinaryOperator<V> merger) {
    return Collectors.toMap(keyMapper, valueMapper, merger, UnorderedMap::new);
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(
      Function<T, K> keyMapper, Function<T, V> valueMapper) {
    return Collectors.collectingAndThen(toMap(keyMapper, valueMapper), OrderedCollections::copyMap);
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(
      Function<T, K> keyMapper, Function<T, V> valueMapper, BinaryOperator<V> merger) {
    return Collectors.collectingAndThen(
        toMap(keyMapper, valueMapper, merger), OrderedCollections::copyMap);
  }

  public static <T, K> Collector<T, ?, Map<K, List<T>>> groupingBy(Function<T, K> classifier) {
    return groupingBy(classifier, Collectors.toList());
  }

  public static <T, K, D> Collector<T, ?, Map<K, D>> groupingBy(
      Function<T, K> classifier, Collector<T, ?, D> downstream) {
    return Collectors.groupingBy(classifier, UnorderedMap::new, downstream);
  }

  private static <K, V> Map<K, V> copyEntries(Collection<Map.Entry<K, V>> entries) {
    Map<K, V> map = new UnorderedMap<>();
    for (Map.Entry<K, V> entry : entries) {
      putUnique(
          map,
          Objects.requireNonNull(entry.getKey()),
          entry.getValue(),
          IllegalArgumentException::new);
    }
    return Collections.unmodifiableMap(map);
  }

  private static <K, V> void putUnique(
      Map<K, V> map, K key, V value, Function<String, RuntimeException> exceptionFactory) {
    if (map.putIfAbsent(key, Objects.requireNonNull(value)) != null) {
      throw exceptionFactory.apply("duplicate key: " + key);
    }
  }
}
