package dev.tenure.instrument;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/**
 * Selects the classes that make up an application, starting at the context classes among the
 * candidates. It makes one selection. All names are internal names.
 */
final class ClassSelector {
  private final ClassRepository repository;
  private final Set<String> namedClasses = new LinkedHashSet<>();

  ClassSelector(ClassRepository repository) {
    this.repository = repository;
  }

  void addCandidate(String name) {
    repository.addCandidate(name);
  }

  /**
   * Adds candidates, and selects the named class itself unless it only encloses context classes.
   */
  void addWithNestedClasses(String name) {
    if (!addNestedCandidates(name)) {
      namedClasses.add(name);
    }
  }

  /**
   * Makes a candidate of each context class that the roots refer to, directly or through classes in
   * the packages of contexts. In a jar, these are candidates anyway.
   */
  ClassSelector addReferencedContexts() {
    Set<String> visitedNames = new HashSet<>();
    Set<String> ownPackages = new HashSet<>();
    Deque<String> pendingNames = new ArrayDeque<>(listRootNames());
    while (!pendingNames.isEmpty()) {
      String name = pendingNames.remove();
      if (repository.isContext(name)) {
        repository.addCandidate(name);
        ownPackages.add(Bytecode.getPackageName(name));
      }
      ClassNode node =
          ownPackages.contains(Bytecode.getPackageName(name)) ? repository.findClass(name) : null;
      if (node != null && visitedNames.add(name)) {
        pendingNames.addAll(ClassReferences.ofClass(node));
      }
    }
    return this;
  }

  /**
   * Selects every class that a selected class refers to, and every candidate that extends one.
   *
   * @throws InvalidApplicationException at the first class that uses a forbidden JDK method, which
   *     spares parsing the rest of a library
   */
  Selection selectWholeClasses() {
    NavigableMap<String, ClassNode> classes = new TreeMap<>();
    Deque<String> pendingNames = new ArrayDeque<>(listRootNames());
    while (!pendingNames.isEmpty()) {
      ClassNode node = repository.findClass(pendingNames.remove());
      if (node != null && classes.putIfAbsent(node.name, node) == null) {
        CodeValidator.checkJdkUses(node);
        pendingNames.addAll(ClassReferences.ofClass(node));
        pendingNames.addAll(repository.listDirectSubtypes(node.name));
      }
    }
    return createSelection(classes, Reachability.WHOLE);
  }

  /** Selects what the contexts can execute, and removes the other methods. */
  Selection selectReachableCode() {
    List<ClassNode> roots =
        listRootNames().stream().map(repository::findClass).filter(Objects::nonNull).toList();
    ReachabilityAnalysis analysis = new ReachabilityAnalysis(repository, roots);
    NavigableMap<String, ClassNode> classes = analysis.getSelectedClasses();
    classes.values().forEach(new ClassPruner(analysis)::pruneClass);
    return createSelection(classes, analysis);
  }

  private Set<String> listRootNames() {
    Set<String> names = new LinkedHashSet<>(namedClasses);
    repository.getCandidates().stream().filter(repository::isContext).forEach(names::add);
    return names;
  }

  private Selection createSelection(
      NavigableMap<String, ClassNode> classes, Reachability reachability) {
    List.copyOf(classes.values()).forEach(node -> addEnclosingClasses(node, classes));
    ClassHierarchy hierarchy = new ClassHierarchy(classes);
    return new Selection(repository, hierarchy, new ContextLayout(hierarchy), reachability);
  }

  /** Returns whether the named class or one nested in it is a context. */
  private boolean addNestedCandidates(String name) {
    ClassNode header = repository.findHeader(name);
    if (header == null) {
      return false;
    }
    repository.addCandidate(name);
    boolean hasContext = repository.isContext(name);
    for (var inner : header.innerClasses) {
      hasContext |= name.equals(inner.outerName) && addNestedCandidates(inner.name);
    }
    return hasContext;
  }

  /**
   * Adds the enclosing classes that are not selected, without their members. The JVM needs them in
   * the same class loader for private access between nested classes.
   */
  private void addEnclosingClasses(ClassNode nested, NavigableMap<String, ClassNode> classes) {
    String outerName =
        nested.innerClasses.stream()
            .filter(inner -> inner.name.equals(nested.name) && inner.outerName != null)
            .map(inner -> inner.outerName)
            .findFirst()
            .orElse(nested.outerClass);
    ClassNode outer = outerName == null ? null : repository.findHeader(outerName);
    if (outer != null && classes.putIfAbsent(outer.name, outer) == null) {
      outer.access &= ~(Opcodes.ACC_ENUM | Opcodes.ACC_RECORD | Opcodes.ACC_FINAL);
      outer.access |= Opcodes.ACC_ABSTRACT | Opcodes.ACC_SYNTHETIC;
      outer.superName = ClassHierarchy.OBJECT;
      outer.signature = null;
      outer.visibleAnnotations = null;
      outer.recordComponents = null;
      outer.permittedSubclasses = null;
      outer.interfaces.clear();
      outer.fields.clear();
      addEnclosingClasses(outer, classes);
    }
  }
}
