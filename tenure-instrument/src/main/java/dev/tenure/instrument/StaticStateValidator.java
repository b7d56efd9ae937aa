package dev.tenure.instrument;

import dev.tenure.core.hook.FrozenObjects;
import dev.tenure.instrument.CallSite.Cause;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.AbstractCollection;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collector;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * Checks that nothing mutable is reachable from a static field or an enum constant. It inspects the
 * initialized values, since a declared type such as {@code List} does not say whether one is
 * mutable. A library's arrays and objects with non-final fields are accepted, and become the {@link
 * FrozenObjects}.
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

  /**
   * The JDK keeps nothing but views in the fields of these, and a subclass's writes are checked.
   */
  private static final Set<Class<?>> FREEZABLE_SUPERCLASSES =
      Set.of(
          AbstractCollection.class,
          AbstractList.class,
          AbstractMap.class,
          AbstractSet.class,
          Number.class);

  private final ClassLoader applicationLoader;
  private final Set<Object> visitedValues = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Separate from {@link #visitedValues}, since another field may let the same table escape. */
  private final Set<Object> visitedTables = Collections.newSetFromMap(new IdentityHashMap<>());

  private final Set<String> violations = new LinkedHashSet<>();

  private final Reachability reachability;
  private final IdentityHashMap<Object, String> frozenPaths = new IdentityHashMap<>();

  /** How events reach the static field that is being checked. */
  private String readPath = "";

  StaticStateValidator(ClassLoader applicationLoader, Reachability reachability) {
    this.reachability = reachability;
    this.applicationLoader = applicationLoader;
  }

  Set<String> findViolations(List<Class<?>> classes) {
    for (Class<?> type : classes) {
      for (Field field : type.getDeclaredFields()) {
        // The compiler's own tables, for values() and for switches on enums, are never modified.
        if (Modifier.isStatic(field.getModifiers()) && !field.isSynthetic()) {
          checkStaticField(field);
        }
      }
    }
    return violations;
  }

  FrozenObjects getFrozenObjects() {
    return new FrozenObjects(frozenPaths);
  }

  private void checkStaticField(Field field) {
    Class<?> owner = field.getDeclaringClass();
    Cause read = findEscape(field);
    read =
        read != null
            ? read
            : reachability.findFirstRead(Type.getInternalName(owner), field.getName());
    readPath = read != null && isBundled(owner) ? read.describePath() : "";
    checkField(field, null, owner.getName() + "." + field.getName(), isBundled(owner));
  }

  private void checkField(Field field, @Nullable Object target, String path, boolean isFreezable) {
    Object value = readField(field, target);
    // The analysis does not see the code that reads the captured values of a lambda.
    if (isFreezable
        && !field.getDeclaringClass().isHidden()
        && value != null
        && LookupTables.isTable(value)
        && findEscape(field) == null) {
      if (visitedTables.add(value)) {
        checkElements(value, path, true);
      }
    } else {
      checkValue(value, path, isFreezable);
    }
  }

  private @Nullable Cause findEscape(Field field) {
    return reachability.findEscape(
        Type.getInternalName(field.getDeclaringClass()), field.getName());
  }

  private boolean isBundled(Class<?> type) {
    return reachability.isBundled(Type.getInternalName(type.getNestHost()));
  }

  /** {@code isFreezable} says whether a field of a library is on the path to {@code value}. */
  private void checkValue(@Nullable Object value, String path, boolean isFreezable) {
    if (value == null || !visitedValues.add(value)) {
      return;
    }
    Class<?> type = value.getClass();
    if (type.isArray()) {
      checkArray(value, path, isFreezable);
    } else if (applicationLoader.equals(type.getClassLoader())) {
      checkFields(value, path, isFreezable);
    } else if (UNMODIFIABLE_CONTAINER_CLASSES.matcher(type.getName()).matches()
        || (isFreezable && type == AbstractMap.SimpleImmutableEntry.class)) {
      checkElements(value, path, isFreezable);
    } else if (isFreezable && value instanceof Collector<?, ?, ?> collector && type.isRecord()) {
      Stream.of(
              collector.supplier(),
              collector.accumulator(),
              collector.combiner(),
              collector.finisher())
          .forEach(function -> checkValue(function, path, true));
    } else if (isFreezable && type.isHidden() && type.getDeclaredFields().length == 0) {
      // A lambda of the JDK that captures nothing has no state.
    } else if (!(value instanceof Enum) && !IMMUTABLE_CLASSES.matcher(type.getName()).matches()) {
      addViolation(path, "is a mutable " + type.getName());
    }
  }

  private void checkArray(Object array, String path, boolean isFreezable) {
    if (Array.getLength(array) == 0) {
      return;
    } else if (!isFreezable) {
      addViolation(path, "is an array");
      return;
    }
    frozenPaths.put(array, path);
    if (array instanceof Object[] elements) {
      Arrays.stream(elements).forEach(element -> checkValue(element, path + "[element]", true));
    }
  }

  private void checkElements(Object container, String path, boolean isFreezable) {
    switch (container) {
      case Collection<?> collection ->
          collection.forEach(element -> checkValue(element, path + "[element]", isFreezable));
      case Map<?, ?> map ->
          map.entrySet().forEach(entry -> checkElements(entry, path, isFreezable));
      case Map.Entry<?, ?> entry -> {
        checkValue(entry.getKey(), path + "[key]", isFreezable);
        checkValue(entry.getValue(), path + "[value]", isFreezable);
      }
      case Optional<?> optional -> checkValue(optional.orElse(null), path + "[value]", isFreezable);
      default -> addViolation(path, "is a mutable " + container.getClass().getName());
    }
  }

  private void checkFields(Object value, String path, boolean isFreezable) {
    Class<?> type = value.getClass();
    for (; applicationLoader.equals(type.getClassLoader()); type = type.getSuperclass()) {
      isFreezable |= isBundled(type);
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())) {
          continue;
        }
        String fieldPath = path + "." + field.getName();
        if (Modifier.isFinal(field.getModifiers())) {
          checkField(field, value, fieldPath, isFreezable);
        } else if (isFreezable) {
          frozenPaths.put(value, path);
          checkField(field, value, fieldPath, true);
        } else {
          addViolation(fieldPath, "is not final");
        }
      }
    }
    if (isFreezable && FREEZABLE_SUPERCLASSES.contains(type)) {
      frozenPaths.put(value, path);
    } else if (isFreezable && type == AbstractMap.SimpleImmutableEntry.class) {
      checkElements(value, path, true);
    } else if (type != Object.class && type != Record.class && type != Enum.class) {
      addViolation(path, "is a mutable " + type.getName());
    }
  }

  private void addViolation(String path, String problem) {
    violations.add(
        path
            + " "
            + problem
            + ": static and enum state is neither replicated nor rolled back; use an immutable value, such as List.of(...) or a record, or move it to a context"
            + readPath);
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
