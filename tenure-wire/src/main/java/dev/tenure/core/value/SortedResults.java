package dev.tenure.core.value;

import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.value.ContainerShape.Implementation;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decodes a sorted set or map whose keys hold contexts, where those are placeholders and cannot be
 * compared. The keys keep the order in which the node wrote them.
 */
final class SortedResults {
  private SortedResults() {}

  static boolean needsNodeOrder(ContainerCodec codec, int tag, ValueReader reader) {
    return (tag == Tag.SORTED_SET || tag == Tag.SORTED_MAP)
        && !reader.resolver.hasContextState()
        && !TypeSurvey.of(codec.keyCodec).listDeclaredContextClasses().isEmpty();
  }

  static Object readContainer(ContainerCodec codec, int tag, ValueReader reader) {
    int encodedCount = reader.peekCount();
    Object container = codec.readContent(tag, Implementation.INSERTION_ORDER.getShape(), reader);
    Collection<?> keys =
        container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container;
    if (keys.size() != encodedCount) {
      throw new MalformedDataException(
          "only %d of the %d keys of a %s are distinct without the state of their contexts"
              .formatted(keys.size(), encodedCount, codec.getType()));
    }
    if (codec.isDeclaredAs(SortedSet.class)) {
      SortedSet<Object> set = new TreeSet<>(createComparator(keys));
      set.addAll(keys);
      return set;
    } else if (codec.isDeclaredAs(SortedMap.class)) {
      SortedMap<Object, Object> map = new TreeMap<>(createComparator(keys));
      map.putAll((Map<?, ?>) container);
      return map;
    }
    return container;
  }

  /** Any other key is compared as usual, which throws if that needs the state of a context. */
  @SuppressWarnings("unchecked") // The node sorted the keys in their natural order.
  private static Comparator<Object> createComparator(Collection<?> keys) {
    Map<Object, Integer> indexes = new HashMap<>();
    keys.forEach(key -> indexes.put(key, indexes.size()));
    return (first, second) -> {
      Integer firstIndex = indexes.get(first);
      Integer secondIndex = indexes.get(second);
      return firstIndex == null || secondIndex == null
          ? ((Comparable<Object>) first).compareTo(second)
          : firstIndex.compareTo(secondIndex);
    };
  }
}
