package dev.tenure.examples.btree;

import dev.tenure.Context;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A node that holds entries. */
@Context
final class Leaf<K extends Comparable<K>, V> extends Node<K, V> {
  private final NavigableMap<K, V> entries = new TreeMap<>();

  Leaf(Map<K, V> entries) {
    this.entries.putAll(entries);
  }

  @Override
  Optional<V> findValue(K key) {
    return Optional.ofNullable(entries.get(key));
  }

  @Override
  void collectRange(K from, K to, Map<K, V> result) {
    result.putAll(entries.subMap(from, to));
  }

  @Override
  Optional<Split<K, V>> putEntry(K key, V value, int maxSize) {
    entries.put(key, value);
    if (entries.size() <= maxSize) {
      return Optional.empty();
    }
    NavigableMap<K, V> upperHalf = removeUpperHalf(entries);
    return Optional.of(new Split<>(upperHalf.firstKey(), new Leaf<>(upperHalf)));
  }

  @Override
  boolean removeEntry(K key) {
    entries.remove(key);
    return entries.isEmpty();
  }

  @Override
  int checkStructure(Predicate<K> isInRange, int maxSize) {
    assert entries.size() <= maxSize : this + " has more than " + maxSize + " entries";
    assert entries.keySet().stream().allMatch(isInRange) : this + " has a key outside its range";
    return 1;
  }
}
