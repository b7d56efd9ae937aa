package dev.tenure.core.schema;

import dev.tenure.core.value.ValueType;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the methods of a context class at which an event can start. */
final class PublicMethods {
  private PublicMethods() {}

  static boolean isEntryPoint(Executable executable) {
    int modifiers = executable.getModifiers();
    return Modifier.isPublic(modifiers)
        && !Modifier.isStatic(modifiers)
        && !executable.isSynthetic();
  }

  /**
   * Returns the entry points that {@code type} and its application supertypes declare, nearest
   * class first.
   */
  static List<Method> listDeclarations(Class<?> type) {
    return List.copyOf(resolveSignatures(type).keySet());
  }

  /**
   * Returns {@link #listDeclarations} without the methods that {@code type} overrides or inherits
   * twice.
   */
  static List<Method> listVisibleMethods(Class<?> type) {
    return groupOverrides(type).stream().map(List::getFirst).toList();
  }

  /** Returns, for each method of {@code type}, all of its declarations, nearest class first. */
  static Collection<List<Method>> groupOverrides(Class<?> type) {
    Map<Signature, List<Method>> groups = new LinkedHashMap<>();
    resolveSignatures(type)
        .forEach((method, signature) ->
            groups.computeIfAbsent(signature, unused -> new ArrayList<>()).add(method));
    return groups.values();
  }

  /**
   * A method's name and its parameter classes after the subtype's type arguments are substituted.
   */
  private record Signature(String name, List<Class<?>> parameterClasses) {}

  private static Map<Method, Signature> resolveSignatures(Class<?> type) {
    Map<Method, Signature> signatures = new LinkedHashMap<>();
    addSignatures(ValueType.of(type), type.getClassLoader(), signatures);
    return signatures;
  }

  private static void addSignatures(
      ValueType type, @Nullable ClassLoader applicationLoader, Map<Method, Signature> signatures) {
    Class<?> rawClass = type.rawClass();
    // This excludes the JDK's supertypes, and those that rewriting adds.
    if (applicationLoader == null || !applicationLoader.equals(rawClass.getClassLoader())) {
      return;
    }
    Arrays.stream(rawClass.getDeclaredMethods())
        .filter(PublicMethods::isEntryPoint)
        .sorted(Comparator.comparing(Method::toString))
        .forEach(method -> {
          List<Class<?>> parameterClasses =
              Arrays.stream(method.getGenericParameterTypes())
                  .<Class<?>>map(parameter -> type.resolveType(parameter).rawClass())
                  .toList();
          signatures.putIfAbsent(method, new Signature(method.getName(), parameterClasses));
        });
    if (rawClass.getGenericSuperclass() != null) {
      addSignatures(
          type.resolveType(rawClass.getGenericSuperclass()), applicationLoader, signatures);
    }
    for (Type supertype : rawClass.getGenericInterfaces()) {
      addSignatures(type.resolveType(supertype), applicationLoader, signatures);
    }
  }
}
