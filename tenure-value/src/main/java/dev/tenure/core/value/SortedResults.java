package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.ContainerShape.Implementation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a sorted set, sorted map or priority queue whose keys hold contexts, where those are
 * placeholders and cannot be compared. The keys keep the order in which the node wrote them.
 */
final class SortedResults {
  private static final Class<?> REVERSED_CLASS = new NodeOrder(List.of()).reversed().getClass();

  private SortedResults() {}

  static boolean needsNodeOrder(ContainerCodec codec, int tag, ValueReader reader) {
    return (tag == Tag.SORTED_SET
            || tag == Tag.SORTED_MAP
            || (tag == Tag.LIST && codec.isDeclaredAs(PriorityQueue.class)))
        && !reader.resolver.hasContextState()
        && !(codec.keyCodec instanceof ScalarCodec)
        && hasContextKeys(reader.input, tag == Tag.SORTED_MAP);
  }

  /**
   * Returns the elements of the result {@code collection} in the order in which a node writes them.
   */
  static Collection<?> orderElements(ContainerCodec codec, Collection<?> collection) {
    if (collection instanceof PriorityQueue<?> queue
        && !TypeSurvey.of(codec.keyCodec).getMemberClasses().isEmpty()) {
      return Stream.generate(new PriorityQueue<>(queue)::remove).limit(queue.size()).toList();
    }
    return collection;
  }

  /** Scans the content at {@code input} without consuming it. A client cannot list subtypes. */
  private static boolean hasContextKeys(ByteReader input, boolean isMap) {
    ByteReader content =
        new ByteReader(input.getBuffer(), input.getPosition(), input.getRemaining());
    List<ContextKey> contexts = new ArrayList<>();
    for (int remaining = content.readCount(); remaining > 0 && contexts.isEmpty(); remaining--) {
      Members.findValueMembers(content, contexts::add);
      if (isMap) {
        Members.skipValue(content);
      }
    }
    return !contexts.isEmpty();
  }

  static Object readContainer(ContainerCodec codec, int tag, ValueReader reader) {
    if (tag == Tag.LIST) {
      List<?> elements =
          (List<?>) codec.readContent(tag, Implementation.ARRAY_LIST.getShape(), reader);
      // Equal elements of a queue can have different priorities.
      PriorityQueue<Object> queue =
          new PriorityQueue<>(new NodeOrder(elements, new IdentityHashMap<>()));
      queue.addAll(elements);
      return queue;
    }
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
    private final Map<Object, Integer> indexes;

    NodeOrder(Collection<?> keys) {
      this(keys, new HashMap<>());
    }

    /** Fills the empty map {@code indexes}, whose equality decides which keys are known. */
    NodeOrder(Collection<?> keys, Map<Object, Integer> indexes) {
      this.indexes = indexes;
      keys.forEach(key -> indexes.putIfAbsent(key, indexes.size()));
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
