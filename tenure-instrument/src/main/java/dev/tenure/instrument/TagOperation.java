package dev.tenure.instrument;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * An instruction that narrows a guard, with the method of {@link TagArithmetic} that mirrors it.
 */
enum TagOperation {
  ADD_INTS("addInts", true),
  ADD_LONGS("add", true),
  /** With one operand, a negation. */
  SUBTRACT_INTS("subtractInts", true),
  SUBTRACT_LONGS("subtract", true),
  CONVERT_TO_INT("convertToInt", true),
  SELECT_MIN("selectMin", true),
  SELECT_MAX("selectMax", true),
  /** With one operand, this and the other comparisons compare it with zero. */
  TEST_LESS("preserveLess", false),
  TEST_GREATER("preserveGreater", false),
  TEST_ORDER("preserveOrder", false);

  private final String methodName;
  private final boolean hasTaggedResult;

  TagOperation(String methodName, boolean hasTaggedResult) {
    this.methodName = methodName;
    this.hasTaggedResult = hasTaggedResult;
  }

  String getMethodName() {
    return methodName;
  }

  boolean hasTaggedResult() {
    return hasTaggedResult;
  }

  static @Nullable TagOperation findOperation(AbstractInsnNode instruction) {
    return switch (instruction.getOpcode()) {
      case Opcodes.IADD, Opcodes.IINC -> ADD_INTS;
      case Opcodes.LADD -> ADD_LONGS;
      case Opcodes.ISUB, Opcodes.INEG -> SUBTRACT_INTS;
      case Opcodes.LSUB, Opcodes.LNEG -> SUBTRACT_LONGS;
      case Opcodes.L2I -> CONVERT_TO_INT;
      case Opcodes.IF_ICMPLT, Opcodes.IF_ICMPGE -> TEST_LESS;
      case Opcodes.IF_ICMPGT, Opcodes.IF_ICMPLE -> TEST_GREATER;
      case Opcodes.IF_ICMPEQ, Opcodes.IF_ICMPNE -> TEST_ORDER;
      // The jump that consumes the result of LCMP says which of its three values are distinguished.
      case Opcodes.LCMP ->
          Objects.requireNonNullElse(findZeroTest(instruction.getNext()), TEST_ORDER);
      case Opcodes.INVOKESTATIC -> findLibraryOperation((MethodInsnNode) instruction);
      default -> findZeroTest(instruction);
    };
  }

  private static @Nullable TagOperation findZeroTest(AbstractInsnNode instruction) {
    return switch (instruction.getOpcode()) {
      case Opcodes.IFLT, Opcodes.IFGE -> TEST_LESS;
      case Opcodes.IFGT, Opcodes.IFLE -> TEST_GREATER;
      case Opcodes.IFEQ, Opcodes.IFNE -> TEST_ORDER;
      default -> null;
    };
  }

  private static @Nullable TagOperation findLibraryOperation(MethodInsnNode call) {
    return switch (call.owner + "." + call.name + call.desc) {
      case "java/lang/Math.addExact(II)I" -> ADD_INTS;
      case "java/lang/Math.addExact(JJ)J" -> ADD_LONGS;
      case "java/lang/Math.subtractExact(II)I" -> SUBTRACT_INTS;
      case "java/lang/Math.subtractExact(JJ)J" -> SUBTRACT_LONGS;
      case "java/lang/Math.toIntExact(J)I" -> CONVERT_TO_INT;
      case "java/lang/Math.min(II)I", "java/lang/Math.min(JJ)J" -> SELECT_MIN;
      case "java/lang/Math.max(II)I", "java/lang/Math.max(JJ)J" -> SELECT_MAX;
      case "java/lang/Integer.compare(II)I", "java/lang/Long.compare(JJ)I" -> TEST_ORDER;
      default -> null;
    };
  }
}
