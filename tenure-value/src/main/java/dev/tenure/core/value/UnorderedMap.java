package dev.tenure.core.value;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A hash map that iterates deterministically, in an order that is not part of its value as a key.
 */
public class UnorderedMap<K, V> extends LinkedHashMap<K, V> {
  private static final long serialVersionUID = 1L;

  public UnorderedMap() {}

  public UnorderedMap(int capacity) {
    super(capacity);
  }

  public UnorderedMap(int capacity, float loadFactor) {
    super(capacity, loadFactor);
  }

  public UnorderedMap(Map<? extends K, ? extends V> entries) {
    super(entries);
  }
}
