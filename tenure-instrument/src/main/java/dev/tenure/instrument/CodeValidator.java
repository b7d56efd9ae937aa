package dev.tenure.instrument;

import dev.tenure.instrument.CallSite.Cause;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Checks the class rules that can be decided from bytecode, before any application code runs. It
 * catches mistakes in trusted code and is not a security sandbox.
 */
final class CodeValidator {
  private static final Set<String> ALLOWED_BOOTSTRAP_CLASSES =
      Set.of(
          Bytecode.LAMBDA_FACTORY,
          Bytecode.CONCATENATION_FACTORY,
          Bytecode.RECORD_METHOD_FACTORY,
          Bytecode.SWITCH_FACTORY);
  private static final String SYNCHRONIZED =
      " uses synchronized: events are already isolated and must not block; remove it";

  private final ClassHierarchy hierarchy;
  private final ContextLayout layout;
  private final Reachability reachability;
  private final Set<String> violations = new LinkedHashSet<>();

  /** By the line of the user's code that enters a library, the violation nearest to it. */
  private final Map<String, String> libraryViolations = new TreeMap<>();

  CodeValidator(ClassHierarchy hierarchy, ContextLayout layout, Reachability reachability) {
    this.reachability = reachability;
    this.hierarchy = hierarchy;
    this.layout = layout;
  }

  /** Applies the rule that needs no other class. */
  static void checkJdkUses(ClassNode node) {
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode instruction : method.instructions) {
        String problem = findJdkProblem(instruction);
        if (problem != null) {
          throw new InvalidApplicationException(
              List.of(Bytecode.describeSite(node, method, instruction) + problem));
        }
      }
    }
  }

  static @Nullable String findJdkProblem(AbstractInsnNode instruction) {
    return switch (instruction) {
      case MethodInsnNode call when call.owner.startsWith("java/") ->
          findLibraryProblem(call.owner, call.name, call.desc);
      case FieldInsnNode access when access.owner.startsWith("java/") ->
          findLibraryProblem(access.owner, access.name, "");
      default -> null;
    };
  }

  Set<String> findViolations() {
    if (hierarchy.getClasses().isEmpty()) {
      violations.add("no class is annotated with @Context");
    }
    for (ClassNode node : hierarchy.getClasses()) {
      checkClass(node);
      if (!reachability.isBundled(node.name)) {
        node.fields.forEach(field -> checkField(node, field));
      }
      node.methods.forEach(method -> checkMethod(node, method));
    }
    violations.addAll(libraryViolations.values());
    return violations;
  }

  private void checkClass(ClassNode node) {
    String name = Bytecode.getClassName(node.name);
    String superName = Bytecode.getClassName(node.superName);
    if (!layout.isContextOrSuperclass(node.name)) {
      if (layout.isManaged(node.superName)) {
        violations.add(
            name
                + " is not a context but inherits the fields of "
                + superName
                + ", as a context class does; annotate it with @Context or give it another superclass");
      }
    } else if (Bytecode.hasFlag(
        node.access, Opcodes.ACC_INTERFACE | Opcodes.ACC_ENUM | Opcodes.ACC_RECORD)) {
      violations.add(name + " is an interface, enum or record; put @Context on an ordinary class");
    } else if (!node.superName.equals(ClassHierarchy.OBJECT)
        && !hierarchy.isApplicationClass(node.superName)) {
      violations.add(
          name
              + " extends "
              + superName
              + ", whose fields cannot be tracked; hold it in a field of the context");
    } else if (node.outerClass != null
        || node.innerClasses.stream()
            .anyMatch(inner ->
                inner.name.equals(node.name)
                    && !Bytecode.hasFlag(inner.access, Opcodes.ACC_STATIC))) {
      violations.add(
          name
              + " is an inner, local or anonymous class; make the context a top-level or static nested class");
    } else if (node.interfaces.contains("java/lang/Cloneable")) {
      violations.add(
          name + " is Cloneable: a clone would share the context's id; use a copy constructor");
    }
  }

  private void checkField(ClassNode owner, FieldNode field) {
    boolean isShared =
        Bytecode.hasFlag(field.access, Opcodes.ACC_STATIC)
            || Bytecode.hasFlag(owner.access, Opcodes.ACC_ENUM);
    if (isShared && !Bytecode.hasFlag(field.access, Opcodes.ACC_FINAL | Opcodes.ACC_SYNTHETIC)) {
      violations.add(
          Bytecode.getClassName(owner.name)
              + "."
              + field.name
              + " is not final: static and enum state is neither replicated nor rolled back; make it final or move it to a context");
    }
  }

  private void checkMethod(ClassNode owner, MethodNode method) {
    String name = Bytecode.getClassName(owner.name) + "." + method.name;
    if (Bytecode.hasFlag(method.access, Opcodes.ACC_NATIVE)) {
      addViolation(
          owner, method, name + " is native: its effects cannot be tracked; implement it in Java");
    }
    if (Bytecode.hasFlag(method.access, Opcodes.ACC_SYNCHRONIZED)) {
      addViolation(owner, method, name + SYNCHRONIZED);
    }
    if (method.name.equals("finalize") && method.desc.equals("()V")) {
      addViolation(
          owner,
          method,
          name
              + " would be called by the garbage collector, outside any event; rename or remove it");
    }
    if (method.name.equals(Bytecode.CONSTRUCTOR) && layout.isManaged(owner.name)) {
      checkConstructorPrologue(owner, method);
    }
    for (AbstractInsnNode instruction : method.instructions) {
      String problem =
          instruction.getOpcode() == Opcodes.PUTSTATIC
              ? findStaticWriteProblem(owner, method, (FieldInsnNode) instruction)
              : findProblem(instruction);
      if (problem != null && !LibraryPatches.isTrapped(instruction)) {
        addViolation(owner, method, Bytecode.describeSite(owner, method, instruction) + problem);
      }
    }
  }

  private void addViolation(ClassNode owner, MethodNode method, String violation) {
    Cause cause = reachability.findCause(method);
    String text = cause == null ? violation : violation + cause.describePath();
    while (cause != null && reachability.isBundled(cause.site().owner().name)) {
      cause = cause.site().cause();
    }
    if (cause == null || !reachability.isBundled(owner.name)) {
      violations.add(text);
    } else {
      libraryViolations.merge(
          cause.site().describe(),
          text,
          BinaryOperator.minBy(Comparator.comparingLong(each -> each.lines().count())));
    }
  }

  /** A library may declare a static field that is not final, if only its initializer assigns it. */
  private @Nullable String findStaticWriteProblem(
      ClassNode owner, MethodNode method, FieldInsnNode write) {
    ClassNode fieldOwner =
        Bytecode.findFieldOwner(hierarchy.getApplicationSupertypes(write.owner), write);
    if (fieldOwner == null) {
      return findProblem(write);
    }
    boolean isInitialization = fieldOwner.equals(owner) && method.name.equals(Bytecode.INITIALIZER);
    return isInitialization || !reachability.isBundled(fieldOwner.name)
        ? null
        : " assigns %s.%s: static state is neither replicated nor rolled back; move it to a context"
            .formatted(Bytecode.getClassName(fieldOwner.name), write.name);
  }

  private void checkConstructorPrologue(ClassNode owner, MethodNode constructor) {
    for (AbstractInsnNode instruction = Bytecode.findDelegatingCall(constructor);
        instruction != null;
        instruction = instruction.getPrevious()) {
      ContextLayout.ManagedField field = layout.findField(instruction);
      if (field != null
          && instruction.getOpcode() == Opcodes.PUTFIELD
          && field.owner().equals(owner.name)) {
        violations.add(
            Bytecode.describeSite(owner, constructor, instruction)
                + " assigns "
                + field.node().name
                + " before the context exists; assign it after super(...)");
      }
    }
  }

  private @Nullable String findProblem(AbstractInsnNode instruction) {
    Handle lambdaTarget = Bytecode.findLambdaTarget(instruction);
    if (lambdaTarget != null) {
      return findCallProblem(
          lambdaTarget.getOwner(), lambdaTarget.getName(), lambdaTarget.getDesc());
    }
    return switch (instruction) {
      case MethodInsnNode call -> findCallProblem(call.owner, call.name, call.desc);
      case FieldInsnNode access when !hierarchy.isApplicationClass(access.owner) ->
          findLibraryProblem(access.owner, access.name, "");
      case InvokeDynamicInsnNode call
          when !ALLOWED_BOOTSTRAP_CLASSES.contains(call.bsm.getOwner()) ->
          " links a call through "
              + Bytecode.getClassName(call.bsm.getOwner())
              + ", which cannot be checked; compile the class with javac";
      case TypeInsnNode type
          when type.getOpcode() == Opcodes.NEW
              && layout.isManaged(type.desc)
              && !layout.isContext(type.desc) ->
          " instantiates "
              + Bytecode.getClassName(type.desc)
              + ", whose fields belong to its context subclasses; annotate it with @Context or make it abstract";
      default -> instruction.getOpcode() == Opcodes.MONITORENTER ? SYNCHRONIZED : null;
    };
  }

  private @Nullable String findCallProblem(String owner, String name, String descriptor) {
    String libraryOwner = hierarchy.findLibraryOwner(owner, name, descriptor);
    return libraryOwner == null ? null : findLibraryProblem(libraryOwner, name, descriptor);
  }

  private static @Nullable String findLibraryProblem(String owner, String name, String descriptor) {
    LibraryPolicy.Rule rule = LibraryPolicy.findRule(owner, name, descriptor);
    if (rule.category() != LibraryPolicy.Category.FORBIDDEN) {
      return null;
    }
    String className = Bytecode.getClassName(owner);
    return " uses "
        + (name.equals(Bytecode.CONSTRUCTOR) ? "new " + className : className + "." + name)
        + ": "
        + rule.explanation();
  }
}
