package dev.tenure.instrument;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.ClassNode;

/**
 * Parses the classes that make up an application: the context classes among the
 * <em>candidates</em>, every class that a selected class refers to, and every candidate that
 * extends a selected class. All names are internal names.
 */
final class ClassSelector {
  /** A jar may bundle these, but the application has to share them with the node. */
  private static final Pattern RUNTIME_CLASSES =
      Pattern.compile("java/.*|org/slf4j/.*|dev/tenure/([^/]*|(spi|core|client|transport)/.*)");

  private final Function<String, byte @Nullable []> classFileFinder;
  private final Map<String, Optional<ClassNode>> parsedClasses = new HashMap<>();
  private final List<ClassNode> candidates = new ArrayList<>();
  private final NavigableMap<String, ClassNode> selectedClasses = new TreeMap<>();
  private final Map<String, CoverageRewriter> coverageRewriters = new HashMap<>();

  ClassSelector(Function<String, byte @Nullable []> classFileFinder) {
    this.classFileFinder = classFileFinder;
  }

  /** Completes the rewriting of {@code node} if the JVM has a JaCoCo agent. */
  void insertCoverageProbes(ClassNode node) {
    CoverageRewriter rewriter = coverageRewriters.get(node.name);
    if (rewriter != null) {
      rewriter.insertProbes();
    }
  }

  void addCandidate(String name) {
    findClass(name).ifPresent(candidates::add);
  }

  /**
   * Adds candidates, and selects the named class itself unless it only encloses context classes.
   */
  void addWithNestedClasses(String name) {
    int firstIndex = candidates.size();
    addNestedCandidates(name);
    if (candidates.stream().skip(firstIndex).noneMatch(this::isContext)) {
      selectClass(name);
    }
  }

  NavigableMap<String, ClassNode> selectClasses() {
    int previousCount;
    do {
      previousCount = selectedClasses.size();
      for (ClassNode candidate : candidates) {
        if (isContext(candidate)
            || ClassHierarchy.getDirectSupertypes(candidate).stream()
                .anyMatch(selectedClasses::containsKey)) {
          selectClass(candidate.name);
        }
      }
    } while (selectedClasses.size() > previousCount);
    List.copyOf(selectedClasses.values()).forEach(this::addEnclosingClasses);
    return selectedClasses;
  }

  private void addNestedCandidates(String name) {
    findClass(name)
        .ifPresent(node -> {
          candidates.add(node);
          node.innerClasses.stream()
              .filter(inner -> name.equals(inner.outerName))
              .forEach(inner -> addNestedCandidates(inner.name));
        });
  }

  private boolean isContext(ClassNode node) {
    return ContextLayout.hasContextAnnotation(node)
        || findClass(node.superName).filter(this::isContext).isPresent();
  }

  private void selectClass(String rootName) {
    Deque<String> pendingNames = new ArrayDeque<>(List.of(rootName));
    while (!pendingNames.isEmpty()) {
      ClassNode node = findClass(pendingNames.remove()).orElse(null);
      if (node != null && selectedClasses.putIfAbsent(node.name, node) == null) {
        node.accept(new ReferenceCollector(pendingNames));
      }
    }
  }

  /**
   * Adds the enclosing classes that are not selected, without their members. The JVM needs them in
   * the same class loader for private access between nested classes.
   */
  private void addEnclosingClasses(ClassNode nested) {
    String outerName =
        nested.innerClasses.stream()
            .filter(inner -> inner.name.equals(nested.name) && inner.outerName != null)
            .map(inner -> inner.outerName)
            .findFirst()
            .orElse(nested.outerClass);
    ClassNode outer = outerName == null ? null : findClass(outerName).orElse(null);
    if (outer != null && selectedClasses.putIfAbsent(outer.name, outer) == null) {
      outer.access &= ~(Opcodes.ACC_ENUM | Opcodes.ACC_RECORD | Opcodes.ACC_FINAL);
      outer.access |= Opcodes.ACC_ABSTRACT | Opcodes.ACC_SYNTHETIC;
      outer.superName = ClassHierarchy.OBJECT;
      outer.signature = null;
      outer.visibleAnnotations = null;
      outer.recordComponents = null;
      outer.permittedSubclasses = null;
      outer.interfaces.clear();
      outer.fields.clear();
      outer.methods.clear();
      addEnclosingClasses(outer);
    }
  }

  private Optional<ClassNode> findClass(String name) {
    return parsedClasses.computeIfAbsent(
        name,
        _ ->
            RUNTIME_CLASSES.matcher(name).matches()
                ? Optional.empty()
                : Optional.ofNullable(classFileFinder.apply(name))
                    .map(classFile -> parseClass(name, classFile)));
  }

  private ClassNode parseClass(String name, byte[] classFile) {
    ClassNode node = new ClassNode();
    try {
      new ClassReader(classFile).accept(node, ClassReader.SKIP_FRAMES);
    } catch (RuntimeException e) {
      throw new InvalidApplicationException(
          name + ".class is not a class file of Java 25 or earlier: " + e, e);
    }
    if (CoverageProbes.AGENT != null) {
      coverageRewriters.put(name, new CoverageRewriter(CoverageProbes.AGENT, node, classFile));
    }
    // Lambdas are never deserialized, and the method that would do it uses reflection.
    node.methods.removeIf(method -> method.name.equals("$deserializeLambda$"));
    node.methods.forEach(DeterminismRewriter::enableAssertions);
    return node;
  }

  /** Collects the names of the classes that a class uses. Being nested together is not a use. */
  private static final class ReferenceCollector extends ClassRemapper {
    ReferenceCollector(Collection<String> names) {
      super(
          Opcodes.ASM9,
          new ClassNode(),
          new Remapper(Opcodes.ASM9) {
            @Override
            public String map(String internalName) {
              names.add(internalName);
              return internalName;
            }
          });
    }

    @Override
    public void visitInnerClass(String name, String outerName, String innerName, int access) {}

    @Override
    public void visitOuterClass(String owner, String name, String descriptor) {}

    @Override
    public void visitNestHost(String nestHost) {}

    @Override
    public void visitNestMember(String nestMember) {}
  }
}
