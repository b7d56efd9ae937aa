package dev.tenure.core.deployment;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The names that the operator passed to {@code --drop}, or to {@code --reuse-stored}. A name starts
 * with the simple name of a class or, if that would apply to several classes, with its stored name.
 * The name of a method may end with {@link #METHOD_SUFFIX}, which tells it from a field.
 */
final class DroppedNames {
  static final String METHOD_SUFFIX = "()";

  private final String option;
  private final Collection<String> names;
  private final SchemaDescriptor stored;
  private final Map<String, SortedSet<String>> qualifiedNamesByName = new TreeMap<>();

  DroppedNames(Collection<String> names, SchemaDescriptor stored) {
    this("--drop", names, stored);
  }

  DroppedNames(String option, Collection<String> names, SchemaDescriptor stored) {
    this.option = option;
    this.names = names;
    this.stored = stored;
  }

  /**
   * Returns whether a name drops {@code displayName}, which is the class with the stored name
   * {@code className} or one of its members, and records the match.
   */
  boolean matchName(String className, String displayName) {
    return matchName(className, displayName, "");
  }

  /** Matches the most specific name, which may end with {@code suffix}. */
  boolean matchName(String className, String displayName, String suffix) {
    String qualifiedName = qualifyName(className, displayName);
    for (String name :
        List.of(qualifiedName + suffix, displayName + suffix, qualifiedName, displayName)) {
      if (names.contains(name)) {
        qualifiedNamesByName
            .computeIfAbsent(name, _ -> new TreeSet<>())
            .add(qualifiedName + suffix);
        return true;
      }
    }
    return false;
  }

  /** Returns a message for each name that has matched several classes or members. */
  List<String> describeAmbiguities() {
    return qualifiedNamesByName.entrySet().stream()
        .filter(entry -> entry.getValue().size() > 1)
        .map(entry ->
            "%s %s is ambiguous. Pass those of %s that you mean."
                .formatted(option, entry.getKey(), entry.getValue()))
        .toList();
  }

  /** An inherited member has the name of its declaring class, which may not be described. */
  private String qualifyName(String className, String displayName) {
    int dotIndex = displayName.indexOf('.');
    String simpleName = dotIndex < 0 ? displayName : displayName.substring(0, dotIndex);
    StoredClass type = stored.findClass(className);
    for (String name : type == null ? List.<String>of() : type.declaredTypes()) {
      StoredClass declaring = stored.findClass(name);
      if (declaring != null && declaring.displayName().equals(simpleName)) {
        return name + displayName.substring(simpleName.length());
      }
    }
    List<StoredClass> matches =
        stored.getClasses().stream()
            .filter(other -> other.displayName().equals(simpleName))
            .toList();
    return matches.size() == 1
        ? matches.getFirst().storedName() + displayName.substring(simpleName.length())
        : displayName;
  }
}
