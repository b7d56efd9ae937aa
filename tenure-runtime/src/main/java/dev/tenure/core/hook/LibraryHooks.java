package dev.tenure.core.hook;

import java.lang.reflect.Array;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Spliterator;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The checks that keep an application with libraries within the class rules where its load could
 * not decide them. Only rewritten code calls these methods. A parameter {@code caller} is a class
 * of the application.
 */
public final class LibraryHooks {
  private LibraryHooks() {}

  /** Rejects the event with {@code message}. No handler of the application receives it. */
  public static RuntimeException rejectEvent(String message) {
    throw RunScope.getCurrent().reject(new UnsupportedOperationException(message));
  }

  /** Precedes a write to an element or a field of {@code target}. */
  public static void checkWrite(@Nullable Object target, Class<?> caller) {
    String path = findFrozenPath(target, caller);
    if (path != null) {
      throw rejectEvent(
          "the event modifies "
              + path
              + ", or passes it to a JDK method that can: static state is neither replicated nor rolled back; use a copy, or move it to a context");
    }
  }

  public static boolean isFrozen(@Nullable Object target, Class<?> caller) {
    return findFrozenPath(target, caller) != null;
  }

  /** Wraps the argument of {@code toArray}, which writes to the result of {@code generator}. */
  public static IntFunction<?> checkGenerator(IntFunction<?> generator, Class<?> caller) {
    Objects.requireNonNull(generator);
    return length -> {
      Object array = generator.apply(length);
      checkWrite(array, caller);
      return array;
    };
  }

  /** Returns whether {@code object} is {@link Collections#emptyList} or one of its siblings. */
  @SuppressWarnings("ReferenceEquality") // Any empty collection equals these.
  public static boolean isEmptyConstant(@Nullable Object object) {
    return object == Collections.emptyList()
        || object == Collections.emptySet()
        || object == Collections.emptyMap();
  }

  /** For a library whose use of the map is known to include no iteration. */
  public static IdentityHashMap<?, ?> createIdentityMap() {
    return new IdentityHashMap<>();
  }

  /** Replaces {@link StreamSupport#stream(Spliterator, boolean)} in a library. */
  public static Stream<?> createStream(Spliterator<?> source, boolean isParallel) {
    if (isParallel) {
      throw rejectEvent("a library creates a parallel stream, but an event runs on one thread");
    }
    return StreamSupport.stream(source, false);
  }

  @Replaces(Array.class)
  public static Object newInstance(Class<?> componentType, int length) {
    Hooks.countArray(
        length, componentType.isPrimitive() ? Long.BYTES : Integer.BYTES, RunScope.getCurrent());
    return Array.newInstance(componentType, length);
  }

  private static @Nullable String findFrozenPath(@Nullable Object target, Class<?> caller) {
    return ((FrozenObjects.Owner) caller.getClassLoader()).getFrozenObjects().findPath(target);
  }
}
