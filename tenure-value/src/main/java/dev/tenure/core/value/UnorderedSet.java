package dev.tenure.core.value;

import java.util.Collection;
import java.util.LinkedHashSet;

/**
 * A hash set that iterates deterministically, in an order that is not part of its value as a key.
 */
public class UnorderedSet<E> extends LinkedHashSet<E> {
  private static final long serialVersionUID = 1L;

  public UnorderedSet() {}

  public UnorderedSet(int capacity) {
    super(capacity);
  }

  public UnorderedSet(int capacity, float loadFactor) {
    super(capacity, loadFactor);
  }

  public UnorderedSet(Collection<? extends E> elements) {
    super(elements);
  }
}
