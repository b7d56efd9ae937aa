package dev.tenure.instrument;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Parses the class files from which an application is selected, on demand. The <em>candidates</em>
 * are those among which contexts and subtypes are searched. All names are internal names, and a
 * <em>selector</em> is the name and the descriptor of a method.
 */
final class ClassRepository {
  /** A jar may bundle these, but the application has to share them with the node. */
  private static final Pattern RUNTIME_CLASSES =
      Pattern.compile("java/.*|org/slf4j/.*|dev/tenure/([^/]*|(spi|core|client|transport)/.*)");

  private static final ClassValue<Set<String>> OVERRIDABLE_SELECTORS =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
          Set<String> selectors = new HashSet<>();
          for (Method method : type.getDeclaredMethods()) {
            if ((method.getModifiers() & (Modifier.STATIC | Modifier.PRIVATE)) == 0) {
              selectors.add(method.getName() + Type.getMethodDescriptor(method));
            }
          }
          if (type.getSuperclass() != null) {
            selectors.addAll(get(type.getSuperclass()));
          }
          for (Class<?> supertype : type.getInterfaces()) {
            selectors.addAll(get(supertype));
          }
          return selectors;
        }
      };

  private final Function<String, byte @Nullable []> classFileFinder;
  private final Function<String, List<String>> libraryLister;
  private final Map<String, Optional<ClassNode>> headers = new HashMap<>();
  private final Map<String, Optional<ClassNode>> parsedClasses = new HashMap<>();
  private final Set<String> candidates = new LinkedHashSet<>();
  private final Map<String, List<String>> directSubtypes = new HashMap<>();
  private final Map<String, CoverageRewriter> coverageRewriters = new HashMap<>();
  private final Map<ClassNode, List<ClassNode>> supertypesByClass = new HashMap<>();
  private final Map<ClassNode, List<Class<?>>> runtimeSupertypesByClass = new HashMap<>();
  private final Map<ClassNode, Map<String, MethodNode>> methodsByClass = new HashMap<>();

  /**
   * Creates a repository without candidates.
   *
   * @param libraryLister returns the classes of the library that has a given class, unless they are
   *     candidates anyway
   */
  ClassRepository(
      Function<String, byte @Nullable []> classFileFinder,
      Function<String, List<String>> libraryLister) {
    this.libraryLister = libraryLister;
    this.classFileFinder = classFileFinder;
  }

  void addCandidate(String name) {
    ClassNode header = findHeader(name);
    if (header != null && candidates.add(name)) {
      for (String supertype : ClassHierarchy.getDirectSupertypes(header)) {
        directSubtypes.computeIfAbsent(supertype, _ -> new ArrayList<>()).add(name);
      }
    }
  }

  Set<String> getCandidates() {
    return candidates;
  }

  List<String> listDirectSubtypes(String name) {
    if (!candidates.contains(name)) {
      libraryLister.apply(name).forEach(this::addCandidate);
    }
    return List.copyOf(directSubtypes.getOrDefault(name, List.of()));
  }

  boolean isContext(String name) {
    ClassNode header = findHeader(name);
    return header != null
        && (ContextLayout.hasContextAnnotation(header) || isContext(header.superName));
  }

  /** Completes the rewriting of {@code node} if the JVM has a JaCoCo agent. */
  void insertCoverageProbes(ClassNode node) {
    CoverageRewriter rewriter = coverageRewriters.get(node.name);
    if (rewriter != null) {
      rewriter.insertProbes();
    }
  }

  /** Returns the class without its methods, which is much faster to parse. */
  @Nullable ClassNode findHeader(String name) {
    return headers
        .computeIfAbsent(name, _ -> findClassFile(name).map(file -> parseHeader(name, file)))
        .orElse(null);
  }

  @Nullable ClassNode findClass(String name) {
    return parsedClasses
        .computeIfAbsent(name, _ -> findClassFile(name).map(file -> parseClass(name, file)))
        .orElse(null);
  }

  /** Returns {@code node}, its superclasses and then its interfaces, without the runtime's. */
  List<ClassNode> getSupertypes(ClassNode node) {
    return supertypesByClass.computeIfAbsent(
        node,
        _ -> {
          List<ClassNode> supertypes = new ArrayList<>();
          for (ClassNode type = node;
              type != null && !supertypes.contains(type);
              type = findClass(type.superName)) {
            supertypes.add(type);
          }
          for (int index = 0; index < supertypes.size(); index++) {
            for (String name : supertypes.get(index).interfaces) {
              ClassNode type = findClass(name);
              if (type != null && !supertypes.contains(type)) {
                supertypes.add(type);
              }
            }
          }
          return supertypes;
        });
  }

  @Nullable MethodNode findMethod(ClassNode owner, String selector) {
    return methodsByClass
        .computeIfAbsent(
            owner,
            _ -> {
              Map<String, MethodNode> methods = new HashMap<>();
              owner.methods.forEach(method -> methods.put(method.name + method.desc, method));
              return methods;
            })
        .get(selector);
  }

  @Nullable ClassNode findFieldOwner(FieldInsnNode access) {
    ClassNode owner = findClass(access.owner);
    return owner == null ? null : Bytecode.findFieldOwner(getSupertypes(owner), access);
  }

  /** Returns whether the JDK or the runtime can call {@code selector} on a {@code receiver}. */
  boolean isCallback(ClassNode receiver, String selector) {
    for (Class<?> type : getRuntimeSupertypes(receiver)) {
      if (OVERRIDABLE_SELECTORS.get(type).contains(selector)) {
        return true;
      }
    }
    return false;
  }

  /** Returns false for the classes that the codecs refuse, with all their subclasses. */
  boolean mayBeValue(ClassNode node) {
    return (node.outerClass == null || Bytecode.hasFlag(node.access, Opcodes.ACC_RECORD))
        && getRuntimeSupertypes(node).stream()
            .noneMatch(type ->
                Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type));
  }

  private List<Class<?>> getRuntimeSupertypes(ClassNode node) {
    return runtimeSupertypesByClass.computeIfAbsent(
        node,
        _ ->
            getSupertypes(node).stream()
                .flatMap(type -> ClassHierarchy.getDirectSupertypes(type).stream())
                .distinct()
                .filter(name -> findClass(name) == null)
                .<Class<?>>flatMap(name -> ClassHierarchy.findLibraryClass(name).stream())
                .toList());
  }

  private Optional<byte[]> findClassFile(String name) {
    return RUNTIME_CLASSES.matcher(name).matches()
        ? Optional.empty()
        : Optional.ofNullable(classFileFinder.apply(name));
  }

  private static ClassNode parseHeader(String name, byte[] classFile) {
    ClassNode header = new ClassNode();
    readClass(
        name,
        classFile,
        new ClassVisitor(Opcodes.ASM9, header) {
          @Override
          public @Nullable MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            return null;
          }
        });
    return header;
  }

  private ClassNode parseClass(String name, byte[] classFile) {
    ClassNode node = new ClassNode();
    readClass(name, classFile, node);
    if (CoverageProbes.AGENT != null) {
      coverageRewriters.put(name, new CoverageRewriter(CoverageProbes.AGENT, node, classFile));
    }
    // Lambdas are never deserialized, and the method that would do it uses reflection.
    node.methods.removeIf(method -> method.name.equals("$deserializeLambda$"));
    node.methods.forEach(DeterminismRewriter::enableAssertions);
    return node;
  }

  private static void readClass(String name, byte[] classFile, ClassVisitor visitor) {
    try {
      new ClassReader(classFile).accept(visitor, ClassReader.SKIP_FRAMES);
    } catch (RuntimeException e) {
      throw new InvalidApplicationException(
          name + ".class is not a class file of Java 25 or earlier: " + e, e);
    }
  }
}
