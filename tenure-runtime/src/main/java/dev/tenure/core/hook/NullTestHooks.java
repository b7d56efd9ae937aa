package dev.tenure.core.hook;

import dev.tenure.core.value.FieldView;
import java.util.Comparator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The static methods through which the null tests of rewritten application code see an unassigned
 * collection field as null. Nothing else should call them.
 */
public final class NullTestHooks {
  private static final Class<?> NULL_COMPARATOR_CLASS = Comparator.nullsFirst(null).getClass();

  private NullTestHooks() {}

  /** Precedes a null test, for which a collection field that was never assigned is null. */
  public static @Nullable Object hideUnassigned(@Nullable Object value) {
    return value instanceof FieldView view && view.isUnassigned() ? null : value;
  }

  /** Returns the second operand of a comparison: {@code first} if both stand for null. */
  public static @Nullable Object unifyNullOperands(
      @Nullable Object second, @Nullable Object first) {
    return hideUnassigned(first) == null && hideUnassigned(second) == null ? first : second;
  }

  /**
   * Wraps the argument of {@code Optional.map}. A program that never tests a field for null may
   * rely on a present, empty collection.
   */
  public static Function<Object, @Nullable Object> wrapMapper(
      Function<Object, @Nullable Object> mapper) {
    return mapper.andThen(value ->
        value instanceof FieldView view && view.isTestedForNull() ? hideUnassigned(value) : value);
  }

  /** Wraps {@code comparator} if it is the result of {@code nullsFirst} or {@code nullsLast}. */
  public static Comparator<@Nullable Object> wrapKeyComparator(
      Comparator<@Nullable Object> comparator) {
    return NULL_COMPARATOR_CLASS.isInstance(comparator)
        ? (first, second) -> comparator.compare(hideUnassigned(first), hideUnassigned(second))
        : comparator;
  }
}
