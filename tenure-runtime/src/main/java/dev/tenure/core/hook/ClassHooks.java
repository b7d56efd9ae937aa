package dev.tenure.core.hook;

import org.jspecify.annotations.Nullable;

/**
 * Makes the reflective class tests of rewritten application code agree with {@code instanceof} and
 * casts, as {@link CollectionHooks} decides those. Nothing else should call these methods.
 */
public final class ClassHooks {
  private ClassHooks() {}

  @Replaces(Class.class)
  public static boolean isInstance(Class<?> type, @Nullable Object value) {
    return CollectionHooks.isInstance(value, type);
  }

  @Replaces(Class.class)
  public static @Nullable Object cast(Class<?> type, @Nullable Object value) {
    CollectionHooks.checkClassTest(value, type);
    return type.cast(value);
  }
}
