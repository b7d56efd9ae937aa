package dev.tenure.core.value;

import dev.tenure.core.value.ContainerShape.Implementation;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a sorted set or map whose keys hold contexts, where those are placeholders and cannot be
 * compared. The keys keep the order in which the node wrote them.
 */
final class SortedResults {
  private static final Class<?> REVERSED_CLASS = new NodeOrder(List.of()).reversed().getClass();

  private SortedResults() {}

  static boolean needsNodeOrder(ContainerCodec codec, int tag, ValueReader reader) {
    return (tag == Tag.SORTED_SET || tag == Tag.SORTED_MAP)
        && !reader.resolver.hasContextState()
        && !TypeSurvey.of(codec.keyCodec).listDeclaredContextClasses().isEmpty();
  }

  static Object readContainer(ContainerCodec codec, int tag, ValueReader reader) {
    Object container = codec.readContent(tag, Implementation.INSERTION_ORDER.getShape(), reader);
    Collection<?> keys =
        container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container;
    if (codec.isDeclaredAs(SortedSet.class)) {
      SortedSet<Object> set = new TreeSet<>(new NodeOrder(keys));
      set.addAll(keys);
      return set;
    } else if (codec.isDeclaredAs(SortedMap.class)) {
      SortedMap<Object, Object> map = new TreeMap<>(new NodeOrder(keys));
      map.putAll((Map<?, ?>) container);
      return map;
    }
    return container;
  }

  /** Returns the comparator that {@code comparator} stands for on a node. Null is natural order. */
  static @Nullable Comparator<?> resolveComparator(@Nullable Comparator<?> comparator) {
    if (comparator instanceof NodeOrder) {
      return null;
    }
    boolean isReversed =
        comparator != null
            && comparator.getClass() == REVERSED_CLASS
            && comparator.reversed() instanceof NodeOrder;
    return isReversed ? Comparator.reverseOrder() : comparator;
  }

  /** The natural order of the keys, as a node has determined it. */
  private static final class NodeOrder implements Comparator<Object> {
    private final Map<Object, Integer> indexes = new HashMap<>();

    NodeOrder(Collection<?> keys) {
      keys.forEach(key -> indexes.put(key, indexes.size()));
    }

    /** Any other key is compared as usual, which throws if that needs the state of a context. */
    @Override
    @SuppressWarnings("unchecked") // The node sorted the keys in their natural order.
    public int compare(Object first, Object second) {
      Integer firstIndex = indexes.get(first);
      Integer secondIndex = indexes.get(second);
      return firstIndex == null || secondIndex == null
          ? ((Comparable<Object>) first).compareTo(second)
          : firstIndex.compareTo(secondIndex);
    }
  }
}
