package dev.tenure.instrument;

import dev.tenure.core.escrow.Counter;
import dev.tenure.core.escrow.Tag;
import dev.tenure.core.escrow.TagArithmetic;
import dev.tenure.core.escrow.TagChannel;
import dev.tenure.core.hook.Hooks;
import dev.tenure.core.hook.RunScope;
import java.util.List;
import java.util.stream.IntStream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Makes one method compute the {@link Tag} of each value that may derive from a counter.
 *
 * <p>The instructions that keep a tag are listed in {@link #rewriteInstruction}. Every other use of
 * a tagged value makes the read exact, so an omission here costs concurrency and never correctness.
 */
final class TagRewriter {
  private final TagAnalysis analysis;
  private final ContextLayout layout;
  private final ClassNode owner;
  private final MethodNode method;
  private final TagAnalysis.MethodFlow flow;
  private final ShadowVariables shadows;

  /** The first of two variables, each with room for a {@code long}, that briefly hold operands. */
  private final int scratchVariable;

  /** The variable that holds the run's {@link TagChannel}, or -1 if the method does not need it. */
  private int channelVariable = -1;

  TagRewriter(TagAnalysis analysis, ContextLayout layout, ClassNode owner, MethodNode method) {
    this.analysis = analysis;
    this.layout = layout;
    this.owner = owner;
    this.method = method;
    this.flow = analysis.getFlow(method);
    this.shadows = new ShadowVariables(method, flow.frames());
    this.scratchVariable = method.maxLocals;
    method.maxLocals += 4;
  }

  void rewriteMethod() {
    AbstractInsnNode[] instructions = method.instructions.toArray();
    for (int index = 0; index < instructions.length; index++) {
      if (flow.frames()[index] != null) {
        Edit edit = new Edit(instructions[index], flow.frames()[index]);
        rewriteInstruction(edit);
        edit.applyChanges();
      }
    }
    insertPrologue();
  }

  private void rewriteInstruction(Edit edit) {
    AbstractInsnNode instruction = edit.instruction;
    switch (instruction.getOpcode()) {
      case Opcodes.ILOAD, Opcodes.LLOAD -> rewriteLoad(edit, ((VarInsnNode) instruction).var);
      case Opcodes.ISTORE, Opcodes.LSTORE -> rewriteStore(edit, ((VarInsnNode) instruction).var);
      case Opcodes.IINC -> rewriteIncrement(edit, (IincInsnNode) instruction);
      case Opcodes.I2L -> {} // The operand keeps its stack index, and so its shadow.
      case Opcodes.POP,
          Opcodes.POP2,
          Opcodes.DUP,
          Opcodes.DUP_X1,
          Opcodes.DUP_X2,
          Opcodes.DUP2,
          Opcodes.DUP2_X1,
          Opcodes.DUP2_X2,
          Opcodes.SWAP ->
          shadows.permuteTags(edit.before, instruction, edit.frame);
      case Opcodes.IRETURN, Opcodes.LRETURN -> rewriteReturn(edit);
      default -> rewriteUse(edit);
    }
  }

  private void rewriteUse(Edit edit) {
    TagOperation operation = TagOperation.findOperation(edit.instruction);
    ContextLayout.ManagedField counterField = layout.findField(edit.instruction);
    if (operation != null) {
      rewriteOperation(edit, operation);
    } else if (counterField != null) {
      rewriteCounterAccess(edit, counterField);
    } else if (edit.instruction instanceof MethodInsnNode call) {
      rewriteCall(edit, call);
    } else {
      edit.getTaggedOperandIndexes().forEach(index -> makeExact(edit, index));
    }
  }

  private void rewriteLoad(Edit edit, int variable) {
    if (edit.frame.getLocal(variable).mayHaveTag()) {
      shadows.storeTag(
          edit.before.loadReference(shadows.getVariableShadow(variable)), edit.topIndex + 1);
    }
  }

  private void rewriteStore(Edit edit, int variable) {
    if (shadows.hasVariableShadow(variable)) {
      edit.takeTag(edit.topIndex).storeReference(shadows.getVariableShadow(variable));
    }
  }

  private void rewriteIncrement(Edit edit, IincInsnNode increment) {
    if (edit.frame.getLocal(increment.var).mayHaveTag()) {
      int shadow = shadows.getVariableShadow(increment.var);
      loadAsLong(edit.before, Type.INT_TYPE, increment.var);
      edit.before
          .loadReference(shadow)
          .pushConstant((long) increment.incr)
          .add(Opcodes.ACONST_NULL)
          .pushConstant(edit.getSite())
          .call(TagArithmetic.class, TagOperation.ADD_INTS.getMethodName())
          .storeReference(shadow);
    }
  }

  private void rewriteReturn(Edit edit) {
    if (analysis.hasTaggedResult(method)) {
      loadChannel(edit.before);
      edit.takeTag(edit.topIndex)
          .pushConstant(edit.getSite())
          .call(TagChannel.class, "offerResultTag");
    }
  }

  private void rewriteOperation(Edit edit, TagOperation operation) {
    if (edit.getTaggedOperandIndexes().isEmpty()) {
      return;
    }
    Type type = edit.frame.getStack(edit.topIndex).getType();
    int operandCount = edit.topIndex - edit.firstOperandIndex + 1;
    for (int operand = operandCount - 1; operand >= 0; operand--) {
      edit.before.store(type, scratchVariable + 2 * operand);
    }
    boolean hasImplicitZero = operandCount == 1 && operation != TagOperation.CONVERT_TO_INT;
    if (hasImplicitZero && operation.hasTaggedResult()) {
      edit.before.add(Opcodes.LCONST_0).add(Opcodes.ACONST_NULL);
    }
    for (int operand = 0; operand < operandCount; operand++) {
      loadAsLong(edit.before, type, scratchVariable + 2 * operand);
      edit.takeTag(edit.firstOperandIndex + operand);
    }
    if (hasImplicitZero && !operation.hasTaggedResult()) {
      edit.before.add(Opcodes.LCONST_0).add(Opcodes.ACONST_NULL);
    }
    edit.before.pushConstant(edit.getSite()).call(TagArithmetic.class, operation.getMethodName());
    if (operation.hasTaggedResult()) {
      shadows.storeTag(edit.before, edit.firstOperandIndex);
    }
    for (int operand = 0; operand < operandCount; operand++) {
      edit.before.load(type, scratchVariable + 2 * operand);
    }
  }

  private void rewriteCounterAccess(Edit edit, ContextLayout.ManagedField field) {
    FieldInsnNode access = (FieldInsnNode) edit.instruction;
    MethodInsnNode getCounter =
        new MethodInsnNode(
            Opcodes.INVOKESTATIC,
            access.owner,
            field.getAccessorName(),
            field.getGetterDescriptor());
    edit.isReplacement = true;
    if (access.getOpcode() == Opcodes.PUTFIELD) {
      loadAsLong(
          edit.before.store(field.getType(), scratchVariable).add(getCounter),
          field.getType(),
          scratchVariable);
      edit.takeTag(edit.topIndex).pushConstant(edit.getSite()).call(Counter.class, "write");
      return;
    }
    shadows.storeTag(
        edit.before.add(getCounter).add(Opcodes.DUP).call(Counter.class, "getTag"), edit.topIndex);
    edit.before.call(Counter.class, "peekValue");
    if (field.getType().equals(Type.INT_TYPE)) {
      edit.before.add(Opcodes.L2I);
    }
  }

  private void rewriteCall(Edit edit, MethodInsnNode call) {
    if (TagAnalysis.isSizeCall(call)) {
      shadows.storeTag(edit.before.add(Opcodes.DUP).call(Hooks.class, "getSizeTag"), edit.topIndex);
      edit.before.call(Hooks.class, "peekSize");
      edit.isReplacement = true;
      return;
    }
    int firstArgumentIndex = edit.topIndex + 1 - Type.getArgumentCount(call.desc);
    for (int index : edit.getTaggedOperandIndexes()) {
      if (analysis.passesTag(call, index - firstArgumentIndex, edit.frame)) {
        loadChannel(edit.before).pushConstant(index - firstArgumentIndex);
        edit.takeTag(index).call(TagChannel.class, "offerArgumentTag");
      } else {
        makeExact(edit, index);
      }
    }
    if (analysis.returnsTag(call)) {
      shadows.storeTag(
          loadChannel(edit.after).call(TagChannel.class, "takeResultTag"), edit.firstOperandIndex);
    }
  }

  /**
   * Takes the tags of the arguments before anything else in the method can throw or make a call.
   */
  private void insertPrologue() {
    CodeBuilder code = new CodeBuilder();
    analysis
        .getTaggedParameters(method)
        .forEach((index, variable) -> {
          if (shadows.hasVariableShadow(variable)) {
            loadChannel(code)
                .pushConstant(index)
                .call(TagChannel.class, "takeArgumentTag")
                .storeReference(shadows.getVariableShadow(variable));
          }
        });
    method.instructions.insert(code.build());
    if (channelVariable >= 0) {
      method.instructions.insert(
          ContextAccessRewriter.loadScope(layout, owner, method)
              .call(RunScope.class, "getTagChannel")
              .storeReference(channelVariable)
              .build());
    }
    shadows.insertInitialization();
  }

  private CodeBuilder loadChannel(CodeBuilder code) {
    if (channelVariable < 0) {
      channelVariable = method.maxLocals++;
    }
    return code.loadReference(channelVariable);
  }

  private static void makeExact(Edit edit, int stackIndex) {
    edit.takeTag(stackIndex).pushConstant(edit.getSite()).call(Tag.class, "makeExact");
  }

  private static void loadAsLong(CodeBuilder code, Type type, int variable) {
    code.load(type, variable);
    if (type.equals(Type.INT_TYPE)) {
      code.add(Opcodes.I2L);
    }
  }

  /** The code to insert around one instruction. Its indexes are those of the stack before it. */
  private final class Edit {
    final AbstractInsnNode instruction;
    final Frame<AbstractValue> frame;
    final int topIndex;
    final int firstOperandIndex;
    final CodeBuilder before = new CodeBuilder();
    final CodeBuilder after = new CodeBuilder();
    boolean isReplacement;

    Edit(AbstractInsnNode instruction, Frame<AbstractValue> frame) {
      this.instruction = instruction;
      this.frame = frame;
      this.topIndex = frame.getStackSize() - 1;
      this.firstOperandIndex =
          frame.getStackSize() - flow.operandCounts().getOrDefault(instruction, 0);
    }

    List<Integer> getTaggedOperandIndexes() {
      return IntStream.rangeClosed(firstOperandIndex, topIndex)
          .filter(index -> frame.getStack(index).mayHaveTag())
          .boxed()
          .toList();
    }

    CodeBuilder takeTag(int stackIndex) {
      shadows.takeTag(before, frame, stackIndex);
      return before;
    }

    String getSite() {
      return Bytecode.describeSite(owner, method, instruction);
    }

    void applyChanges() {
      method.instructions.insertBefore(instruction, before.build());
      method.instructions.insert(instruction, after.build());
      if (isReplacement) {
        method.instructions.remove(instruction);
      }
    }
  }
}
