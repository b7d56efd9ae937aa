package dev.tenure.core.value;

import dev.tenure.core.value.ContainerShape.Implementation;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the {@link ContainerShape} of a collection or map, and refuses what it does not know. */
public final class ShapeClassifier {
  private static final Class<?> SET_FROM_MAP_CLASS =
      Collections.newSetFromMap(new HashMap<>()).getClass();
  private static final Class<?> LIFO_QUEUE_CLASS =
      Collections.asLifoQueue(new ArrayDeque<>()).getClass();
  private static final Class<?> ARRAY_VIEW_CLASS = Arrays.asList(1, 2).getClass();

  /** A sorted map's {@code sequencedKeySet()}, which uses the comparator and does not show it. */
  private static final Class<?> KEY_VIEW_CLASS = new TreeMap<>().sequencedKeySet().getClass();

  /** The classes whose nested views have no order. {@code Map.of} uses those of the last. */
  private static final Set<Class<?>> HASH_TABLES =
      Set.of(HashMap.class, ConcurrentHashMap.class, AbstractMap.class);

  /** The classes whose instances have one shape, and are no view of another container. */
  private static final Map<Class<?>, ContainerShape> SHAPES_BY_CLASS = new HashMap<>();

  static {
    addClasses(Implementation.ARRAY_LIST.getShape(), ArrayList.class);
    addClasses(Implementation.LINKED_LIST.getShape(), LinkedList.class);
    addClasses(Implementation.ARRAY_DEQUE.getShape(), ArrayDeque.class);
    addClasses(Implementation.VECTOR.getShape(), Vector.class);
    addClasses(Implementation.STACK.getShape(), Stack.class);
    addClasses(Implementation.ARRAY_VIEW.getShape(), ARRAY_VIEW_CLASS);
    addClasses(Implementation.INSERTION_ORDER.getShape(), LinkedHashSet.class);
    ContainerShape hash = Implementation.HASH.getShape();
    addClasses(hash, UnorderedMap.class, UnorderedSet.class, HashMap.class, HashSet.class);
    addClasses(hash.withWrapper(Wrapper.SET, true), Set.of().getClass(), Set.of(1).getClass());
    addClasses(
        hash.withWrapper(Wrapper.MAP, true),
        Map.of().getClass(),
        Map.of(1, 1).getClass(),
        Stream.empty().collect(Collectors.partitioningBy(unused -> true)).getClass());
    addClasses(
        Implementation.ARRAY_LIST.getShape().withWrapper(Wrapper.LIST, true),
        List.of().getClass(),
        List.of(1).getClass(),
        List.of(1, 2).subList(0, 1).getClass(),
        Collections.nCopies(1, 1).getClass());
    addClasses(
        Implementation.EMPTY.getShape(),
        Collections.emptyList().getClass(),
        Collections.emptySet().getClass(),
        Collections.emptyMap().getClass());
    addClasses(
        Implementation.SINGLETON.getShape(),
        Collections.singletonList(1).getClass(),
        Collections.singleton(1).getClass(),
        Collections.singletonMap(1, 1).getClass());
  }

  private ShapeClassifier() {}

  private static void addClasses(ContainerShape shape, Class<?>... classes) {
    Arrays.stream(classes).forEach(type -> SHAPES_BY_CLASS.put(type, shape));
  }

  /**
   * Returns the shape with which {@code container} behaves the same in later events, provided that
   * nothing else stored is backed by the same container.
   *
   * @throws InvalidValueException if there is none
   */
  public static ContainerShape classifyStored(Object container) {
    ContainerShape shape = SHAPES_BY_CLASS.get(container.getClass());
    if (shape != null) {
      return shape;
    }
    ContainerOrigin origin = ContainerOrigin.traceContainer(container);
    ContainerShape rootShape = classifyRoot(origin.root());
    Object content = Wrapper.unwrapContainer(container);
    boolean isReadOnly = origin.isReadOnly() || (rootShape != null && rootShape.isUnmodifiable());
    if (!isReadOnly && Wrapper.hasCheckedWrapper(container)) {
      throw new InvalidValueException(
          "a checked collection is not a value, because later events would not check its elements;"
              + " store the collection that it wraps");
    } else if (rootShape != null && origin.projections().isEmpty()) {
      shape = rootShape;
    } else if (isReadOnly) {
      checkBehaviorIsInherited(origin.root());
      shape = classifyByInterface(content, rootShape);
    } else if (rootShape != null) {
      shape = classifyModifiableView(content, rootShape, origin.projections());
    }
    if (shape == null) {
      BuiltInClasses.checkContainerClass(origin.root());
      throw new InvalidValueException(
          "a "
              + content.getClass().getName()
              + " is not a value, because it would behave differently in later events; copy it to"
              + " an ArrayList, ArrayDeque, HashMap, TreeMap or another java.util collection");
    }
    checkComparator(shape);
    boolean isWrapped =
        Wrapper.findWrapped(container) != null || (isReadOnly && !shape.isUnmodifiable());
    return isWrapped ? shape.withWrapper(Wrapper.findByInterface(container), isReadOnly) : shape;
  }

  /** Returns the shape of a modifiable copy of {@code container} with the same order. */
  public static ContainerShape classifyCopy(Object container) {
    Object content = Wrapper.unwrapContainer(container);
    if (content instanceof Set && !(container instanceof Set)) {
      return Implementation.ARRAY_LIST.getShape();
    }
    ContainerShape shape = classifyRoot(content);
    if (shape == null) {
      Object root = ContainerOrigin.traceContainer(container).root();
      return classifyByInterface(content, classifyRoot(root));
    }
    return switch (shape.implementation()) {
      case EMPTY, SINGLETON, ARRAY_VIEW ->
          (content instanceof List ? Implementation.ARRAY_LIST : Implementation.HASH).getShape();
      default -> shape.wrapper() == Wrapper.NONE ? shape : shape.withWrapper(Wrapper.NONE, false);
    };
  }

  /**
   * Like {@link #classifyCopy}, for a copy that must also add and poll as {@code queue} does.
   *
   * @throws InvalidValueException if there is no such shape
   */
  static ContainerShape classifyQueueCopy(Object queue) {
    Object content = Wrapper.unwrapContainer(queue);
    if (content instanceof PriorityBlockingQueue<?> heap) {
      return ContainerShape.ofComparator(Implementation.PRIORITY_QUEUE, heap.comparator());
    } else if (LIFO_QUEUE_CLASS.isInstance(content) || content instanceof DelayQueue) {
      throw new InvalidValueException(
          "a "
              + content.getClass().getName()
              + " is not a value, because its copy would be a FIFO queue; use a Deque or a PriorityQueue");
    }
    return classifyCopy(queue);
  }

  static void checkComparator(ContainerShape shape) {
    if (!JdkComparators.isStorable(shape.comparator())) {
      throw new InvalidValueException(
          "a collection with a comparator of the application is not a value; make the elements"
              + " Comparable, or use java.util.Comparator.reverseOrder(), String.CASE_INSENSITIVE_ORDER or a sorted List");
    }
  }

  /**
   * Returns the object whose change would change {@code root}, a container that is no wrapper or
   * view, or null if there is none.
   */
  static @Nullable Object findMutableState(Object root) {
    if (root.getClass() == LinkedHashMap.class) {
      // Its shape takes a slow read of a private field, and is modifiable in either case.
      return root;
    }
    ContainerShape shape = classifyRoot(root);
    if (ARRAY_VIEW_CLASS.isInstance(root)) {
      return ((List<?>) root).isEmpty()
          ? null
          : SerialFields.readField(ARRAY_VIEW_CLASS, "a", root);
    } else if (SET_FROM_MAP_CLASS.isInstance(root)) {
      return SerialFields.readField(SET_FROM_MAP_CLASS, "m", root);
    }
    return shape != null && shape.isUnmodifiable() ? null : root;
  }

  /** Returns the shape of a container that is no wrapper, or null if its class is unknown. */
  private static @Nullable ContainerShape classifyRoot(Object root) {
    ContainerShape shape = SHAPES_BY_CLASS.get(root.getClass());
    if (shape != null) {
      return shape;
    } else if (root instanceof FieldView view) {
      return view.findShape();
    } else if (root instanceof TiedContainer tied) {
      return tied.findShape();
    } else if (!ClassCatalog.isJdkClass(root.getClass())) {
      return null;
    }
    return switch (root) {
      case LinkedHashMap<?, ?> unused ->
          (Boolean) SerialFields.requireField(LinkedHashMap.class, "accessOrder", root)
              ? Implementation.ACCESS_ORDER.getShape()
              : Implementation.INSERTION_ORDER.getShape();
      case TreeMap<?, ?> unused2 -> classifyByInterface(root, null);
      case TreeSet<?> unused3 -> classifyByInterface(root, null);
      case PriorityQueue<?> queue ->
          ContainerShape.ofComparator(
              Implementation.PRIORITY_QUEUE, SortedResults.resolveComparator(queue.comparator()));
      case EnumMap<?, ?> unused4 ->
          ContainerShape.ofEnum(
              (Class<?>) SerialFields.requireField(EnumMap.class, "keyType", root));
      case EnumSet<?> set -> classifyEnumSet(set);
      default -> SET_FROM_MAP_CLASS.isInstance(root) ? classifySetFromMap(root) : null;
    };
  }

  private static @Nullable ContainerShape classifyEnumSet(EnumSet<?> set) {
    EnumSet<?> constants = set.isEmpty() ? EnumSet.complementOf(set) : set;
    return constants.isEmpty()
        ? null
        : ContainerShape.ofEnum(constants.iterator().next().getDeclaringClass());
  }

  private static @Nullable ContainerShape classifySetFromMap(Object set) {
    ContainerShape shape = classifyRoot(SerialFields.requireField(SET_FROM_MAP_CLASS, "m", set));
    return shape == null
            || shape.isUnmodifiable()
            || shape.implementation() == Implementation.ACCESS_ORDER
        ? null
        : shape.withWrapper(Wrapper.SET, false);
  }

  /** Returns the shape that iterates and answers queries as {@code content} does. */
  private static ContainerShape classifyByInterface(
      Object content, @Nullable ContainerShape rootShape) {
    boolean isUnordered =
        rootShape != null
            ? rootShape.implementation() == Implementation.HASH
            : content instanceof FieldView
                || HASH_TABLES.contains(content.getClass().getNestHost());
    return switch (content) {
      case SortedMap<?, ?> map ->
          ContainerShape.ofComparator(
              Implementation.TREE, SortedResults.resolveComparator(map.comparator()));
      case SortedSet<?> set ->
          ContainerShape.ofComparator(
              Implementation.TREE, SortedResults.resolveComparator(set.comparator()));
      case Set<?> keys
          when KEY_VIEW_CLASS.isInstance(keys)
              && rootShape != null
              && rootShape.implementation() == Implementation.TREE ->
          ContainerShape.ofComparator(
              Implementation.TREE, orientComparator(keys, rootShape.comparator()));
      case Object other when other instanceof Map || other instanceof Set ->
          (isUnordered ? Implementation.HASH : Implementation.INSERTION_ORDER).getShape();
      case List<?> unused ->
          (content instanceof Deque ? Implementation.LINKED_LIST : Implementation.ARRAY_LIST)
              .getShape();
      case Deque<?> unused2 -> Implementation.ARRAY_DEQUE.getShape();
      default -> Implementation.ARRAY_LIST.getShape();
    };
  }

  /** Returns {@code comparator} or its reverse, whichever has the order of {@code keys}. */
  @SuppressWarnings({"unchecked", "rawtypes"}) // The keys come from a map with that comparator.
  private static @Nullable Comparator<?> orientComparator(
      Set<?> keys, @Nullable Comparator comparator) {
    Comparator reversed = Collections.reverseOrder(comparator);
    List<?> firstKeys = keys.stream().limit(2).toList();
    return firstKeys.size() == 2 && reversed.compare(firstKeys.get(0), firstKeys.get(1)) < 0
        ? reversed
        : comparator;
  }

  /** Returns null for a view with rules of its own, such as the bounds of a {@code headMap}. */
  private static @Nullable ContainerShape classifyModifiableView(
      Object content, ContainerShape rootShape, List<Projection> projections) {
    if (rootShape.implementation() == Implementation.ARRAY_VIEW) {
      return rootShape;
    } else if (content instanceof Deque) {
      return classifyByInterface(content, rootShape);
    } else if (content instanceof List) {
      // The wrapper hides the class, which is not that of the view.
      return Implementation.ARRAY_LIST.getShape().withWrapper(Wrapper.LIST, false);
    } else if (projections.getLast() == Projection.VALUES) {
      return Implementation.MAP_VALUES.getShape();
    } else if (projections.equals(List.of(Projection.KEYS))) {
      return rootShape.toKeySet();
    }
    boolean isDescending =
        rootShape.implementation() == Implementation.TREE
            && projections.stream().allMatch(Projection.REVERSED::equals);
    return isDescending ? classifyByInterface(content, rootShape) : null;
  }

  /** Refuses a container whose class has methods of the application, which a copy would lack. */
  private static void checkBehaviorIsInherited(Object root) {
    Class<?> type = root.getClass();
    boolean isRuntimeClass = root instanceof FieldView;
    for (; !isRuntimeClass && !ClassCatalog.isJdkClass(type); type = type.getSuperclass()) {
      if (Arrays.stream(type.getDeclaredMethods()).anyMatch(method -> !method.isSynthetic())) {
        BuiltInClasses.checkContainerClass(root);
      }
    }
  }
}
