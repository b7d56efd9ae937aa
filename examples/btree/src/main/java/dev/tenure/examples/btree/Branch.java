package dev.tenure.examples.btree;

import dev.tenure.Context;
import dev.tenure.Tenure;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A node that owns other nodes. */
@Context
final class Branch<K extends Comparable<K>, V> extends Node<K, V> {
  /** The child for the keys below every separator. */
  private Node<K, V> firstChild;

  /** The other children, each by its separator: the inclusive lower bound of its keys. */
  private final NavigableMap<K, Node<K, V>> children = new TreeMap<>();

  Branch(Node<K, V> firstChild, Map<K, Node<K, V>> children) {
    this.firstChild = firstChild;
    this.children.putAll(children);
  }

  Node<K, V> getFirstChild() {
    return firstChild;
  }

  boolean hasOneChild() {
    return children.isEmpty();
  }

  @Override
  Optional<V> findValue(K key) {
    return findChild(key).findValue(key);
  }

  @Override
  void collectRange(K from, K to, Map<K, V> result) {
    findChild(from).collectRange(from, to, result);
    for (Node<K, V> child : children.subMap(from, false, to, false).values()) {
      child.collectRange(from, to, result);
    }
  }

  @Override
  Optional<Split<K, V>> putEntry(K key, V value, int maxSize) {
    findChild(key)
        .putEntry(key, value, maxSize)
        .ifPresent(split -> children.put(split.separator(), split.right()));
    if (children.size() < maxSize) {
      return Optional.empty();
    }
    NavigableMap<K, Node<K, V>> upperHalf = removeUpperHalf(children);
    Map.Entry<K, Node<K, V>> middle = upperHalf.pollFirstEntry();
    return Optional.of(new Split<>(middle.getKey(), new Branch<>(middle.getValue(), upperHalf)));
  }

  @Override
  boolean removeEntry(K key) {
    Node<K, V> child = findChild(key);
    if (!child.removeEntry(key)) {
      return false;
    }
    Tenure.deleteContext(child);
    if (hasOneChild()) {
      return true; // The parent deletes this node, and with it the last reference to the child.
    }
    if (child.equals(firstChild)) {
      firstChild = children.pollFirstEntry().getValue();
    } else {
      children.remove(children.floorKey(key));
    }
    return false;
  }

  @Override
  int checkStructure(Predicate<K> isInRange, int maxSize) {
    assert children.size() < maxSize : this + " has more than " + maxSize + " children";
    int height = checkChild(firstChild, isInRange, maxSize);
    for (Node<K, V> child : children.values()) {
      int childHeight = checkChild(child, isInRange, maxSize);
      assert childHeight == height : child + " has height " + childHeight + ", expected " + height;
    }
    return height + 1;
  }

  private int checkChild(Node<K, V> child, Predicate<K> isInRange, int maxSize) {
    return child.checkStructure(isInRange.and(key -> findChild(key).equals(child)), maxSize);
  }

  private Node<K, V> findChild(K key) {
    Map.Entry<K, Node<K, V>> entry = children.floorEntry(key);
    return entry == null ? firstChild : entry.getValue();
  }
}
