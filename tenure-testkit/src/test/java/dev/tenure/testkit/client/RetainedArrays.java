package dev.tenure.testkit.client;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the large byte arrays that an object of the core can reach. */
final class RetainedArrays {
  private record Reference(Object target, String holder) {}

  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Queue<Reference> queue = new ArrayDeque<>();

  private RetainedArrays() {}

  /** Returns the number of arrays of at least {@code minBytes}, by the fields that lead to them. */
  static Map<String, Integer> countArrays(Object root, int minBytes) throws IllegalAccessException {
    RetainedArrays search = new RetainedArrays();
    Map<String, Integer> counts = new TreeMap<>();
    search.addReference(root, "");
    while (!search.queue.isEmpty()) {
      Reference next = search.queue.remove();
      if (next.target() instanceof byte[] array && array.length >= minBytes) {
        counts.merge(next.holder(), 1, Integer::sum);
      }
      search.addReferencesOf(next.target(), next.holder());
    }
    return counts;
  }

  private void addReferencesOf(Object object, String holder) throws IllegalAccessException {
    if (object.getClass().getName().startsWith("dev.tenure.core.")) {
      for (Field field : object.getClass().getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
          field.setAccessible(true);
          String name = object.getClass().getSimpleName() + "." + field.getName();
          addReference(field.get(object), holder.substring(holder.indexOf('>') + 1) + ">" + name);
        }
      }
    } else if (object instanceof Map<?, ?> map) {
      map.values().forEach(value -> addReference(value, holder));
    } else if (object instanceof Collection<?> elements) {
      elements.forEach(element -> addReference(element, holder));
    } else if (object instanceof Object[] elements) {
      Arrays.stream(elements).forEach(element -> addReference(element, holder));
    }
  }

  private void addReference(@Nullable Object target, String holder) {
    if (target != null && visited.add(target)) {
      queue.add(new Reference(target, holder));
    }
  }
}
