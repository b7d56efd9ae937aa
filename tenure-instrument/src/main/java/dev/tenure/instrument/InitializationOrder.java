package dev.tenure.instrument;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Chooses the order in which a node initializes the classes of an application.
 *
 * <p>The JVM initializes a class at its first use, which would make constants depend on a node's
 * first event. The order matters only where initializers use each other: starting at the wrong
 * class reads a static field before its assignment. An instance simulates the start at one class,
 * through every branch and lambda, and counts those <em>early reads</em>.
 */
final class InitializationOrder {
  private final ClassHierarchy hierarchy;
  private final Set<ClassNode> initializedClasses;
  private final Set<ClassNode> startedClasses = new LinkedHashSet<>();
  private final Set<FieldNode> unassignedFields = new HashSet<>();
  private final Set<MethodNode> visitedMethods = new HashSet<>();
  private int earlyReadCount;

  private InitializationOrder(ClassHierarchy hierarchy, Set<ClassNode> initializedClasses) {
    this.hierarchy = hierarchy;
    this.initializedClasses = initializedClasses;
  }

  /**
   * Returns the binary names of all classes, which must not be rewritten yet. Among the starts with
   * the fewest early reads, it prefers a context class, since events enter there.
   */
  static List<String> sortClasses(ClassHierarchy hierarchy, ContextLayout layout) {
    List<ClassNode> remainingClasses = new ArrayList<>(hierarchy.getClasses());
    remainingClasses.sort(Comparator.comparing(node -> !layout.isContext(node.name)));
    Set<ClassNode> initializedClasses = new LinkedHashSet<>();
    while (!remainingClasses.isEmpty()) {
      InitializationOrder best = null;
      for (ClassNode candidate : remainingClasses) {
        InitializationOrder start = new InitializationOrder(hierarchy, initializedClasses);
        start.initializeClass(candidate);
        if (best == null || start.earlyReadCount < best.earlyReadCount) {
          best = start;
        }
        if (best.earlyReadCount == 0) {
          break;
        }
      }
      initializedClasses.addAll(Objects.requireNonNull(best).startedClasses);
      remainingClasses.removeAll(initializedClasses);
    }
    return initializedClasses.stream().map(node -> Bytecode.getClassName(node.name)).toList();
  }

  private void initializeClass(ClassNode node) {
    if (initializedClasses.contains(node) || !startedClasses.add(node)) {
      return;
    }
    node.fields.stream().filter(field -> field.value == null).forEach(unassignedFields::add);
    initializeClass(node.superName);
    node.methods.stream()
        .filter(method -> method.name.equals(Bytecode.INITIALIZER))
        .forEach(this::visitMethod);
    node.fields.forEach(unassignedFields::remove);
  }

  private void initializeClass(String name) {
    hierarchy.getSuperclassChain(name).stream().limit(1).forEach(this::initializeClass);
  }

  private void visitMethod(MethodNode method) {
    if (!visitedMethods.add(method)) {
      return;
    }
    for (AbstractInsnNode instruction : method.instructions) {
      Handle target = Bytecode.findLambdaTarget(instruction);
      int opcode = instruction.getOpcode();
      if (target != null) {
        visitCall(target.getOwner(), target.getName(), target.getDesc());
      } else if (instruction instanceof MethodInsnNode call) {
        visitCall(call.owner, call.name, call.desc);
      } else if (instruction instanceof LdcInsnNode constant
          && constant.cst instanceof Type type
          && type.getSort() == Type.OBJECT) {
        // Enum.valueOf, EnumSet and EnumMap find the constants of a class by reflection.
        visitCall(type.getInternalName(), "values", "()[" + type.getDescriptor());
      } else if (opcode == Opcodes.NEW) {
        initializeClass(((TypeInsnNode) instruction).desc);
      } else if (opcode == Opcodes.GETSTATIC || opcode == Opcodes.PUTSTATIC) {
        visitStaticAccess((FieldInsnNode) instruction);
      }
    }
  }

  private void visitCall(String owner, String name, String descriptor) {
    for (ClassNode node : hierarchy.getApplicationSupertypes(owner)) {
      for (MethodNode method : node.methods) {
        if (method.name.equals(name) && method.desc.equals(descriptor)) {
          if (Bytecode.hasFlag(method.access, Opcodes.ACC_STATIC)
              || name.equals(Bytecode.CONSTRUCTOR)) {
            initializeClass(node);
          }
          visitMethod(method);
          return;
        }
      }
    }
  }

  private void visitStaticAccess(FieldInsnNode access) {
    for (ClassNode node : hierarchy.getApplicationSupertypes(access.owner)) {
      for (FieldNode field : node.fields) {
        if (field.name.equals(access.name)) {
          initializeClass(node);
          if (access.getOpcode() == Opcodes.PUTSTATIC) {
            unassignedFields.remove(field);
          } else if (unassignedFields.contains(field)) {
            earlyReadCount++;
          }
          return;
        }
      }
    }
  }
}
