package dev.tenure.core.value;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The interface of an unmodifiable, synchronized or checked wrapper of {@link Collections}. Stored
 * data depends on the order.
 */
public enum Wrapper {
  NONE,
  COLLECTION,
  SEQUENCED_COLLECTION,
  LIST,
  SET,
  SEQUENCED_SET,
  SORTED_SET,
  NAVIGABLE_SET,
  MAP,
  SEQUENCED_MAP,
  SORTED_MAP,
  NAVIGABLE_MAP;

  /** A superclass of wrappers, and its field that holds the wrapped container. */
  private record BaseClass(Class<?> type, String fieldName, String kind) {}

  private static final ClassValue<Optional<BaseClass>> BASE_CLASSES =
      new ClassValue<>() {
        @Override
        protected Optional<BaseClass> computeValue(Class<?> type) {
          boolean isMap = Map.class.isAssignableFrom(type);
          return Stream.of("Unmodifiable", "Synchronized", "Checked")
              .map(kind ->
                  new BaseClass(
                      SerialFields.loadClass(
                          "java.util.Collections$" + kind + (isMap ? "Map" : "Collection")),
                      isMap ? "m" : "c",
                      kind))
              .filter(base -> base.type().isAssignableFrom(type))
              .findFirst();
        }
      };

  /** Returns the wrapper that has the most specific interface of {@code container}. */
  public static Wrapper findByInterface(Object container) {
    return switch (container) {
      case NavigableMap<?, ?> unused -> NAVIGABLE_MAP;
      case SortedMap<?, ?> unused2 -> SORTED_MAP;
      case SequencedMap<?, ?> unused3 -> SEQUENCED_MAP;
      case Map<?, ?> unused4 -> MAP;
      case NavigableSet<?> unused5 -> NAVIGABLE_SET;
      case SortedSet<?> unused6 -> SORTED_SET;
      case SequencedSet<?> unused7 -> SEQUENCED_SET;
      case Set<?> unused8 -> SET;
      case List<?> unused9 -> LIST;
      case Queue<?> unused10 -> NONE;
      case SequencedCollection<?> unused11 -> SEQUENCED_COLLECTION;
      default -> COLLECTION;
    };
  }

  /** Returns what {@code container} wraps directly, or null if it is no wrapper. */
  static @Nullable Object findWrapped(Object container) {
    BaseClass base = BASE_CLASSES.get(container.getClass()).orElse(null);
    return base == null ? null : SerialFields.readField(base.type(), base.fieldName(), container);
  }

  /** Returns {@code container} without any of its wrappers. */
  public static Object unwrapContainer(Object container) {
    Object wrapped = findWrapped(container);
    return wrapped == null ? container : unwrapContainer(wrapped);
  }

  static boolean isUnmodifiableWrapper(Object container) {
    return BASE_CLASSES
        .get(container.getClass())
        .filter(base -> base.kind().equals("Unmodifiable"))
        .isPresent();
  }

  /** Returns whether any wrapper of {@code container} checks the class of what is added. */
  static boolean hasCheckedWrapper(Object container) {
    Object wrapped = findWrapped(container);
    return wrapped != null
        && (BASE_CLASSES.get(container.getClass()).orElseThrow().kind().equals("Checked")
            || hasCheckedWrapper(wrapped));
  }

  /** Throws {@link ClassCastException} if {@code container} lacks this wrapper's interface. */
  public Object wrapContainer(Object container, boolean isReadOnly) {
    return isReadOnly ? wrapUnmodifiable(container) : wrapSynchronized(container);
  }

  private Object wrapUnmodifiable(Object container) {
    return switch (this) {
      case NONE -> container;
      case COLLECTION -> Collections.unmodifiableCollection((Collection<?>) container);
      case SEQUENCED_COLLECTION ->
          Collections.unmodifiableSequencedCollection((SequencedCollection<?>) container);
      case LIST -> Collections.unmodifiableList((List<?>) container);
      case SET -> Collections.unmodifiableSet((Set<?>) container);
      case SEQUENCED_SET -> Collections.unmodifiableSequencedSet((SequencedSet<?>) container);
      case SORTED_SET -> Collections.unmodifiableSortedSet((SortedSet<?>) container);
      case NAVIGABLE_SET -> Collections.unmodifiableNavigableSet((NavigableSet<?>) container);
      case MAP -> Collections.unmodifiableMap((Map<?, ?>) container);
      case SEQUENCED_MAP -> Collections.unmodifiableSequencedMap((SequencedMap<?, ?>) container);
      case SORTED_MAP -> Collections.unmodifiableSortedMap((SortedMap<?, ?>) container);
      case NAVIGABLE_MAP -> Collections.unmodifiableNavigableMap((NavigableMap<?, ?>) container);
    };
  }

  private Object wrapSynchronized(Object container) {
    return switch (this) {
      case NONE, SEQUENCED_COLLECTION, SEQUENCED_SET, SEQUENCED_MAP -> container;
      case COLLECTION -> Collections.synchronizedCollection((Collection<?>) container);
      case LIST -> Collections.synchronizedList((List<?>) container);
      case SET -> Collections.synchronizedSet((Set<?>) container);
      case SORTED_SET -> Collections.synchronizedSortedSet((SortedSet<?>) container);
      case NAVIGABLE_SET -> Collections.synchronizedNavigableSet((NavigableSet<?>) container);
      case MAP -> Collections.synchronizedMap((Map<?, ?>) container);
      case SORTED_MAP -> Collections.synchronizedSortedMap((SortedMap<?, ?>) container);
      case NAVIGABLE_MAP -> Collections.synchronizedNavigableMap((NavigableMap<?, ?>) container);
    };
  }
}
