package dev.tenure.instrument;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Recognizes {@code first == second || first.equals(second)} in one method, with any null tests.
 * Both tests must have the same operands, and the same effect if they are true.
 */
final class ShortcutAnalysis {
  /** The next instruction, or null for a return, and the constant that it gets, if any. */
  private record Continuation(@Nullable AbstractInsnNode instruction, @Nullable Boolean operand) {}

  /** {@code name} is that of a field, or the index of a local variable. */
  private record Expression(int opcode, Object name, List<Object> operands) {}

  private final InsnList instructions;
  private final @Nullable Frame<SourceValue>[] frames;

  ShortcutAnalysis(InsnList instructions, @Nullable Frame<SourceValue>[] frames) {
    this.instructions = instructions;
    this.frames = frames;
  }

  boolean isShortcut(JumpInsnNode comparison) {
    boolean jumpsIfIdentical = comparison.getOpcode() == Opcodes.IF_ACMPEQ;
    AbstractInsnNode identicalBranch = jumpsIfIdentical ? comparison.label : comparison.getNext();
    AbstractInsnNode distinctBranch = jumpsIfIdentical ? comparison.getNext() : comparison.label;
    Set<Object> operands = Set.copyOf(describeOperands(comparison, 2));
    return skipOperands(distinctBranch, operands) instanceof MethodInsnNode call
        && isEqualsCall(call)
        && operands.equals(Set.copyOf(describeOperands(call, 2)))
        && findContinuation(identicalBranch, null).equals(findContinuation(call.getNext(), true));
  }

  private static boolean isEqualsCall(MethodInsnNode call) {
    return IdentityAnalysis.isEquals(call.name, call.desc)
        || (call.owner.equals("java/util/Objects") && call.name.equals("equals"));
  }

  /** Skips expressions without side effects, and null tests of the non-null {@code operands}. */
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
      } else {
        break;
      }
    }
    return next;
  }

  private boolean isNullTest(JumpInsnNode jump, Set<Object> operands) {
    return switch (jump.getOpcode()) {
      case Opcodes.IFNULL, Opcodes.IFNONNULL -> operands.containsAll(describeOperands(jump, 1));
      case Opcodes.IF_ACMPEQ, Opcodes.IF_ACMPNE -> {
        List<Object> testedOperands = describeOperands(jump, 2);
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

  /** Returns an object for each operand of {@code instruction}, equal for equal expressions. */
  private List<Object> describeOperands(AbstractInsnNode instruction, int operandCount) {
    Frame<SourceValue> frame = Objects.requireNonNull(frames[instructions.indexOf(instruction)]);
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
      return new Expression(Opcodes.ALOAD, store.var, List.of());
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
