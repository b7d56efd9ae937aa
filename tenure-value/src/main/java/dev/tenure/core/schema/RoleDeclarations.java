package dev.tenure.core.schema;

import dev.tenure.RolesAllowed;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the uses of {@link RolesAllowed} on a context class that would not do what they say. */
final class RoleDeclarations {
  private RoleDeclarations() {}

  static List<String> listProblems(Class<?> type) {
    List<String> problems = new ArrayList<>();
    List<AnnotatedElement> elements = new ArrayList<>(List.of(type));
    elements.addAll(List.of(type.getConstructors()));
    for (List<Method> declarations : PublicMethods.groupOverrides(type)) {
      elements.addAll(declarations);
      // Invocation is virtual, so the declaration with the most roles would expose them all.
      if (declarations.stream().map(RoleDeclarations::findRoles).distinct().count() > 1) {
        problems.add(
            declarations.stream()
                    .map(MethodModel::describeExecutable)
                    .collect(Collectors.joining(", "))
                + ": give every declaration of the method the same @RolesAllowed");
      }
    }
    for (AnnotatedElement element : elements) {
      try {
        findRoles(element).orElse(Set.of()).forEach(CallerNames::requireValidName);
      } catch (IllegalArgumentException e) {
        problems.add(type.getSimpleName() + ": invalid role in @RolesAllowed: " + e.getMessage());
      }
    }
    for (Class<?> ancestor = type; ancestor != null; ancestor = ancestor.getSuperclass()) {
      addInterfaceProblems(ancestor, problems);
    }
    return problems;
  }

  private static void addInterfaceProblems(Class<?> type, List<String> problems) {
    for (Class<?> implemented : type.getInterfaces()) {
      if (implemented.isAnnotationPresent(RolesAllowed.class)) {
        problems.add(
            implemented.getSimpleName()
                + ": a class does not inherit @RolesAllowed from an interface; put it on the class or its methods");
      }
      addInterfaceProblems(implemented, problems);
    }
  }

  private static Optional<Set<String>> findRoles(AnnotatedElement element) {
    return Optional.ofNullable(element.getAnnotation(RolesAllowed.class))
        .map(allowed -> Set.copyOf(Arrays.asList(allowed.value())));
  }
}
