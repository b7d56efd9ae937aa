package dev.tenure.instrument;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Recognizes {@code first == second || first.equals(second)} in one method, with null tests, type
 * tests and local aliases of the operands. Both comparisons must have the same operands, and the
 * same effect if they are true. An instance analyzes one {@code ==}.
 */
final class ShortcutAnalysis {
  /** The next instruction, or null for a return, and the constant that it gets, if any. */
  private record Continuation(@Nullable AbstractInsnNode instruction, @Nullable Boolean operand) {}

  /** {@code name} is that of a field, or the index of a local variable. */
  private record Expression(int opcode, Object name, List<Object> operands) {}

  private final InsnList instructions;
  private final @Nullable Frame<SourceValue>[] frames;

  /** The operand in each local variable that is assigned after the comparison. */
  private final Map<Object, Object> operandsByAlias = new HashMap<>();

  private String testedType = ClassHierarchy.OBJECT;

  ShortcutAnalysis(InsnList instructions, @Nullable Frame<SourceValue>[] frames) {
    this.instructions = instructions;
    this.frames = frames;
  }

  /** Returns whether {@code comparison} is a shortcut for operands of every class. */
  boolean isShortcut(JumpInsnNode comparison) {
    return ClassHierarchy.OBJECT.equals(findShortcutType(comparison));
  }

  /** Returns the internal name of the type for which {@code comparison} is a shortcut, if any. */
  @Nullable String findShortcutType(JumpInsnNode comparison) {
    boolean jumpsIfIdentical = comparison.getOpcode() == Opcodes.IF_ACMPEQ;
    AbstractInsnNode identicalBranch = jumpsIfIdentical ? comparison.label : comparison.getNext();
    AbstractInsnNode distinctBranch = jumpsIfIdentical ? comparison.getNext() : comparison.label;
    Set<Object> operands = Set.copyOf(describeOperands(comparison, 2));
    Continuation continuation = findContinuation(identicalBranch, null);
    boolean isShortcut =
        skipOperands(distinctBranch, operands) instanceof MethodInsnNode call
            && isEqualsCall(call)
            && operands.equals(Set.copyOf(resolveOperands(call, 2)))
            && continuation.equals(findContinuation(call.getNext(), true))
            // Any continuation but a return could read an alias.
            && (operandsByAlias.isEmpty() || continuation.instruction() == null);
    return isShortcut ? testedType : null;
  }

  private static boolean isEqualsCall(MethodInsnNode call) {
    return IdentityAnalysis.isEquals(call.name, call.desc)
        || (call.owner.equals("java/util/Objects") && call.name.equals("equals"));
  }

  /**
   * Skips expressions without side effects, and tests and aliases of {@code operands}, which are
   * assumed to be instances of {@link #testedType}.
   */
  private AbstractInsnNode skipOperands(AbstractInsnNode start, Set<Object> operands) {
    AbstractInsnNode next = start;
    for (int stepCount = 0; stepCount < instructions.size(); stepCount++) {
      int opcode = next.getOpcode();
      if (opcode < 0 || opcode == Opcodes.CHECKCAST || getPureOperandCount(opcode) >= 0) {
        next = next.getNext();
      } else if (next instanceof JumpInsnNode jump && isNullTest(jump, operands)) {
        next =
            opcode == Opcodes.IFNONNULL || opcode == Opcodes.IF_ACMPNE
                ? jump.label
                : next.getNext();
      } else if (opcode == Opcodes.GOTO) {
        next = ((JumpInsnNode) next).label;
      } else if (next instanceof TypeInsnNode test
          && isTypeTest(test, operands)
          && test.getNext() instanceof JumpInsnNode jump
          && (jump.getOpcode() == Opcodes.IFEQ || jump.getOpcode() == Opcodes.IFNE)) {
        testedType = test.desc;
        next = jump.getOpcode() == Opcodes.IFNE ? jump.label : jump.getNext();
      } else if (next instanceof VarInsnNode store && isAliasAssignment(store, operands)) {
        operandsByAlias.put(describeVariable(store), resolveOperands(store, 1).getFirst());
        next = next.getNext();
      } else {
        break;
      }
    }
    return next;
  }

  /** Accepts only the types whose {@code equals} compares content. */
  private boolean isTypeTest(TypeInsnNode test, Set<Object> operands) {
    return test.getOpcode() == Opcodes.INSTANCEOF
        && test.desc.matches("java/util/(List|Set|Map|Optional)")
        && (testedType.equals(ClassHierarchy.OBJECT) || testedType.equals(test.desc))
        && operands.containsAll(resolveOperands(test, 1));
  }

  /** The variable must not occur in {@code operands}, nor its former value on the stack. */
  private boolean isAliasAssignment(VarInsnNode store, Set<Object> operands) {
    return store.getOpcode() == Opcodes.ASTORE
        && getFrame(store).getStackSize() == 1
        && operands.containsAll(resolveOperands(store, 1))
        && operands.stream()
            .noneMatch(operand -> containsVariable(operand, describeVariable(store)));
  }

  private static boolean containsVariable(Object operand, Expression variable) {
    return operand.equals(variable)
        || (operand instanceof Expression expression
            && expression.operands().stream().anyMatch(part -> containsVariable(part, variable)));
  }

  private boolean isNullTest(JumpInsnNode jump, Set<Object> operands) {
    return switch (jump.getOpcode()) {
      case Opcodes.IFNULL, Opcodes.IFNONNULL -> operands.containsAll(resolveOperands(jump, 1));
      case Opcodes.IF_ACMPEQ, Opcodes.IF_ACMPNE -> {
        List<Object> testedOperands = resolveOperands(jump, 2);
        yield testedOperands.remove(new Expression(Opcodes.ACONST_NULL, "", List.of()))
            && operands.containsAll(testedOperands);
      }
      default -> false;
    };
  }

  /**
   * Evaluates the boolean constants and jumps from {@code start}, with {@code result} on the stack.
   */
  private Continuation findContinuation(AbstractInsnNode start, @Nullable Boolean result) {
    AbstractInsnNode next = start;
    Boolean operand = result;
    for (int stepCount = 0; stepCount < instructions.size(); stepCount++) {
      int opcode = next.getOpcode();
      boolean isJumpTaken = opcode == Opcodes.GOTO;
      if (opcode == Opcodes.IRETURN) {
        return new Continuation(null, operand);
      } else if (operand == null && (opcode == Opcodes.ICONST_0 || opcode == Opcodes.ICONST_1)) {
        operand = opcode == Opcodes.ICONST_1;
      } else if (operand != null && (opcode == Opcodes.IFEQ || opcode == Opcodes.IFNE)) {
        isJumpTaken = operand == (opcode == Opcodes.IFNE);
        operand = null;
      } else if (opcode >= 0 && !isJumpTaken) {
        break;
      }
      next = isJumpTaken ? ((JumpInsnNode) next).label : next.getNext();
    }
    return new Continuation(next, operand);
  }

  private Frame<SourceValue> getFrame(AbstractInsnNode instruction) {
    return Objects.requireNonNull(frames[instructions.indexOf(instruction)]);
  }

  private static Expression describeVariable(VarInsnNode store) {
    return new Expression(Opcodes.ALOAD, store.var, List.of());
  }

  /** Like {@link #describeOperands}, and replaces each alias by its operand. */
  private List<Object> resolveOperands(AbstractInsnNode instruction, int operandCount) {
    List<Object> operands = describeOperands(instruction, operandCount);
    operands.replaceAll(operand -> operandsByAlias.getOrDefault(operand, operand));
    return operands;
  }

  /** Returns an object for each operand of {@code instruction}, equal for equal expressions. */
  private List<Object> describeOperands(AbstractInsnNode instruction, int operandCount) {
    Frame<SourceValue> frame = getFrame(instruction);
    List<Object> operands = new ArrayList<>();
    for (int depth = 1; depth <= operandCount; depth++) {
      Set<AbstractInsnNode> sources = frame.getStack(frame.getStackSize() - depth).insns;
      operands.add(sources.size() == 1 ? describeExpression(sources.iterator().next()) : sources);
    }
    return operands;
  }

  private Object describeExpression(AbstractInsnNode source) {
    AbstractInsnNode copy = source.getOpcode() == Opcodes.DUP ? source : source.getNext();
    if (copy.getOpcode() == Opcodes.DUP
        && copy.getNext() instanceof VarInsnNode store
        && store.getOpcode() == Opcodes.ASTORE) {
      return describeVariable(store);
    } else if (source.getOpcode() == Opcodes.CHECKCAST) {
      return describeOperands(source, 1).getFirst();
    }
    int operandCount = getPureOperandCount(source.getOpcode());
    Object name =
        switch (source) {
          case VarInsnNode load -> load.var;
          case FieldInsnNode read -> read.owner + "." + read.name;
          default -> "";
        };
    return operandCount < 0
        ? source
        : new Expression(source.getOpcode(), name, describeOperands(source, operandCount));
  }

  /** Returns -1 unless {@code opcode} can be part of a variable, a field or an array element. */
  private static int getPureOperandCount(int opcode) {
    return switch (opcode) {
      case Opcodes.ALOAD, Opcodes.ILOAD, Opcodes.GETSTATIC -> 0;
      case Opcodes.GETFIELD -> 1;
      case Opcodes.AALOAD, Opcodes.IADD, Opcodes.ISUB -> 2;
      default -> opcode >= Opcodes.ACONST_NULL && opcode <= Opcodes.ICONST_5 ? 0 : -1;
    };
  }
}
