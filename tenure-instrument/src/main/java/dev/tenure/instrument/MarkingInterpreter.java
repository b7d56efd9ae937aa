package dev.tenure.instrument;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Follows on the operand stack the references that chosen instructions load from a field or a
 * variable. A copy is not marked. ASM's {@code SourceInterpreter} would take minutes for a method
 * with thousands of branches.
 */
final class MarkingInterpreter extends BasicInterpreter {
  private static final BasicValue MARKED =
      new BasicValue(Type.getObjectType(Bytecode.GENERATED_PREFIX + "marked"));

  private final Predicate<AbstractInsnNode> isSource;

  MarkingInterpreter(Predicate<AbstractInsnNode> isSource) {
    super(Opcodes.ASM9);
    this.isSource = isSource;
  }

  /** Returns whether the operand beneath the top {@code depth} ones is marked on every path. */
  static boolean isMarked(@Nullable Frame<BasicValue> frame, int depth) {
    return frame != null && MARKED.equals(frame.getStack(frame.getStackSize() - 1 - depth));
  }

  @Override
  public BasicValue newOperation(AbstractInsnNode instruction) throws AnalyzerException {
    return isSource.test(instruction) ? MARKED : super.newOperation(instruction);
  }

  @Override
  public BasicValue unaryOperation(AbstractInsnNode instruction, BasicValue value)
      throws AnalyzerException {
    return isSource.test(instruction) ? MARKED : super.unaryOperation(instruction, value);
  }

  @Override
  public BasicValue copyOperation(AbstractInsnNode instruction, BasicValue value) {
    if (isSource.test(instruction)) {
      return MARKED;
    }
    return MARKED.equals(value) ? BasicValue.REFERENCE_VALUE : value;
  }
}
