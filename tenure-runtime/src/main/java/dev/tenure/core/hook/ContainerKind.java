package dev.tenure.core.hook;

import dev.tenure.core.value.ClassCatalog;
import dev.tenure.core.value.UnorderedMap;
import dev.tenure.core.value.UnorderedSet;
import dev.tenure.core.value.Wrapper;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.regex.Pattern;

/** What the runtime may ask a collection or map, to estimate the cost of a library call. */
enum ContainerKind {
  /** A JDK class that holds its elements, or a view of one. It has a size and can be iterated. */
  PLAIN,
  /** The application's subclass of a plain class. Iterating it could run application code. */
  SUBCLASS,
  /** A tracked collection, whose size would be a read, or the application's own implementation. */
  SELF_COUNTING,
  /** A JDK view or a subclass with its own {@code size()}, which may run application code. */
  VIEW;

  private static final Pattern PLAIN_CLASSES =
      Pattern.compile(
          """
          (?x) java[.]util[.]( Collections[$](CopiesList|(Empty|Singleton)(List|Map|Set))
          | ( Array(Deque|List|s) | (Linked)?Hash(Map|Set) | Tree(Map|Set) | LinkedList | EnumMap
            | (Jumbo|Regular)EnumSet | ImmutableCollections | PriorityQueue | Stack | Vector
            | stream[.]Collectors )([$].*)? )
          """);

  private static final ClassValue<ContainerKind> KINDS =
      new ClassValue<>() {
        @Override
        protected ContainerKind computeValue(Class<?> type) {
          if (type == UnorderedMap.class || type == UnorderedSet.class) {
            return PLAIN;
          } else if (ClassCatalog.isJdkClass(type)) {
            return PLAIN_CLASSES.matcher(type.getName()).matches() ? PLAIN : VIEW;
          }
          Class<?> base = type;
          while (!ClassCatalog.isJdkClass(base)) {
            base = base.getSuperclass();
          }
          if (base == Object.class || Modifier.isAbstract(base.getModifiers())) {
            return SELF_COUNTING;
          }
          return overridesSize(type) ? VIEW : SUBCLASS;
        }
      };

  /** Returns the kind of {@code container}, or of what it wraps if it is a {@link Wrapper}. */
  static ContainerKind of(Object container) {
    ContainerKind kind = KINDS.get(container.getClass());
    return kind == VIEW ? KINDS.get(Wrapper.unwrapContainer(container).getClass()) : kind;
  }

  static boolean isContainer(Object object) {
    return object instanceof Collection || object instanceof Map;
  }

  static int getSize(Object container) {
    return container instanceof Map<?, ?> map ? map.size() : ((Collection<?>) container).size();
  }

  /** Returns zero for a container that is, or may delegate to, a self-counting one. */
  static int getUncountedSize(Object container) {
    ContainerKind kind = of(container);
    return kind == PLAIN || kind == SUBCLASS ? getSize(container) : 0;
  }

  private static boolean overridesSize(Class<?> type) {
    return Arrays.stream(type.getMethods())
        .anyMatch(method ->
            method.getName().equals("size")
                && !ClassCatalog.isJdkClass(method.getDeclaringClass()));
  }
}
