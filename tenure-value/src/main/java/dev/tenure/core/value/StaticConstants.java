package dev.tenure.core.value;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The instances of one class that static fields refer to, directly or not. Immutable.
 *
 * <p>Each has a negative <em>object id</em>, derived from the path to it. A value is stored with
 * its content and that id, and is decoded as the constant only while the content is the same, so a
 * version that changes a constant does not change stored values.
 */
final class StaticConstants {
  private final StructMembers members;
  private final IdentityHashMap<Object, Long> idsByConstant = new IdentityHashMap<>();
  private final Map<Long, Object> constantsById = new HashMap<>();
  private final List<Object> constants = new ArrayList<>();

  /** The constants in the static fields of the class itself. */
  private final List<Object> ownConstants;

  /**
   * Finds the constants of exactly {@code type}.
   *
   * @param paths the result of {@link #findPaths} for the application, which a client lacks
   */
  StaticConstants(Class<?> type, StructMembers members, IdentityHashMap<Object, String> paths) {
    this.members = members;
    this.ownConstants = List.copyOf(findInstances(type, new IdentityHashMap<>()).values());
    findInstances(type, paths).forEach(this::addConstant);
  }

  /**
   * Returns the distinct constants of {@code type} by path, starting with those that it declares.
   */
  static Map<String, Object> findInstances(Class<?> type, IdentityHashMap<Object, String> paths) {
    Predicate<Object> hasType =
        value ->
            LibraryConstants.supportsClass(type)
                ? type.isInstance(value)
                : value.getClass() == type;
    Map<String, Object> instances = new LinkedHashMap<>();
    Set<Object> declared = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Field field : listFields(type, true)) {
      boolean isReadable =
          !ClassCatalog.isJdkClass(type) || Modifier.isPublic(field.getModifiers());
      Object value = isReadable ? readReference(field, null) : null;
      if (value != null && hasType.test(value) && declared.add(value)) {
        instances.put(getPath(field), value);
      }
    }
    paths.entrySet().stream()
        .filter(entry -> hasType.test(entry.getKey()) && !declared.contains(entry.getKey()))
        .sorted(Map.Entry.comparingByValue())
        .forEach(entry -> instances.put(entry.getValue(), entry.getKey()));
    return instances;
  }

  /** Returns a path to each object that the static fields of {@code classes} lead to. */
  static IdentityHashMap<Object, String> findPaths(Collection<Class<?>> classes) {
    IdentityHashMap<Object, String> paths = new IdentityHashMap<>();
    Map<String, Object> fieldValues = readStaticFields(classes);
    fieldValues.forEach((path, value) -> addPaths(value, path, paths));
    // The name of a field is more stable than an index in a collection.
    IdentityHashMap<Object, String> fieldPaths = new IdentityHashMap<>();
    fieldValues.forEach((path, value) -> fieldPaths.putIfAbsent(value, path));
    paths.replaceAll(fieldPaths::getOrDefault);
    return paths;
  }

  /** Returns the objects in the static final fields of {@code classes}, by path. */
  static Map<String, Object> readStaticFields(Collection<Class<?>> classes) {
    Map<String, Object> valuesByPath = new LinkedHashMap<>();
    for (Class<?> type : classes) {
      for (Field field : listFields(type, true)) {
        Object value = readReference(field, null);
        if (value != null) {
          valuesByPath.put(getPath(field), value);
        }
      }
    }
    return valuesByPath;
  }

  long getId(Object object) {
    // An object's first identity hash is a call into the JVM.
    return constants.isEmpty()
        ? ObjectIdentities.NO_ID
        : idsByConstant.getOrDefault(object, ObjectIdentities.NO_ID);
  }

  /**
   * Returns a constant whose members are {@code values}: the one with the id in {@code metadata},
   * else the only one. A key, which has no id, takes the first.
   *
   * @param isStored whether a node wrote and reads the value, so that no part of it may change
   */
  @Nullable Object findConstant(
      StructMembers.Metadata metadata, @Nullable Object[] values, boolean isStored) {
    if (metadata.objectId == ObjectIdentities.NO_ID) {
      return constants.stream()
          .filter(other -> Arrays.deepEquals(members.getValues(other), values))
          .findFirst()
          .orElse(null);
    }
    // The constant's own parts would replace those for which the unknown members are retained.
    if (isStored && metadata.hasPartWithUnknownMembers) {
      return null;
    }
    Object named = constantsById.get(metadata.objectId);
    if (named != null && hasContent(named, values, isStored)) {
      return named;
    }
    // Unknown members are retained by object, so two stored constants must not become one.
    if (isStored && metadata.hasUnknownMembers) {
      return null;
    }
    List<Object> candidates =
        constants.stream().filter(other -> hasContent(other, values, isStored)).limit(2).toList();
    return candidates.size() == 1 ? candidates.getFirst() : null;
  }

  int getCount() {
    return constants.size();
  }

  @SuppressWarnings("ReferenceEquality") // Only the constant itself has its synthetic fields.
  boolean isOwnConstant(Object object) {
    return ownConstants.stream().anyMatch(constant -> constant == object);
  }

  /** Returns the constant of the class itself with the content of {@code copy}, else the copy. */
  Object resolveOwnConstant(Object copy) {
    for (Object constant : ownConstants) {
      if (hasContent(constant, members.getValues(copy), /* isStored= */ true)) {
        return constant;
      }
    }
    return copy;
  }

  private boolean hasContent(Object constant, @Nullable Object[] values, boolean isStored) {
    @Nullable Object[] constantValues = members.getValues(constant);
    return members.listMembers().stream()
        .allMatch(member ->
            isSameContent(
                member.codec(), constantValues[member.index()], values[member.index()], isStored));
  }

  /**
   * An application's {@code equals} can ignore fields, and a canonical encoding omits the identity
   * of parts. So a stored value that is encoded differently must pass both. A client knows no ids
   * of parts.
   */
  private static boolean isSameContent(
      ValueCodec codec, @Nullable Object first, @Nullable Object second, boolean isStored) {
    boolean isEqual = Objects.deepEquals(first, second);
    if (isEqual && !isStored) {
      return true;
    }
    try {
      byte[] firstBytes = codec.encode(first, Trees.NO_CONTEXTS);
      byte[] secondBytes = codec.encode(second, Trees.NO_CONTEXTS);
      return Arrays.equals(firstBytes, secondBytes)
          || ((isEqual || !isStored)
              && Arrays.equals(
                  CanonicalValues.canonicalizeValues(firstBytes),
                  CanonicalValues.canonicalizeValues(secondBytes)));
    } catch (InvalidValueException | IllegalStateException unused) {
      // The constant's part is no value, or the decoded part holds a context.
      return false;
    }
  }

  private void addConstant(String path, Object value) {
    long id = -1 - Integer.toUnsignedLong(StoredNames.computeId(path));
    idsByConstant.put(value, id);
    constantsById.put(id, value);
    constants.add(value);
  }

  private static void addPaths(
      @Nullable Object value, String path, IdentityHashMap<Object, String> paths) {
    if (value == null || paths.putIfAbsent(value, path) != null) {
      return;
    }
    List<@Nullable Object> parts = new ArrayList<>();
    if (!ClassCatalog.isJdkClass(value.getClass())) {
      for (Class<?> type = value.getClass();
          !ClassCatalog.isJdkClass(type);
          type = type.getSuperclass()) {
        listFields(type, false).forEach(field -> parts.add(readReference(field, value)));
      }
    } else if (value instanceof Collection<?> collection) {
      parts.addAll(collection);
    } else if (value instanceof Map<?, ?> map) {
      map.forEach((key, mapped) -> Collections.addAll(parts, key, mapped));
    } else if (value instanceof Map.Entry<?, ?> entry) {
      Collections.addAll(parts, entry.getKey(), entry.getValue());
    } else if (value instanceof Optional<?> optional) {
      parts.add(optional.orElse(null));
    }
    for (int index = 0; index < parts.size(); index++) {
      addPaths(parts.get(index), path + "." + index, paths);
    }
  }

  private static List<Field> listFields(Class<?> type, boolean isStatic) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> Modifier.isStatic(field.getModifiers()) == isStatic)
        .filter(field -> Modifier.isFinal(field.getModifiers()) && !field.isSynthetic())
        .toList();
  }

  private static String getPath(Field field) {
    return StoredNames.getStoredName(field.getDeclaringClass())
        + "."
        + StoredNames.getStoredName(field);
  }

  /** Returns null for a primitive {@code field}, whose box the application never refers to. */
  private static @Nullable Object readReference(Field field, @Nullable Object target) {
    return field.getType().isPrimitive() ? null : readField(field, target);
  }

  static @Nullable Object readField(Field field, @Nullable Object target) {
    field.setAccessible(true);
    try {
      return field.get(target);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read " + field, e);
    }
  }
}
