package dev.tenure.core.value;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.SortedMap;
import java.util.SortedSet;

/** How a set or map orders its keys, which is part of its stored value. */
enum Ordering {
  UNORDERED(Tag.UNORDERED_SET, Tag.UNORDERED_MAP),
  LINKED(Tag.LINKED_SET, Tag.LINKED_MAP),
  SORTED(Tag.SORTED_SET, Tag.SORTED_MAP);

  final int setTag;
  final int mapTag;

  Ordering(int setTag, int mapTag) {
    this.setTag = setTag;
    this.mapTag = mapTag;
  }

  /**
   * Returns the ordering with which {@code container}, a set or map of {@code type}, is written.
   */
  static Ordering classifyContainer(Object container, ValueType type, ValueWriter.Purpose purpose) {
    boolean hasComparator =
        (container instanceof SortedSet<?> set && set.comparator() != null)
            || (container instanceof SortedMap<?, ?> map && map.comparator() != null);
    if (hasComparator) {
      boolean isDeclaredSorted =
          SortedSet.class.isAssignableFrom(type.rawClass())
              || SortedMap.class.isAssignableFrom(type.rawClass());
      if (purpose == ValueWriter.Purpose.RESULT && !isDeclaredSorted) {
        return LINKED;
      }
      throw new InvalidValueException(
          "a " + type + " with a comparator is not a value; use the natural order or a List");
    }
    if (purpose == ValueWriter.Purpose.KEY
        || container instanceof UnorderedSet
        || container instanceof UnorderedMap) {
      return UNORDERED;
    } else if (container instanceof SortedSet
        || container instanceof SortedMap
        || container instanceof EnumSet
        || container instanceof EnumMap) {
      return SORTED;
    }
    return container instanceof SequencedSet || container instanceof SequencedMap
        ? LINKED
        : UNORDERED;
  }
}
