package dev.tenure.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Calls every method of the tracked interfaces, and of the views and iterators that those return,
 * on a tracked collection and on its {@code java.util} counterpart. The methods are found by
 * reflection, so one that a later JDK adds is compared too.
 */
class CollectionInterfacesTest {
  private static final int SIZE = 4;
  private static final int NO_TRIGGER = -1;
  private static final Integer ABSENT_ELEMENT = 9;

  @SuppressWarnings({"ImmutableEnumChecker", "JdkObsolete"}) // The factories have no state.
  enum Subject {
    HASH_MAP("numberMap", Map.class, HashMap::new),
    TREE_MAP("sortedNumberMap", NavigableMap.class, TreeMap::new),
    HASH_SET("numberSet", Set.class, HashSet::new),
    TREE_SET("sortedSet", NavigableSet.class, TreeSet::new),
    ARRAY_LIST("numberList", List.class, ArrayList::new),
    LINKED_LIST("numberList", List.class, LinkedList::new),
    ARRAY_DEQUE("numberDeque", Deque.class, ArrayDeque::new),
    LINKED_DEQUE("numberDeque", Deque.class, LinkedList::new);

    final String fieldName;
    final Class<?> type;
    final Supplier<Object> factory;

    Subject(String fieldName, Class<?> type, Supplier<Object> factory) {
      this.fieldName = fieldName;
      this.type = type;
      this.factory = factory;
    }
  }

  /** Stands for a function argument, and says what it does when it receives the trigger. */
  private enum Callback {
    ADDS,
    REMOVES,
    THROWS
  }

  private record Call(Method method, List<Object> arguments) {
    @Override
    public String toString() {
      return method.getName() + arguments;
    }
  }

  /** Applies {@code chain} to the numbers below {@code size}. */
  private record Case(Subject subject, int size, List<Call> chain, int trigger) {
    boolean hasCallback(Callback callback) {
      return chain.getLast().arguments().contains(callback);
    }

    boolean hasCall(String methodName) {
      return chain.stream().anyMatch(call -> call.method().getName().equals(methodName));
    }
  }

  /** {@code visited} has the arguments of each call of a {@link Callback}. */
  private record Outcome(String result, List<String> visited, String content) {
    boolean isException() {
      return result.endsWith("Exception");
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyMethodBehavesAsInTheJdk(Subject subject) throws ReflectiveOperationException {
    List<Case> cases = new ArrayList<>();
    for (List<Call> chain : listChains(subject.type, 1).toList()) {
      cases.add(new Case(subject, 0, chain, NO_TRIGGER));
      cases.add(new Case(subject, SIZE, chain, NO_TRIGGER));
      if (chain.getLast().arguments().stream().anyMatch(Callback.class::isInstance)) {
        IntStream.range(0, SIZE)
            .forEach(trigger -> cases.add(new Case(subject, SIZE, chain, trigger)));
      }
    }
    List<String> differences = new ArrayList<>();
    for (Case testCase : cases) {
      Outcome expected = runOnJdk(testCase, testCase.trigger());
      Outcome actual = runOnTracked(testCase);
      if (!actual.equals(expected) && !isUnspecified(testCase, expected, actual)) {
        differences.add("%n%s: expected %s, got %s".formatted(testCase, expected, actual));
      }
    }

    assertThat(cases).hasSizeGreaterThan(subject.type.getMethods().length);
    assertThat(differences).isEmpty();
  }

  /**
   * Returns whether the interfaces allow both outcomes. The detection of a concurrent modification
   * is unspecified, but a tracked collection must not skip an element that the JDK reports.
   */
  private static boolean isUnspecified(Case testCase, Outcome expected, Outcome actual)
      throws ReflectiveOperationException {
    if (testCase.trigger() == NO_TRIGGER) {
      return false;
    } else if (testCase.hasCallback(Callback.THROWS)) {
      // The sublist of an ArrayList removes nothing if the filter throws.
      return testCase.hasCall("subList")
          && testCase.hasCall("removeIf")
          && actual.result().equals(expected.result());
    } else if (testCase.hasCall("replaceAll")
        && testCase.subject() == Subject.TREE_MAP
        && !expected.isException()) {
      // After a removal, a view of a TreeMap assigns the new value to the next key.
      return actual.result().equals(expected.result())
          && actual.visited().equals(expected.visited());
    }
    List<String> allElements = runOnJdk(testCase, NO_TRIGGER).visited();
    boolean isDetected =
        actual.result().equals(ConcurrentModificationException.class.getSimpleName());
    boolean forbidsInterference = testCase.hasCall("spliterator") || testCase.hasCall("removeIf");
    return expected.isException()
        ? isDetected || (!actual.isException() && actual.visited().equals(allElements))
        : isDetected && (forbidsInterference || !expected.visited().equals(allElements));
  }

  private static Outcome runOnJdk(Case testCase, int trigger) throws ReflectiveOperationException {
    return runChain(createContainer(testCase), testCase.chain(), trigger);
  }

  private static Outcome runOnTracked(Case testCase) throws ReflectiveOperationException {
    try (WarehouseHost host = new WarehouseHost()) {
      String fieldName = testCase.subject().fieldName;
      host.assignField(fieldName, createContainer(testCase));
      host.commitEvent();
      return runChain(host.getView(fieldName), testCase.chain(), testCase.trigger());
    }
  }

  /**
   * Lists the calls of each method of {@code type}. A call that returns an iterator is continued by
   * each of its methods, and so are up to {@code viewDepth} calls that return a view.
   */
  private static Stream<List<Call>> listChains(Class<?> type, int viewDepth) {
    return Arrays.stream(type.getMethods())
        .filter(method -> !Modifier.isStatic(method.getModifiers()) && !method.isBridge())
        .filter(method -> isSpecified(type, method.getName()))
        .sorted(Comparator.comparing(Method::toString))
        .flatMap(method -> listCalls(method).stream())
        .flatMap(call -> {
          Class<?> resultType = call.method().getReturnType();
          boolean isView =
              Collection.class.isAssignableFrom(resultType)
                  || Map.class.isAssignableFrom(resultType);
          Stream<List<Call>> continuations =
              isIterator(resultType) || (isView && viewDepth > 0)
                  ? listChains(resultType, viewDepth - 1)
                  : Stream.empty();
          return Stream.concat(Stream.of(List.<Call>of()), continuations)
              .map(rest -> Stream.concat(Stream.of(call), rest.stream()).toList());
        });
  }

  /** Excludes identity hashes, and the estimates and splits of a spliterator. */
  private static boolean isSpecified(Class<?> type, String methodName) {
    if (type == Spliterator.class) {
      return methodName.equals("tryAdvance") || methodName.equals("forEachRemaining");
    }
    return !methodName.equals("hashCode")
        || Stream.of(List.class, Set.class, Map.class)
            .anyMatch(base -> base.isAssignableFrom(type));
  }

  private static boolean isIterator(Class<?> type) {
    return Iterator.class.isAssignableFrom(type) || type == Spliterator.class;
  }

  private static List<Call> listCalls(Method method) {
    List<List<Object>> combinations = List.of(List.of());
    for (Class<?> parameterType : method.getParameterTypes()) {
      combinations =
          combinations.stream()
              .flatMap(prefix ->
                  listArguments(parameterType).stream()
                      .map(last -> Stream.concat(prefix.stream(), Stream.of(last)).toList()))
              .toList();
    }
    return combinations.stream().map(arguments -> new Call(method, arguments)).toList();
  }

  private static List<Object> listArguments(Class<?> type) {
    if (type == int.class) {
      return List.of(-1, 0, 1, 4);
    } else if (type == boolean.class) {
      return List.of(false, true);
    } else if (type == Object.class) {
      return List.of(1, ABSENT_ELEMENT);
    } else if (type == Collection.class) {
      return List.of(List.of(), List.of(1, 3), List.of(ABSENT_ELEMENT, 0, 0));
    } else if (type == Map.class) {
      return List.of(Map.of(), new TreeMap<>(Map.of(1, 5, ABSENT_ELEMENT, 6)));
    } else if (type == Object[].class) {
      return List.of(0, 6);
    } else if (type == IntFunction.class) {
      return List.of((IntFunction<Object[]>) Object[]::new);
    } else if (type == Comparator.class) {
      return List.of(Comparator.reverseOrder());
    }
    assertThat(type).hasAnnotation(FunctionalInterface.class);
    return List.of((Object[]) Callback.values());
  }

  @SuppressWarnings("unchecked") // Every subject holds integers.
  private static Object createContainer(Case testCase) {
    Object container = testCase.subject().factory.get();
    for (int number = 0; number < testCase.size(); number++) {
      if (container instanceof Map) {
        ((Map<Integer, Integer>) container).put(number, number);
      } else {
        ((Collection<Integer>) container).add(number);
      }
    }
    return container;
  }

  private static Outcome runChain(Object container, List<Call> chain, int trigger)
      throws ReflectiveOperationException {
    List<String> visited = new ArrayList<>();
    Object view = container;
    Object result = container;
    String description;
    try {
      for (Call call : chain) {
        view = result instanceof Collection || result instanceof Map ? result : view;
        if (call.method().getDeclaringClass() != Spliterator.class
            && result instanceof Iterator<?> iterator
            && iterator.hasNext()) {
          // The methods that change an element need a current one.
          iterator.next();
        }
        result = call.method().invoke(result, createArguments(call, view, trigger, visited));
      }
      description = describeValue(result);
    } catch (InvocationTargetException e) {
      description = describeException(e.getCause());
    }
    // Unlike toString, toArray also works for an ArrayDeque that a callback has corrupted.
    Collection<?> content =
        container instanceof Map<?, ?> map ? map.entrySet() : (Collection<?>) container;
    return new Outcome(description, visited, Arrays.toString(content.toArray()));
  }

  private static Object[] createArguments(
      Call call, Object view, int trigger, List<String> visited) {
    Class<?>[] types = call.method().getParameterTypes();
    return IntStream.range(0, types.length)
        .mapToObj(index ->
            switch (call.arguments().get(index)) {
              case Callback callback ->
                  createFunction(types[index], callback, view, trigger, visited);
              case Integer length when types[index].isArray() -> new Object[length];
              case Object argument -> argument;
            })
        .toArray();
  }

  private static Object createFunction(
      Class<?> type, Callback callback, Object view, int trigger, List<String> visited) {
    return Proxy.newProxyInstance(
        CollectionInterfacesTest.class.getClassLoader(),
        new Class<?>[] {type},
        (_, _, arguments) -> {
          visited.add(Arrays.toString(arguments));
          Object element = arguments[0];
          int number =
              (Integer) (element instanceof Map.Entry<?, ?> entry ? entry.getKey() : element);
          if (number == trigger) {
            switch (callback) {
              case ADDS -> addElement(view);
              case REMOVES ->
                  (view instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) view)
                      .remove(element);
              case THROWS -> throw new ArithmeticException();
            }
          }
          return type == Predicate.class ? (Object) (number == 1) : (Object) (number + 10);
        });
  }

  @SuppressWarnings("unchecked") // Every subject holds integers.
  private static void addElement(Object view) {
    if (view instanceof Map) {
      ((Map<Integer, Integer>) view).put(SIZE, SIZE);
    } else {
      ((Collection<Integer>) view).add(SIZE);
    }
  }

  private static String describeValue(@Nullable Object value) {
    List<@Nullable Object> elements = new ArrayList<>();
    switch (value) {
      case Iterator<?> iterator -> iterator.forEachRemaining(elements::add);
      case Spliterator<?> spliterator -> spliterator.forEachRemaining(elements::add);
      // A tracked collection belongs to one thread, and the class rules refuse parallel streams.
      case Stream<?> stream -> elements.addAll(stream.sequential().toList());
      case Object[] array -> elements.addAll(Arrays.asList(array));
      case null, default -> elements.add(value);
    }
    return elements.toString();
  }

  /** The interfaces specify {@link IndexOutOfBoundsException}, and not its subclasses. */
  private static String describeException(@Nullable Throwable thrown) {
    assertThat(thrown).isInstanceOf(RuntimeException.class);
    return thrown instanceof IndexOutOfBoundsException
        ? IndexOutOfBoundsException.class.getSimpleName()
        : Objects.requireNonNull(thrown).getClass().getSimpleName();
  }
}
