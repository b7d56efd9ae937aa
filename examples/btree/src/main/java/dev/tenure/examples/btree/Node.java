package dev.tenure.examples.btree;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;

/** A subtree. Its one owner is its parent, or the tree if it is the root. */
@Context
abstract class Node<K extends Comparable<K>, V> {
  /** The upper half of a node that split. No key of {@code right} is below {@code separator}. */
  record Split<K extends Comparable<K>, V>(K separator, Node<K, V> right) {}

  // Random ids need no shared counter, on which all splits would conflict.
  @Id
  private final String id =
      new UUID(Tenure.getRandom().nextLong(), Tenure.getRandom().nextLong()).toString();

  abstract Optional<V> findValue(K key);

  abstract void collectRange(K from, K to, Map<K, V> result);

  /** Stores the entry, and splits this node if it then exceeds {@code maxSize}. */
  abstract Optional<Split<K, V>> putEntry(K key, V value, int maxSize);

  /** Removes the entry, if there is one, and returns whether this subtree is now empty. */
  abstract boolean removeEntry(K key);

  /** Asserts this subtree's invariants, and returns its height. */
  abstract int checkStructure(Predicate<K> isInRange, int maxSize);

  @Override
  public String toString() {
    return "node " + id;
  }

  static <K, T> NavigableMap<K, T> removeUpperHalf(NavigableMap<K, T> entries) {
    NavigableMap<K, T> upperHalf = new TreeMap<>();
    while (upperHalf.size() < entries.size()) {
      Map.Entry<K, T> last = entries.pollLastEntry();
      upperHalf.put(last.getKey(), last.getValue());
    }
    return upperHalf;
  }
}
