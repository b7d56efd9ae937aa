package dev.tenure.core.value;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A client's copy of a sorted set or map whose comparator could not be sent. It has the same order
 * and finds equal keys. Looking up any other key throws, since the comparator may have matched it.
 */
sealed interface ComparatorlessCopy {
  @SuppressWarnings("unchecked") // The codecs create containers of objects.
  static Object wrapContainer(Object container) {
    return container instanceof Map<?, ?> map
        ? new CopiedMap((SequencedMap<@Nullable Object, @Nullable Object>) map)
        : new CopiedSet((SequencedSet<@Nullable Object>) container);
  }

  private static boolean requireKey(Set<?> keys, @Nullable Object key) {
    if (!keys.isEmpty() && !keys.contains(key)) {
      throw new UnsupportedOperationException(
          "the result has no key that equals "
              + key
              + ", and the comparator that may match it stayed on the node; look it up in the event, or copy the result to a collection of your own");
    }
    return !keys.isEmpty();
  }

  /** The copy of a set. */
  final class CopiedSet extends AbstractSet<@Nullable Object>
      implements SequencedSet<@Nullable Object>, ComparatorlessCopy {
    private final SequencedSet<@Nullable Object> elements;

    private CopiedSet(SequencedSet<@Nullable Object> elements) {
      this.elements = elements;
    }

    @Override
    public Iterator<@Nullable Object> iterator() {
      return elements.iterator();
    }

    @Override
    public int size() {
      return elements.size();
    }

    @Override
    public boolean contains(@Nullable Object element) {
      return requireKey(elements, element);
    }

    @Override
    public boolean add(@Nullable Object element) {
      return elements.add(element);
    }

    @Override
    public void addFirst(@Nullable Object element) {
      elements.addFirst(element);
    }

    @Override
    public void addLast(@Nullable Object element) {
      elements.addLast(element);
    }

    @Override
    public SequencedSet<@Nullable Object> reversed() {
      return new CopiedSet(elements.reversed());
    }

    @Override
    public boolean remove(@Nullable Object element) {
      return contains(element) && elements.remove(element);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return elements.equals(other);
    }

    @Override
    public int hashCode() {
      return elements.hashCode();
    }
  }

  /** The copy of a map. */
  final class CopiedMap extends AbstractMap<@Nullable Object, @Nullable Object>
      implements SequencedMap<@Nullable Object, @Nullable Object>, ComparatorlessCopy {
    private final SequencedMap<@Nullable Object, @Nullable Object> entries;

    private CopiedMap(SequencedMap<@Nullable Object, @Nullable Object> entries) {
      this.entries = entries;
    }

    @Override
    public Set<Entry<@Nullable Object, @Nullable Object>> entrySet() {
      return entries.entrySet();
    }

    @Override
    public Set<@Nullable Object> keySet() {
      return new CopiedSet(entries.sequencedKeySet());
    }

    @Override
    public Collection<@Nullable Object> values() {
      return entries.values();
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
      return requireKey(entries.keySet(), key);
    }

    @Override
    public @Nullable Object get(@Nullable Object key) {
      return containsKey(key) ? entries.get(key) : null;
    }

    @Override
    public @Nullable Object put(@Nullable Object key, @Nullable Object value) {
      return entries.put(key, value);
    }

    @Override
    public @Nullable Object putFirst(@Nullable Object key, @Nullable Object value) {
      return entries.putFirst(key, value);
    }

    @Override
    public @Nullable Object putLast(@Nullable Object key, @Nullable Object value) {
      return entries.putLast(key, value);
    }

    @Override
    public SequencedMap<@Nullable Object, @Nullable Object> reversed() {
      return new CopiedMap(entries.reversed());
    }

    @Override
    public @Nullable Object remove(@Nullable Object key) {
      return containsKey(key) ? entries.remove(key) : null;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Map<?, ?> map && entries.entrySet().equals(map.entrySet());
    }

    @Override
    public int hashCode() {
      return entries.hashCode();
    }
  }
}
