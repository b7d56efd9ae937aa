package dev.tenure.core.value;

import dev.tenure.core.unit.ContextKey;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.LinkedList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the keys that can equal a key with another unit key. A context with its own {@code equals}
 * can. So can a {@link LinkedList} at a supertype, which format 1 stored as a deque. Thread-safe.
 */
final class KeyEquality {
  private final ValueCodec codec;
  private final StoredKeys storedKeys;

  /** The root class ids of the contexts in keys that can equal another context. */
  private final Set<Integer> rootClassIds;

  KeyEquality(ValueCodec codec, StoredKeys storedKeys, ClassCatalog catalog) {
    this.codec = codec;
    this.storedKeys = storedKeys;
    Set<Class<?>> memberClasses = TypeSurvey.of(codec).getMemberClasses();
    this.rootClassIds =
        catalog.listClasses().stream()
            .filter(type -> memberClasses.stream().anyMatch(each -> each.isAssignableFrom(type)))
            .filter(KeyEquality::hasApplicationEquals)
            .map(StoredNames::getRootClassId)
            .collect(Collectors.toUnmodifiableSet());
  }

  boolean mayEqualOtherEncoding(Object key, byte[] unitKey, ContextResolver resolver) {
    return containsComparedContext(unitKey)
        || (storedKeys.isLiveKey(key) && containsLinkedList(key, resolver));
  }

  private boolean containsComparedContext(byte[] unitKey) {
    if (rootClassIds.isEmpty()) {
      return false;
    }
    List<ContextKey> members = new ArrayList<>();
    Members.findKeyMembers(unitKey, members::add);
    return members.stream().anyMatch(member -> rootClassIds.contains(member.getClassId()));
  }

  private boolean containsLinkedList(Object key, ContextResolver resolver) {
    List<Object> containers = new ArrayList<>();
    new ValueWriter(resolver, ValueWriter.Purpose.KEY)
        .collectContainers(containers)
        .writeValue(codec, key);
    return containers.stream().anyMatch(LinkedList.class::isInstance);
  }

  private static boolean hasApplicationEquals(Class<?> contextClass) {
    try {
      Method method = contextClass.getMethod("equals", Object.class);
      return method.getDeclaringClass() != Object.class
          && !method.isAnnotationPresent(ComparesIds.class);
    } catch (NoSuchMethodException e) {
      throw new LinkageError(contextClass + " has no equals method", e);
    }
  }
}
