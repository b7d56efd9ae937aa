package dev.tenure.instrument;

import dev.tenure.Ref;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;

/**
 * Finds the classes whose instances the application can compare by identity although they override
 * {@code equals}: those that fit both operands of a {@code ==}. It runs before any rewriting.
 */
final class IdentityAnalysis {
  private final ClassHierarchy hierarchy;
  private final Reachability reachability;
  private final Set<Comparison> comparisons = new HashSet<>();
  private final Set<AbstractInsnNode> copyComparisons = new HashSet<>();
  private final Set<AbstractInsnNode> aliasComparisons = new HashSet<>();

  /** The static types of the operands of a comparison, as internal names. */
  private record Comparison(String firstType, String secondType) {}

  IdentityAnalysis(ClassHierarchy hierarchy, Reachability reachability) {
    this.hierarchy = hierarchy;
    this.reachability = reachability;
    for (ClassNode node : hierarchy.getClasses()) {
      if (isAnalyzed(node)) {
        node.methods.forEach(method -> findComparisons(node, method));
      }
    }
  }

  boolean isAnalyzed(ClassNode node) {
    return !reachability.isBundled(node.name) || !LibraryPatches.ignoresIdentity(node.name);
  }

  static boolean isEquals(String name, String descriptor) {
    return name.equals("equals") && descriptor.equals("(Ljava/lang/Object;)Z");
  }

  boolean isComparedByIdentity(ClassNode node) {
    return comparisons.stream().anyMatch(comparison -> fitsOperands(node, comparison));
  }

  private boolean fitsOperands(ClassNode node, Comparison comparison) {
    return hierarchy.isSubtype(node.name, comparison.firstType())
        && hierarchy.isSubtype(node.name, comparison.secondType());
  }

  /** Returns whether {@code instruction} compares by identity, and can meet a constant's alias. */
  boolean mayCompareAliases(AbstractInsnNode instruction) {
    return aliasComparisons.contains(instruction);
  }

  /** Returns whether an immutable record or plain object can be an instance of {@code node}. */
  static boolean mayHaveAliases(ClassNode node) {
    return (node.access & (Opcodes.ACC_INTERFACE | Opcodes.ACC_ENUM)) == 0
        && node.fields.stream()
            .allMatch(field -> (field.access & (Opcodes.ACC_STATIC | Opcodes.ACC_FINAL)) != 0);
  }

  /**
   * Returns an operand's type for each {@code ==} that can compare instances of library classes.
   */
  List<Type> listComparedLibraryTypes() {
    return comparisons.stream()
        .filter(comparison ->
            isLibraryType(comparison.firstType()) && isLibraryType(comparison.secondType()))
        .map(comparison ->
            comparison.firstType().equals(ClassHierarchy.OBJECT)
                ? comparison.secondType()
                : comparison.firstType())
        .distinct()
        .sorted()
        .map(Type::getObjectType)
        .toList();
  }

  private static boolean isLibraryType(String type) {
    return type.startsWith("java/")
        || type.startsWith("[")
        || type.equals(Type.getInternalName(Ref.class));
  }

  /**
   * Returns whether {@code instruction} is a {@code ==} whose operands can be copies of one stored
   * value, and that is no shortcut for {@code equals}.
   */
  boolean mayCompareCopies(AbstractInsnNode instruction) {
    return copyComparisons.contains(instruction);
  }

  private boolean mayBeLibraryValue(String type) {
    return type.startsWith("[")
        || (isLibraryType(type)
            && !type.equals("java/lang/Class")
            && !hierarchy.isSubtype(type, "java/lang/Enum"));
  }

  private static boolean isShortcut(JumpInsnNode comparison, ClassNode owner, MethodNode method) {
    return method.desc.endsWith(")Z")
        && new ShortcutAnalysis(
                method.instructions, Bytecode.computeFrames(owner, method, new SourceInterpreter()))
            .isShortcut(comparison);
  }

  private void findComparisons(ClassNode owner, MethodNode method) {
    AbstractInsnNode[] instructions = method.instructions.toArray();
    boolean isContentEquality = isContentEquality(method);
    @Nullable Frame<BasicValue> @Nullable [] frames = null;
    for (int index = 0; index < instructions.length; index++) {
      int opcode = instructions[index].getOpcode();
      if (instructions[index] instanceof MethodInsnNode call && isObjectEquals(call)) {
        comparisons.add(new Comparison(owner.name, owner.name));
        aliasComparisons.add(call);
      } else if (opcode == Opcodes.IF_ACMPEQ || opcode == Opcodes.IF_ACMPNE) {
        if (isContentEquality && comparesThis(instructions[index])) {
          if (mayHaveAliases(owner)) {
            aliasComparisons.add(instructions[index]);
          }
          continue;
        }
        frames =
            frames != null ? frames : Bytecode.computeFrames(owner, method, new TypeInterpreter());
        Frame<BasicValue> frame = frames[index];
        if (frame != null) {
          Comparison comparison =
              new Comparison(getOperandType(frame, 1), getOperandType(frame, 2));
          comparisons.add(comparison);
          if (hierarchy.getClasses().stream()
              .anyMatch(node -> mayHaveAliases(node) && fitsOperands(node, comparison))) {
            aliasComparisons.add(instructions[index]);
          }
          if ((aliasComparisons.contains(instructions[index])
                  || (mayBeLibraryValue(comparison.firstType())
                      && mayBeLibraryValue(comparison.secondType())))
              && !isShortcut((JumpInsnNode) instructions[index], owner, method)) {
            copyComparisons.add(instructions[index]);
          }
        }
      }
    }
  }

  private boolean isObjectEquals(MethodInsnNode call) {
    return call.getOpcode() == Opcodes.INVOKESPECIAL
        && isEquals(call.name, call.desc)
        && ClassHierarchy.OBJECT.equals(
            hierarchy.findLibraryOwner(call.owner, call.name, call.desc));
  }

  /** In an {@code equals} that looks at content, {@code this == other} is only a shortcut. */
  private static boolean isContentEquality(MethodNode method) {
    return isEquals(method.name, method.desc)
        && Arrays.stream(method.instructions.toArray())
            .anyMatch(instruction -> instruction.getOpcode() == Opcodes.CHECKCAST);
  }

  private static boolean comparesThis(AbstractInsnNode comparison) {
    return comparison.getPrevious() instanceof VarInsnNode second
        && second.getPrevious() instanceof VarInsnNode first
        && (first.var == 0 || second.var == 0);
  }

  private static String getOperandType(Frame<BasicValue> frame, int depth) {
    return frame.getStack(frame.getStackSize() - depth).getType().getInternalName();
  }

  /** Keeps the types of references. */
  private final class TypeInterpreter extends BasicInterpreter {
    TypeInterpreter() {
      super(Opcodes.ASM9);
    }

    @Override
    public @Nullable BasicValue newValue(@Nullable Type type) {
      return type != null && Bytecode.isReference(type)
          ? new BasicValue(type)
          : super.newValue(type);
    }

    @Override
    public @Nullable BasicValue binaryOperation(
        AbstractInsnNode instruction, BasicValue first, BasicValue second)
        throws AnalyzerException {
      return instruction.getOpcode() == Opcodes.AALOAD && first.getType().getSort() == Type.ARRAY
          ? newValue(Type.getType(first.getType().getDescriptor().substring(1)))
          : super.binaryOperation(instruction, first, second);
    }

    @Override
    public BasicValue merge(BasicValue first, BasicValue second) {
      if (first.equals(second) || !first.isReference() || !second.isReference()) {
        return super.merge(first, second);
      } else if (first.getType().equals(NULL_TYPE) || second.getType().equals(NULL_TYPE)) {
        return first.getType().equals(NULL_TYPE) ? second : first;
      }
      String firstName = first.getType().getInternalName();
      String secondName = second.getType().getInternalName();
      return hierarchy.isApplicationClass(firstName) && hierarchy.isApplicationClass(secondName)
          ? new BasicValue(
              Type.getObjectType(hierarchy.findCommonSuperclass(firstName, secondName)))
          : BasicValue.REFERENCE_VALUE;
    }
  }
}
