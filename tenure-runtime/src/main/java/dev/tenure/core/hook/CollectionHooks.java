package dev.tenure.core.hook;

import dev.tenure.core.value.ContainerOrigin;
import dev.tenure.core.value.ContainerShape;
import dev.tenure.core.value.FieldView;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.Projection;
import dev.tenure.core.value.TiedContainer;
import dev.tenure.core.value.UnorderedMap;
import dev.tenure.core.value.UnorderedSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The static methods through which rewritten application code sees the runtime's collections as
 * those that it created. Nothing else should call them.
 */
public final class CollectionHooks {
  private static final Projection[] PROJECTIONS = Projection.values();

  private CollectionHooks() {}

  /** Follows a call that returned {@code view} of {@code source}, if the code might store it. */
  public static void noteView(
      Object source, @Nullable Object view, int projectionOrdinal, int firstIndex) {
    if (view != null) {
      ContainerOrigin.recordView(source, view, PROJECTIONS[projectionOrdinal], firstIndex);
    }
  }

  /** Replaces {@code instanceof} for the JDK's collection types. */
  public static boolean isInstance(@Nullable Object value, Class<?> type) {
    Object visibleValue = NullTestHooks.hideUnassigned(value);
    return visibleValue != null && type.isAssignableFrom(getPlainClass(visibleValue));
  }

  /** Precedes a cast or a type pattern, and rejects the event if Java would decide otherwise. */
  public static void checkClassTest(@Nullable Object value, Class<?> type) {
    if (value != null && type.isInstance(value) != type.isAssignableFrom(getPlainClass(value))) {
      String name = type.getSimpleName();
      throw new InvalidValueException(
          value instanceof FieldView view
              ? view.getFieldName()
                  + " cannot be cast to "
                  + name
                  + "; use its interface, or declare the field "
                  + name
              : "a " + getPlainClass(value).getSimpleName() + " cannot be matched against " + name);
    }
  }

  /**
   * Precedes {@code first == second}, and rejects the event if they may be copies of one object.
   * Only an unmodifiable container can be stored in several locations, and each decodes its own
   * copy.
   */
  @SuppressWarnings("ReferenceEquality")
  public static void checkComparison(@Nullable Object first, @Nullable Object second) {
    if (first == null || second == null || first == second) {
      return;
    }
    if (first instanceof Optional && first.equals(second)) {
      throw new InvalidValueException(
          "two equal instances of Optional are compared with ==, but a stored Optional does not keep its identity; compare them with equals");
    }
    if (isUnmodifiable(first) && isUnmodifiable(second) && mayHaveSameContent(first, second)) {
      throw new InvalidValueException(
          "two unmodifiable collections with equal content are compared with ==, but a stored"
              + " collection does not keep its identity; compare them with equals");
    }
    RunScope.getCurrent().getHandler().checkIdentityComparison(first, second);
  }

  /** Like {@link #checkComparison}, where {@code equals} decides for instances of {@code type}. */
  public static void checkShortcut(@Nullable Object first, @Nullable Object second, Class<?> type) {
    if (!isInstance(first, type) || !isInstance(second, type)) {
      checkComparison(first, second);
    }
  }

  private static boolean isUnmodifiable(Object value) {
    return (value instanceof Collection || value instanceof Map)
        && ContainerOrigin.traceContainer(value).isUnmodifiable();
  }

  private static boolean mayHaveSameContent(Object first, Object second) {
    return (first instanceof List || first instanceof Set || first instanceof Map)
        ? first.equals(second)
        : second instanceof Collection<?> other && ((Collection<?>) first).size() == other.size();
  }

  /** Replaces {@link Object#getClass}. */
  public static Class<?> getPlainClass(Object value) {
    Class<?> type = value.getClass();
    if (type == UnorderedMap.class || type == UnorderedSet.class) {
      return type == UnorderedMap.class ? HashMap.class : HashSet.class;
    }
    ContainerShape shape =
        switch (value) {
          case FieldView view -> view.findShape();
          case TiedContainer tied -> tied.findShape();
          default -> null;
        };
    if (shape == null) {
      return type;
    }
    return switch (shape.implementation()) {
      case LINKED_LIST -> LinkedList.class;
      case ARRAY_DEQUE -> ArrayDeque.class;
      case HASH -> value instanceof Map ? HashMap.class : HashSet.class;
      case INSERTION_ORDER, ACCESS_ORDER ->
          value instanceof Map ? LinkedHashMap.class : LinkedHashSet.class;
      case TREE -> value instanceof Map ? TreeMap.class : TreeSet.class;
      default -> ArrayList.class;
    };
  }
}
