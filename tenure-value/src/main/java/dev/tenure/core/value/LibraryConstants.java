package dev.tenure.core.value;

import dev.tenure.Ref;
import dev.tenure.core.codec.ByteWriter;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The static constants of one scalar, array or {@code Ref} class: its public ones, and those of the
 * application. Immutable.
 *
 * <p>A stored value has {@link Tag#CONSTANT} and an id, with the rules of {@link StaticConstants}.
 * Keys and the copies that clients send and receive have no id, and are matched by content.
 */
final class LibraryConstants {
  /** {@code isBuiltIn} says whether the class of {@code value} declares it. */
  private record Constant(Object value, int id, boolean isBuiltIn) {}

  /**
   * The high half of the id of a shared object that equals a constant, and must not be read as a
   * renamed one.
   */
  private static final int COPY_ID_PREFIX = 0x5a3c;

  private static final Set<Class<?>> UNCACHED_BOXES =
      Set.of(Character.class, Short.class, Integer.class, Long.class, Float.class, Double.class);

  private final Map<Object, List<Constant>> constantsByContent = new HashMap<>();

  /** Omits each constant that {@code isCached}, which decoding yields without an id. */
  LibraryConstants(
      Class<?> type, IdentityHashMap<Object, String> paths, Predicate<Object> isCached) {
    Set<String> builtInPaths =
        StaticConstants.findInstances(type, new IdentityHashMap<>()).keySet();
    Map<String, Object> instances = StaticConstants.findInstances(type, paths);
    instances.values().removeIf(isCached);
    instances.forEach((path, value) ->
        constantsByContent
            .computeIfAbsent(getContent(value), unused -> new ArrayList<>())
            .add(new Constant(value, StoredNames.computeId(path), builtInPaths.contains(path))));
  }

  /** Returns whether constants of {@code type} keep their identity in every application. */
  static boolean supportsClass(Class<?> type) {
    return type.isArray()
        || type == Ref.class
        || (Scalars.findScalar(type) != null && !type.getPackageName().equals("java.lang"));
  }

  /**
   * Returns whether {@code type} boxes a primitive type whose values the JDK does not all cache.
   */
  static boolean isUncachedBox(Class<?> type) {
    return UNCACHED_BOXES.contains(type);
  }

  @SuppressWarnings("ReferenceEquality") // An equal object is not the constant.
  boolean isConstant(Object value) {
    return listEqualConstants(value).stream().anyMatch(constant -> constant.value() == value);
  }

  /** Returns the stored form of the {@code objectId} of {@code value}, which is no constant. */
  int toSharedId(long objectId, Object value) {
    return listEqualConstants(value).isEmpty()
        ? (int) objectId
        : COPY_ID_PREFIX << Short.SIZE | (char) objectId;
  }

  /** Writes the tag and id that precede {@code value}, if it is a constant. */
  @SuppressWarnings("ReferenceEquality") // An equal object is not the constant.
  void writeId(Object value, ByteWriter output) {
    for (Constant constant : listEqualConstants(value)) {
      if (constant.value() == value) {
        output.writeByte(Tag.CONSTANT).writeInt(constant.id());
        return;
      }
    }
  }

  /**
   * Returns the constant that was stored as {@code id} and {@code value}, or else {@code value}.
   */
  Object resolveId(int id, Object value) {
    if (id >>> Short.SIZE == COPY_ID_PREFIX
        && listEqualConstants(value).stream().noneMatch(constant -> constant.id() == id)) {
      return value;
    }
    List<Constant> candidates = listEqualConstants(value);
    for (Constant constant : candidates) {
      if (constant.id() == id || candidates.size() == 1) {
        return constant.value();
      }
    }
    return value;
  }

  /** Returns the first constant that equals {@code key}, or else {@code key}. */
  Object resolveKey(Object key) {
    // A string that is not interned has a stored key.
    if (key instanceof String) {
      return key;
    }
    for (Constant constant : listEqualConstants(key)) {
      // Ref.equals ignores getType(), which decides whether the context is found.
      if (!(key instanceof Ref<?> ref) || ref.getType() == ((Ref<?>) constant.value()).getType()) {
        return constant.value();
      }
    }
    return key;
  }

  /** Returns the built-in constant that equals {@code copy}, or else {@code copy}. */
  Object resolveCopy(Object copy) {
    List<Constant> candidates = listEqualConstants(copy);
    return candidates.isEmpty() || !candidates.getFirst().isBuiltIn()
        ? copy
        : candidates.getFirst().value();
  }

  private List<Constant> listEqualConstants(Object value) {
    return constantsByContent.isEmpty()
        ? List.of()
        : constantsByContent.getOrDefault(getContent(value), List.of());
  }

  /** Only an empty array can be a constant. */
  private static Object getContent(Object value) {
    return value.getClass().isArray() && Array.getLength(value) == 0 ? value.getClass() : value;
  }
}
