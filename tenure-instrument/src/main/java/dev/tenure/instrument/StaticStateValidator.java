package dev.tenure.instrument;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks that nothing mutable is reachable from a static field or an enum constant. It inspects the
 * initialized values, since a declared type such as {@code List} does not say whether one is
 * mutable.
 */
final class StaticStateValidator {
  private static final Pattern IMMUTABLE_CLASSES =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.(Boolean|Byte|Character|Class|Double|Float|Integer|Long|Object|Short)",
              "java\\.lang\\.String(\\$CaseInsensitiveComparator)?",
              "java\\.math\\.\\w+",
              "java\\.time\\.(\\w+|format\\.DateTimeFormatter|temporal\\..+)",
              "java\\.util\\.(Currency|Locale|Optional(Double|Int|Long)|UUID|regex\\.Pattern)",
              "java\\.util\\.(Collections\\$ReverseComparator2?|Comparators?\\$.+|Map\\$Entry\\$\\$Lambda.+)",
              "sun\\.nio\\.cs\\.\\w+",
              "dev\\.tenure\\.(Ref|Timer|core\\.hook\\.ContextLogger)"));
  private static final Pattern UNMODIFIABLE_CONTAINER_CLASSES =
      Pattern.compile(
          "java\\.util\\.(ImmutableCollections\\$\\w+|Collections\\$(Unmodifiable|Empty|Singleton|Copies)[\\w$]+|Optional|KeyValueHolder)");

  private final ClassLoader applicationLoader;
  private final Set<Object> visitedValues = Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<String> violations = new ArrayList<>();

  StaticStateValidator(ClassLoader applicationLoader) {
    this.applicationLoader = applicationLoader;
  }

  List<String> findViolations(List<Class<?>> classes) {
    for (Class<?> type : classes) {
      for (Field field : type.getDeclaredFields()) {
        // The compiler's own tables, for values() and for switches on enums, are never modified.
        if (Modifier.isStatic(field.getModifiers()) && !field.isSynthetic()) {
          checkValue(readField(field, null), type.getName() + "." + field.getName());
        }
      }
    }
    return violations;
  }

  private void checkValue(@Nullable Object value, String path) {
    if (value == null || !visitedValues.add(value)) {
      return;
    }
    Class<?> type = value.getClass();
    if (type.isArray()) {
      if (Array.getLength(value) > 0) {
        addViolation(path, "is an array");
      }
    } else if (applicationLoader.equals(type.getClassLoader())) {
      checkFields(value, path);
    } else if (UNMODIFIABLE_CONTAINER_CLASSES.matcher(type.getName()).matches()) {
      checkElements(value, path);
    } else if (!(value instanceof Enum) && !IMMUTABLE_CLASSES.matcher(type.getName()).matches()) {
      addViolation(path, "is a mutable " + type.getName());
    }
  }

  private void checkElements(Object container, String path) {
    switch (container) {
      case Collection<?> collection ->
          collection.forEach(element -> checkValue(element, path + "[element]"));
      case Map<?, ?> map -> map.entrySet().forEach(entry -> checkElements(entry, path));
      case Map.Entry<?, ?> entry -> {
        checkValue(entry.getKey(), path + "[key]");
        checkValue(entry.getValue(), path + "[value]");
      }
      case Optional<?> optional -> checkValue(optional.orElse(null), path + "[value]");
      default -> addViolation(path, "is a mutable " + container.getClass().getName());
    }
  }

  private void checkFields(Object value, String path) {
    Class<?> type = value.getClass();
    for (; applicationLoader.equals(type.getClassLoader()); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())) {
          continue;
        }
        if (Modifier.isFinal(field.getModifiers())) {
          checkValue(readField(field, value), path + "." + field.getName());
        } else {
          addViolation(path + "." + field.getName(), "is not final");
        }
      }
    }
    if (type != Object.class && type != Record.class && type != Enum.class) {
      addViolation(path, "is a mutable " + type.getName());
    }
  }

  private void addViolation(String path, String problem) {
    violations.add(
        path
            + " "
            + problem
            + ": static and enum state is neither replicated nor rolled back; use an immutable value, such as List.of(...) or a record, or move it to a context");
  }

  private static @Nullable Object readField(Field field, @Nullable Object target) {
    field.setAccessible(true);
    try {
      return field.get(target);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }
}
