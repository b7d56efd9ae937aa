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
  static Ordering selectOrdering(Object container, ValueType type, ValueWriter.Purpose purpose) {
    if (!hasComparator(container)) {
      return purpose == ValueWriter.Purpose.KEY ? UNORDERED : classifyContainer(container);
    }
    boolean isDeclaredSorted =
        SortedSet.class.isAssignableFrom(type.rawClass())
            || SortedMap.class.isAssignableFrom(type.rawClass());
    if (purpose == ValueWriter.Purpose.RESULT && !isDeclaredSorted) {
      return LINKED;
    }
    throw new InvalidValueException(
        "a " + type + " with a comparator is not a value; use the natural order or a List");
  }

  static boolean hasComparator(Object container) {
    return (container instanceof SortedSet<?> set && set.comparator() != null)
        || (container instanceof SortedMap<?, ?> map && map.comparator() != null);
  }

  static Ordering classifyContainer(Object container) {
    return switch (container) {
      case UnorderedSet<?> _, UnorderedMap<?, ?> _ -> UNORDERED;
      case SortedSet<?> _, SortedMap<?, ?> _, EnumSet<?> _, EnumMap<?, ?> _ -> SORTED;
      case SequencedSet<?> _, SequencedMap<?, ?> _ -> LINKED;
      default -> UNORDERED;
    };
  }
}
