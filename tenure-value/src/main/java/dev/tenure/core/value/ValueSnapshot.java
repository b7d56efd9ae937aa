package dev.tenure.core.value;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The content of the containers, arrays and objects in some values, at any depth. It detects and
 * reverts what application code modifies in place. One thread uses a snapshot.
 */
final class ValueSnapshot {
  /** The snapshot of values that contain nothing to modify. */
  static final ValueSnapshot EMPTY = new ValueSnapshot();

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          if (ClassCatalog.isJdkClass(type)
              || type.isHidden()
              || Enum.class.isAssignableFrom(type)
              || StoredNames.isContextClass(type)) {
            return List.of();
          }
          List<Field> fields = List.copyOf(ValueType.of(type).listFields().keySet());
          fields.forEach(field -> field.setAccessible(true));
          return fields;
        }
      };

  @SuppressWarnings("ArrayRecordComponent")
  private record Part(Object holder, @Nullable Object[] content) {
    boolean isModified() {
      @Nullable Object[] current = readContent(holder);
      if (isPrimitiveArray(holder)) {
        return !Arrays.deepEquals(current, content);
      }
      return current.length != content.length
          || IntStream.range(0, content.length)
              .anyMatch(index -> !isSameValue(current[index], content[index]));
    }
  }

  /** Each part follows those in it, so that a key is restored before the map that hashes it. */
  private final List<Part> parts = new ArrayList<>();

  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>(4));

  private ValueSnapshot() {}

  static ValueSnapshot of(@Nullable Object[] values) {
    ValueSnapshot snapshot = null;
    for (Object value : values) {
      if (value != null && hasContent(value)) {
        snapshot = snapshot == null ? new ValueSnapshot() : snapshot;
        snapshot.addValue(value);
      }
    }
    return snapshot == null ? EMPTY : snapshot;
  }

  boolean isModified() {
    return !parts.isEmpty() && parts.stream().anyMatch(Part::isModified);
  }

  /** Compares by identity, except strings and boxes, which reflection creates anew. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isSameValue(@Nullable Object first, @Nullable Object second) {
    return first == second
        || ((first instanceof String
                || first instanceof Character
                || first instanceof Boolean
                || (first instanceof Number && ClassCatalog.isJdkClass(first.getClass())))
            && first.equals(second));
  }

  /** Returns whether code that has only the values cannot modify them. */
  boolean isReadOnly() {
    return parts.stream().map(Part::holder).allMatch(ValueSnapshot::isReadOnly);
  }

  private static boolean isReadOnly(Object holder) {
    if (holder instanceof Collection || holder instanceof Map) {
      ContainerOrigin origin = ContainerOrigin.traceContainer(holder);
      return origin.isUnmodifiable() && !(origin.root() instanceof FieldView);
    }
    return !holder.getClass().isArray()
        && FIELDS.get(holder.getClass()).stream()
            .allMatch(field -> Modifier.isFinal(field.getModifiers()));
  }

  void restoreContent() {
    for (Part part : parts) {
      if (part.isModified()) {
        writeContent(part.holder(), part.content());
      }
    }
  }

  private void addValue(Object holder) {
    if (visited.add(holder)) {
      @Nullable Object[] content = readContent(holder);
      if (!isPrimitiveArray(holder)) {
        for (Object element : content) {
          if (element != null && hasContent(element)) {
            addValue(element);
          }
        }
      }
      parts.add(new Part(holder, content));
    }
  }

  private static boolean hasContent(Object value) {
    return !(value instanceof String || value instanceof Number)
        && (value instanceof Collection
            || value instanceof Map
            || value instanceof Optional
            || value.getClass().isArray()
            || !FIELDS.get(value.getClass()).isEmpty());
  }

  private static boolean isPrimitiveArray(Object value) {
    return value.getClass().isArray() && !(value instanceof Object[]);
  }

  /**
   * Returns the elements, alternating keys and values, field values, or a primitive array's copy.
   */
  private static @Nullable Object[] readContent(Object holder) {
    if (isPrimitiveArray(holder)) {
      int length = Array.getLength(holder);
      Object copy = Array.newInstance(holder.getClass().getComponentType(), length);
      System.arraycopy(holder, 0, copy, 0, length);
      return new Object[] {copy};
    }
    return switch (holder) {
      case Object[] array -> array.clone();
      case Collection<?> collection -> collection.toArray();
      case Optional<?> optional -> optional.stream().toArray();
      case Map<?, ?> map -> {
        List<@Nullable Object> content = new ArrayList<>();
        map.forEach((key, value) -> Collections.addAll(content, key, value));
        yield content.toArray();
      }
      default -> {
        List<Field> fields = FIELDS.get(holder.getClass());
        @Nullable Object[] values = new Object[fields.size()];
        Arrays.setAll(values, index -> StaticConstants.readField(fields.get(index), holder));
        yield values;
      }
    };
  }

  @SuppressWarnings("unchecked") // The content was read from the same container.
  private static void writeContent(Object holder, @Nullable Object[] content) {
    if (holder.getClass().isArray()) {
      Object source = isPrimitiveArray(holder) ? content[0] : content;
      System.arraycopy(source, 0, holder, 0, Array.getLength(holder));
    } else if (holder instanceof List<?> list && list.size() == content.length) {
      // The list may have a fixed size.
      Iterator<@Nullable Object> elements = Arrays.asList(content).iterator();
      ((List<@Nullable Object>) list).replaceAll(unused -> elements.next());
    } else if (holder instanceof Collection<?> collection) {
      collection.clear();
      Collections.addAll((Collection<@Nullable Object>) collection, content);
    } else if (holder instanceof Map<?, ?> map) {
      map.clear();
      for (int index = 0; index < content.length; index += 2) {
        ((Map<@Nullable Object, @Nullable Object>) map).put(content[index], content[index + 1]);
      }
    } else {
      List<Field> fields = FIELDS.get(holder.getClass());
      try {
        for (int index = 0; index < content.length; index++) {
          fields.get(index).set(holder, content[index]);
        }
      } catch (IllegalAccessException e) {
        throw new IllegalStateException("cannot restore a " + holder.getClass().getName(), e);
      }
    }
  }
}
