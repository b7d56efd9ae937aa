package dev.tenure.instrument;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Interpreter;

/** The transfer functions that compute which values of one method may have a tag. */
final class TagInterpreter extends Interpreter<AbstractValue> {
  private final BasicInterpreter types = new BasicInterpreter();
  private final Predicate<AbstractInsnNode> isTagSource;
  private final Collection<Integer> taggedParameterVariables;
  private final Map<AbstractInsnNode, Integer> operandCounts = new HashMap<>();

  TagInterpreter(
      Predicate<AbstractInsnNode> isTagSource, Collection<Integer> taggedParameterVariables) {
    super(Opcodes.ASM9);
    this.isTagSource = isTagSource;
    this.taggedParameterVariables = taggedParameterVariables;
  }

  /** Returns how many values each interpreted instruction uses, if it does not just move them. */
  Map<AbstractInsnNode, Integer> getOperandCounts() {
    return operandCounts;
  }

  @Override
  public @Nullable AbstractValue newValue(@Nullable Type type) {
    return wrapValue(types.newValue(type), false);
  }

  @Override
  public AbstractValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
    return new AbstractValue(
        types.newValue(type),
        taggedParameterVariables.contains(local),
        isInstanceMethod && local == 0);
  }

  @Override
  public @Nullable AbstractValue newOperation(AbstractInsnNode instruction)
      throws AnalyzerException {
    return wrapValue(types.newOperation(instruction), false);
  }

  @Override
  public AbstractValue copyOperation(AbstractInsnNode instruction, AbstractValue value) {
    return value;
  }

  @Override
  public @Nullable AbstractValue unaryOperation(AbstractInsnNode instruction, AbstractValue value)
      throws AnalyzerException {
    return createResult(
        instruction, types.unaryOperation(instruction, value.basicValue()), List.of(value));
  }

  @Override
  public @Nullable AbstractValue binaryOperation(
      AbstractInsnNode instruction, AbstractValue left, AbstractValue right)
      throws AnalyzerException {
    return createResult(
        instruction,
        types.binaryOperation(instruction, left.basicValue(), right.basicValue()),
        List.of(left, right));
  }

  @Override
  public @Nullable AbstractValue ternaryOperation(
      AbstractInsnNode instruction,
      AbstractValue array,
      AbstractValue index,
      AbstractValue element) {
    return createResult(instruction, null, List.of(array, index, element));
  }

  @Override
  public @Nullable AbstractValue naryOperation(
      AbstractInsnNode instruction, List<? extends AbstractValue> values) throws AnalyzerException {
    return createResult(instruction, types.naryOperation(instruction, List.of()), values);
  }

  @Override
  public void returnOperation(
      AbstractInsnNode instruction, AbstractValue value, AbstractValue expected) {}

  @Override
  public AbstractValue merge(AbstractValue first, AbstractValue second) {
    return new AbstractValue(
        types.merge(first.basicValue(), second.basicValue()),
        first.mayHaveTag() || second.mayHaveTag(),
        first.isThis() && second.isThis());
  }

  private @Nullable AbstractValue createResult(
      AbstractInsnNode instruction,
      @Nullable BasicValue type,
      List<? extends AbstractValue> operands) {
    operandCounts.put(instruction, operands.size());
    TagOperation operation = TagOperation.findOperation(instruction);
    boolean keepsTag =
        instruction.getOpcode() == Opcodes.I2L
            || (operation != null && operation.hasTaggedResult());
    return wrapValue(
        type,
        keepsTag
            ? operands.stream().anyMatch(AbstractValue::mayHaveTag)
            : isTagSource.test(instruction));
  }

  private static @Nullable AbstractValue wrapValue(@Nullable BasicValue type, boolean mayHaveTag) {
    return type == null ? null : new AbstractValue(type, mayHaveTag, false);
  }
}
