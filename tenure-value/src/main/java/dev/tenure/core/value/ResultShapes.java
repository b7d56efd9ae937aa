package dev.tenure.core.value;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;

/**
 * Keeps the class of a result's container whose codec is that of a supertype. A type argument that
 * the codec does not know may declare that class, and the caller then casts to it.
 */
final class ResultShapes {
  private ResultShapes() {}

  /**
   * Writes the shape of {@code value}, if it is a container whose tag implies another class. Its
   * codec writes the shape of a comparator.
   */
  static void writeShape(Object value, ValueWriter writer) {
    if (value instanceof EnumSet || value instanceof EnumMap || value instanceof ArrayDeque) {
      ShapeClassifier.classifyCopy(value).writePrefix(writer);
    }
  }

  /** Returns whether a client can sort the keys of {@code container}, which has {@code shape}. */
  static boolean canSendComparator(Object container, ContainerShape shape, ValueCodec keyCodec) {
    return JdkComparators.isStorable(shape.comparator())
        && (hasOnlyScalarKeys(container) || TypeSurvey.of(keyCodec).getMemberClasses().isEmpty());
  }

  /** Returns whether a sorted set or map occurs in the arguments of {@code type}. */
  static boolean hasSortedArgument(ValueType type) {
    return type.arguments().stream()
        .anyMatch(argument ->
            SortedSet.class.isAssignableFrom(argument.rawClass())
                || SortedMap.class.isAssignableFrom(argument.rawClass())
                || hasSortedArgument(argument));
  }

  /** Other keys may hold contexts, which a client cannot compare. */
  private static boolean hasOnlyScalarKeys(Object container) {
    Collection<?> keys =
        container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container;
    return keys.stream()
        .allMatch(
            key -> key == null || key instanceof Enum || ClassCatalog.isJdkClass(key.getClass()));
  }
}
