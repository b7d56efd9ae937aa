package dev.tenure.instrument;

import dev.tenure.instrument.CallSite.Cause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Finds the methods that an application can execute, by rapid type analysis: a virtual call reaches
 * its implementation in each class that reachable code instantiates, and the JDK can call every
 * method of such a class that overrides one of its own.
 *
 * <p>The roots are all methods of the contexts, and the constructors and setters of the classes
 * that the runtime can decode. A class in the package of a context is an <em>own</em> class, and
 * any other is a <em>bundled</em> one. The search is breadth-first, so the recorded paths are
 * short. It reads only the classes that it selects, so it gives the same result for a jar and for
 * its selection.
 */
final class ReachabilityAnalysis implements Reachability {
  /** The first group is a package such as {@code com/acme/} or {@code shop/}. */
  private static final Pattern ORGANIZATION = Pattern.compile("^((?:\\w{1,3}/)?\\w+/).*");

  private final ClassRepository repository;
  private final Set<String> ownPackages = new HashSet<>();
  private final NavigableMap<String, ClassNode> selectedClasses = new TreeMap<>();
  private final Set<ClassNode> initializedClasses = new HashSet<>();
  private final Set<ClassNode> instantiatedClasses = new HashSet<>();
  private final Set<ClassNode> valueClasses = new HashSet<>();
  private final Map<MethodNode, @Nullable Cause> causesByMethod = new HashMap<>();
  private final Map<String, Cause> firstReadsByField = new HashMap<>();
  private final Map<String, Cause> escapesByField = new HashMap<>();
  private final Map<ClassNode, List<ClassNode>> instantiatedSubtypes = new HashMap<>();

  /** By the owner of the call, and then by its selector: the name and the descriptor. */
  private final Map<ClassNode, Map<String, Cause>> virtualCalls = new HashMap<>();

  private final Set<String> calledSelectors = new HashSet<>();
  private final Deque<Runnable> pendingTasks = new ArrayDeque<>();

  /**
   * Analyzes the application of {@code rootClasses}, and patches the bundled methods it reaches.
   */
  ReachabilityAnalysis(ClassRepository repository, Collection<ClassNode> rootClasses) {
    this.repository = repository;
    rootClasses.forEach(root -> ownPackages.add(Bytecode.getPackageName(root.name)));
    for (ClassNode root : rootClasses) {
      repository.getSupertypes(root).forEach(this::addRootMethods);
      selectClass(root, null);
    }
    while (!pendingTasks.isEmpty()) {
      pendingTasks.remove().run();
    }
  }

  @Override
  public boolean isBundled(String className) {
    return !ownPackages.contains(Bytecode.getPackageName(className));
  }

  /**
   * A library's internal classes stay out of the schema, which would otherwise change with them.
   * The user's classes in other packages are recognized by the start of their names.
   */
  @Override
  public boolean isSelectable(ClassNode node) {
    return valueClasses.contains(node)
        || ownPackages.stream()
            .anyMatch(name -> node.name.startsWith(ORGANIZATION.matcher(name).replaceFirst("$1")));
  }

  @Override
  public @Nullable Cause findCause(MethodNode method) {
    return causesByMethod.get(method);
  }

  @Override
  public @Nullable Cause findFirstRead(String className, String fieldName) {
    return firstReadsByField.get(className + "." + fieldName);
  }

  @Override
  public @Nullable Cause findEscape(String className, String fieldName) {
    return escapesByField.get(className + "." + fieldName);
  }

  NavigableMap<String, ClassNode> getSelectedClasses() {
    return selectedClasses;
  }

  boolean isReachable(MethodNode method) {
    return causesByMethod.containsKey(method);
  }

  /**
   * Returns whether the declaration of an unreachable method must stay: reflection inspects it, a
   * call resolves to it, or an inherited method would run in its place.
   */
  boolean needsDeclaration(ClassNode owner, MethodNode method) {
    String selector = method.name + method.desc;
    if (method.name.equals(Bytecode.INITIALIZER)) {
      return false;
    } else if (hasInspectedMethods(owner) || method.name.equals(Bytecode.CONSTRUCTOR)) {
      return true;
    }
    return !Bytecode.hasFlag(method.access, Opcodes.ACC_STATIC)
        && (calledSelectors.contains(selector) || repository.isCallback(owner, selector));
  }

  boolean hasInspectedMethods(ClassNode node) {
    return !isBundled(node.name) || valueClasses.contains(node);
  }

  private void addRootMethods(ClassNode node) {
    // The default methods of a library's interface are reached through calls.
    if (isBundled(node.name) && Bytecode.hasFlag(node.access, Opcodes.ACC_INTERFACE)) {
      return;
    }
    node.methods.forEach(method -> reachMethod(node, method, null));
    addValueClass(node);
    for (MethodNode method : node.methods) {
      if (Bytecode.hasFlag(method.access, Opcodes.ACC_PUBLIC)) {
        ClassReferences.ofSignature(method.desc, method.signature).forEach(this::addValueType);
      }
    }
  }

  /** Adds the classes that a client or a stored value can supply for a declared type. */
  private void addValueType(String name) {
    ClassNode node = repository.findClass(name);
    if (node != null && !valueClasses.contains(node) && repository.mayBeValue(node)) {
      addValueClass(node);
      repository.listDirectSubtypes(name).forEach(this::addValueType);
    }
  }

  private void addValueClass(ClassNode node) {
    for (ClassNode supertype : repository.getSupertypes(node)) {
      for (FieldNode field : supertype.fields) {
        if (!Bytecode.hasFlag(field.access, Opcodes.ACC_STATIC)) {
          pendingTasks.add(() ->
              ClassReferences.ofSignature(field.desc, field.signature).forEach(this::addValueType));
        }
      }
    }
    if (valueClasses.add(node)) {
      selectClass(node, null);
      pendingTasks.add(() -> selectClasses(ClassReferences.ofDeclarations(node, true), null));
      addDecodedClass(node, null);
    }
  }

  private void addDecodedClass(ClassNode node, @Nullable Cause cause) {
    initializeClass(node, cause);
    if (!Bytecode.hasFlag(node.access, Opcodes.ACC_ABSTRACT)) {
      instantiateClass(node, cause);
      node.methods.stream()
          .filter(method -> method.name.equals(Bytecode.CONSTRUCTOR))
          .forEach(constructor -> reachMethod(node, constructor, cause));
      // A client's input is passed through the setters.
      repository.getSupertypes(node).stream()
          .flatMap(supertype -> supertype.methods.stream())
          .filter(
              method -> method.name.startsWith("set") && Type.getArgumentCount(method.desc) == 1)
          .forEach(setter -> reachImplementation(node, setter.name + setter.desc, cause));
    }
  }

  private void selectClasses(Collection<String> names, @Nullable Cause cause) {
    for (String name : names) {
      ClassNode node = repository.findClass(name);
      if (node != null) {
        selectClass(node, cause);
      }
    }
  }

  private void selectClass(ClassNode node, @Nullable Cause cause) {
    if (selectedClasses.putIfAbsent(node.name, node) != null) {
      return;
    }
    pendingTasks.add(() -> {
      boolean isOwn = !isBundled(node.name);
      selectClasses(ClassReferences.ofDeclarations(node, isOwn), cause);
      if (isOwn) {
        // A field or parameter of type Object can hold any of these.
        addDecodedClass(node, cause);
        repository.listDirectSubtypes(node.name).forEach(name -> addOwnSubtype(name, cause));
      }
      if (Bytecode.hasFlag(node.access, Opcodes.ACC_ENUM)) {
        // EnumSet, EnumMap, valueOf and the codecs find the constants by reflection.
        initializeClass(node, cause);
        reachImplementation(node, "values()[L" + node.name + ";", cause);
      }
    });
  }

  private void addOwnSubtype(String name, @Nullable Cause cause) {
    ClassNode node = repository.findClass(name);
    if (node != null && !selectedClasses.containsKey(name)) {
      selectClass(node, cause);
      addValueType(name);
    }
  }

  private void initializeClass(ClassNode node, @Nullable Cause cause) {
    if (initializedClasses.contains(node)) {
      return;
    }
    for (ClassNode supertype : repository.getSupertypes(node)) {
      MethodNode initializer = repository.findMethod(supertype, Bytecode.INITIALIZER + "()V");
      if (initializedClasses.add(supertype) && initializer != null) {
        reachMethod(supertype, initializer, changeRelation(cause, "initialized for"));
      }
    }
  }

  /** An interface is instantiated by a lambda, which inherits its default methods. */
  private void instantiateClass(ClassNode node, @Nullable Cause cause) {
    if (!instantiatedClasses.add(node)) {
      return;
    }
    initializeClass(node, cause);
    Cause callbackCause = changeRelation(cause, "which the JDK can call on an object from");
    for (ClassNode supertype : repository.getSupertypes(node)) {
      instantiatedSubtypes.computeIfAbsent(supertype, _ -> new ArrayList<>()).add(node);
      virtualCalls
          .getOrDefault(supertype, Map.of())
          .forEach((selector, call) -> reachImplementation(node, selector, call));
      for (MethodNode method : supertype.methods) {
        // The JDK never calls parallelStream itself, and no application may.
        if (repository.isCallback(node, method.name + method.desc)
            && !(method.name.equals("parallelStream") && isBundled(supertype.name))) {
          reachImplementation(node, method.name + method.desc, callbackCause);
        }
      }
    }
  }

  /** Reaches the nearest declaration in a class, or else those of all interfaces. */
  private void reachImplementation(ClassNode receiver, String selector, @Nullable Cause cause) {
    for (ClassNode node : repository.getSupertypes(receiver)) {
      MethodNode method = repository.findMethod(node, selector);
      if (method != null) {
        reachMethod(node, method, cause);
        // A private or package-private method need not override the next one.
        if (!Bytecode.hasFlag(node.access, Opcodes.ACC_INTERFACE)
            && !Bytecode.hasFlag(method.access, Opcodes.ACC_PRIVATE)) {
          return;
        }
      }
    }
  }

  private void reachMethod(ClassNode owner, MethodNode method, @Nullable Cause cause) {
    if (!causesByMethod.containsKey(method)) {
      causesByMethod.put(method, cause);
      pendingTasks.add(() -> visitMethod(owner, method, cause));
    }
  }

  private void visitMethod(ClassNode owner, MethodNode method, @Nullable Cause cause) {
    if (isBundled(owner.name)) {
      LibraryPatches.patchMethod(owner, method);
    }
    selectClass(owner, cause);
    CallSite site = new CallSite(owner, method, -1, cause);
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof LineNumberNode lineNumber) {
        site = new CallSite(owner, method, lineNumber.line, cause);
      } else {
        visitInstruction(instruction, site);
      }
    }
    selectClasses(
        ClassReferences.ofMethod(method),
        new Cause("used by", new CallSite(owner, method, -1, cause)));
  }

  private void visitInstruction(AbstractInsnNode instruction, CallSite site) {
    Handle target = Bytecode.findLambdaTarget(instruction);
    if (target != null) {
      visitLambda((InvokeDynamicInsnNode) instruction, target, site);
    } else if (instruction instanceof MethodInsnNode call) {
      boolean isVirtual =
          call.getOpcode() == Opcodes.INVOKEVIRTUAL || call.getOpcode() == Opcodes.INVOKEINTERFACE;
      visitCall(call.owner, call.name + call.desc, isVirtual, new Cause("called from", site));
    } else if (instruction instanceof TypeInsnNode type) {
      visitTypeUse(type, site);
    } else if (instruction instanceof FieldInsnNode access) {
      visitFieldAccess(access, site);
    }
  }

  private void visitTypeUse(TypeInsnNode use, CallSite site) {
    ClassNode node = repository.findClass(use.desc);
    if (node == null) {
      return;
    } else if (use.getOpcode() == Opcodes.NEW) {
      instantiateClass(node, new Cause("created by", site));
    } else if (Bytecode.hasFlag(node.access, Opcodes.ACC_RECORD) && !isBundled(site.owner().name)) {
      // A cast or a test can find a record that only clients create.
      addValueType(node.name);
    }
  }

  private void visitLambda(InvokeDynamicInsnNode lambda, Handle target, CallSite site) {
    Cause cause = new Cause("referenced from", site);
    List<Object> instantiatedTypes = new ArrayList<>(List.of(lambda.bsmArgs));
    instantiatedTypes.add(Type.getReturnType(lambda.desc));
    if (target.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
      instantiatedTypes.add(Type.getObjectType(target.getOwner()));
    }
    for (Object argument : instantiatedTypes) {
      // The bootstrap arguments of this sort are marker interfaces.
      if (argument instanceof Type type && type.getSort() == Type.OBJECT) {
        ClassNode node = repository.findClass(type.getInternalName());
        if (node != null) {
          instantiateClass(node, cause);
        }
      }
    }
    boolean isVirtual =
        target.getTag() == Opcodes.H_INVOKEVIRTUAL || target.getTag() == Opcodes.H_INVOKEINTERFACE;
    visitCall(target.getOwner(), target.getName() + target.getDesc(), isVirtual, cause);
  }

  private void visitCall(String ownerName, String selector, boolean isVirtual, Cause cause) {
    ClassNode owner = repository.findClass(ownerName);
    if (owner == null) {
      return;
    }
    MethodNode declaration = repository.findMethod(owner, selector);
    if (!isVirtual
        || (declaration != null && Bytecode.hasFlag(declaration.access, Opcodes.ACC_PRIVATE))) {
      initializeClass(owner, cause);
      if (declaration != null) {
        reachMethod(owner, declaration, cause);
      } else {
        reachImplementation(owner, selector, cause);
      }
    } else if (virtualCalls
            .computeIfAbsent(owner, _ -> new LinkedHashMap<>())
            .putIfAbsent(selector, cause)
        == null) {
      calledSelectors.add(selector);
      instantiatedSubtypes
          .getOrDefault(owner, List.of())
          .forEach(receiver -> reachImplementation(receiver, selector, cause));
    }
  }

  private void visitFieldAccess(FieldInsnNode access, CallSite site) {
    ClassNode owner = repository.findFieldOwner(access);
    if (owner == null) {
      return;
    }
    int opcode = access.getOpcode();
    Cause cause = new Cause("read by", site);
    if (opcode == Opcodes.GETSTATIC || opcode == Opcodes.PUTSTATIC) {
      initializeClass(owner, cause);
    }
    if ((opcode == Opcodes.GETSTATIC || opcode == Opcodes.GETFIELD)
        && !(owner.equals(site.owner()) && isInitialization(access, site.method()))) {
      String field = owner.name + "." + access.name;
      firstReadsByField.putIfAbsent(field, cause);
      if (!escapesByField.containsKey(field)
          && !LookupTables.isLookup(site, access)
          && !(opcode == Opcodes.GETSTATIC && LookupTables.isInitializerLoop(site))) {
        escapesByField.put(field, cause);
      }
    }
  }

  /** Returns whether {@code method} initializes the class or object whose field is read. */
  private static boolean isInitialization(FieldInsnNode read, MethodNode method) {
    return read.getOpcode() == Opcodes.GETSTATIC
        ? method.name.equals(Bytecode.INITIALIZER)
        : method.name.equals(Bytecode.CONSTRUCTOR)
            && read.getPrevious() instanceof VarInsnNode receiver
            && receiver.var == 0;
  }

  private static @Nullable Cause changeRelation(@Nullable Cause cause, String relation) {
    return cause == null ? null : new Cause(relation, cause.site());
  }
}
