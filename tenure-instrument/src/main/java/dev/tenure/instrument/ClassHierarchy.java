package dev.tenure.instrument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Resolves types and members among an application's parsed classes. Every other class is a
 * <em>library</em> class, which is inspected by reflection. All names are internal names.
 */
final class ClassHierarchy {
  static final String OBJECT = "java/lang/Object";

  private final NavigableMap<String, ClassNode> classes;
  private final Map<String, List<String>> supertypesByName = new HashMap<>();

  ClassHierarchy(NavigableMap<String, ClassNode> classes) {
    this.classes = classes;
  }

  static List<String> getDirectSupertypes(ClassNode node) {
    return Stream.concat(Stream.of(node.superName), node.interfaces.stream()).toList();
  }

  static Optional<Class<?>> findLibraryClass(String name) {
    try {
      return Optional.of(
          Class.forName(name.replace('/', '.'), false, ClassHierarchy.class.getClassLoader()));
    } catch (ClassNotFoundException e) {
      return Optional.empty();
    }
  }

  Collection<ClassNode> getClasses() {
    return classes.values();
  }

  boolean isApplicationClass(String name) {
    return classes.containsKey(name);
  }

  /** Returns the named class and its superclasses, as far as they belong to the application. */
  List<ClassNode> getSuperclassChain(String name) {
    List<ClassNode> chain = new ArrayList<>();
    for (ClassNode node = classes.get(name); node != null; node = classes.get(node.superName)) {
      chain.add(node);
    }
    return chain;
  }

  /** Returns the named type and its supertypes in the application, in the order of resolution. */
  List<ClassNode> getApplicationSupertypes(String name) {
    return getSupertypes(name).stream().map(classes::get).filter(Objects::nonNull).toList();
  }

  /** Returns the library class to which a call resolves, or null if the application declares it. */
  @Nullable String findLibraryOwner(String owner, String name, String descriptor) {
    if (!isApplicationClass(owner)) {
      return owner.startsWith("[") ? OBJECT : owner;
    }
    for (String supertype : getSupertypes(owner)) {
      ClassNode node = classes.get(supertype);
      if (node == null
          ? hasLibraryMethod(supertype, name, descriptor)
          : declaresMethod(node, name, descriptor)) {
        return node == null ? supertype : null;
      }
    }
    // Only a protected method of the library superclass remains.
    return getSuperclassChain(owner).getLast().superName;
  }

  /** Returns whether the call resolves to the application in its owner and in every subtype. */
  boolean isImplementedByApplication(MethodInsnNode call) {
    return isApplicationClass(call.owner)
        && classes.keySet().stream()
            .filter(name -> getSupertypes(name).contains(call.owner))
            .allMatch(name -> findLibraryOwner(name, call.name, call.desc) == null);
  }

  /** Returns whether the application class {@code name} is or extends {@code supertype}. */
  boolean isSubtype(String name, String supertype) {
    Optional<Class<?>> libraryClass =
        isApplicationClass(supertype) ? Optional.empty() : findLibraryClass(supertype);
    return getSupertypes(name).stream()
        .anyMatch(candidate ->
            candidate.equals(supertype)
                || (libraryClass.isPresent()
                    && !isApplicationClass(candidate)
                    && findLibraryClass(candidate)
                        .filter(libraryClass.get()::isAssignableFrom)
                        .isPresent()));
  }

  /** Returns the nearest common superclass, as stack map frames need it. */
  String findCommonSuperclass(String first, String second) {
    List<String> secondSuperclasses = getAllSuperclasses(second);
    return getAllSuperclasses(first).stream()
        .filter(secondSuperclasses::contains)
        .findFirst()
        .orElse(OBJECT);
  }

  private List<String> getAllSuperclasses(String name) {
    List<String> names = getSuperclassNames(name);
    for (Class<?> type = findLibraryClass(names.getLast()).orElse(Object.class).getSuperclass();
        type != null;
        type = type.getSuperclass()) {
      names.add(Type.getInternalName(type));
    }
    return names;
  }

  /** Returns {@code name} and its superclasses up to the first library class. */
  private List<String> getSuperclassNames(String name) {
    List<String> names = new ArrayList<>(List.of(name));
    getSuperclassChain(name).forEach(node -> names.add(node.superName));
    return names;
  }

  /**
   * Returns a type and its supertypes in the order of method resolution: classes, then interfaces.
   */
  private List<String> getSupertypes(String name) {
    return supertypesByName.computeIfAbsent(
        name,
        _ -> {
          List<String> supertypes = getSuperclassNames(name);
          for (int index = 0; index < supertypes.size(); index++) {
            ClassNode node = classes.get(supertypes.get(index));
            if (node != null) {
              supertypes.addAll(
                  node.interfaces.stream().filter(type -> !supertypes.contains(type)).toList());
            }
          }
          return supertypes;
        });
  }

  static boolean declaresMethod(ClassNode node, String name, String descriptor) {
    return node.methods.stream()
        .anyMatch(method -> method.name.equals(name) && method.desc.equals(descriptor));
  }

  private static boolean hasLibraryMethod(String owner, String name, String descriptor) {
    return findLibraryClass(owner).stream()
        .flatMap(type -> Arrays.stream(type.getMethods()))
        .anyMatch(method ->
            method.getName().equals(name) && Type.getMethodDescriptor(method).equals(descriptor));
  }
}
