package dev.tenure.instrument;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * The local variables in which one method keeps the tags of its operands and of its own variables.
 *
 * <p>Invariant at run time: the shadow of a stack index is null unless the operand there may have a
 * tag. Code that pushes an untagged value therefore needs no change, even where paths merge.
 */
final class ShadowVariables {
  private final MethodNode method;
  private final NavigableMap<Integer, Integer> shadowsByStackIndex = new TreeMap<>();
  private final NavigableMap<Integer, Integer> shadowsByVariable = new TreeMap<>();

  ShadowVariables(MethodNode method, Frame<AbstractValue>[] frames) {
    this.method = method;
    for (Frame<AbstractValue> frame : frames) {
      for (int variable = 0; frame != null && variable < frame.getLocals(); variable++) {
        if (frame.getLocal(variable).mayHaveTag()) {
          shadowsByVariable.computeIfAbsent(variable, _ -> method.maxLocals++);
        }
      }
    }
  }

  boolean hasVariableShadow(int variable) {
    return shadowsByVariable.containsKey(variable);
  }

  int getVariableShadow(int variable) {
    return Objects.requireNonNull(shadowsByVariable.get(variable));
  }

  /** Pushes the tag of the operand at {@code stackIndex}, and clears its shadow. */
  void takeTag(CodeBuilder code, Frame<AbstractValue> frame, int stackIndex) {
    if (frame.getStack(stackIndex).mayHaveTag()) {
      int shadow = getStackShadow(stackIndex);
      code.loadReference(shadow).add(Opcodes.ACONST_NULL).storeReference(shadow);
    } else {
      code.add(Opcodes.ACONST_NULL);
    }
  }

  /** Pops a tag into the shadow of {@code stackIndex}. */
  void storeTag(CodeBuilder code, int stackIndex) {
    code.storeReference(getStackShadow(stackIndex));
  }

  /** Mirrors an instruction that only pops, duplicates or swaps operands. */
  void permuteTags(CodeBuilder code, AbstractInsnNode instruction, Frame<AbstractValue> frame) {
    List<Integer> sources = findSourceIndexes(instruction, frame);
    Deque<Integer> changedIndexes = new ArrayDeque<>();
    for (int index = 0; index < Math.max(sources.size(), frame.getStackSize()); index++) {
      int source = index < sources.size() ? sources.get(index) : -1;
      boolean hadTag = index < frame.getStackSize() && frame.getStack(index).mayHaveTag();
      boolean getsTag = source >= 0 && frame.getStack(source).mayHaveTag();
      if (source != index && (hadTag || getsTag)) {
        code.add(
            getsTag
                ? new VarInsnNode(Opcodes.ALOAD, getStackShadow(source))
                : new InsnNode(Opcodes.ACONST_NULL));
        changedIndexes.push(index);
      }
    }
    changedIndexes.forEach(index -> storeTag(code, index));
  }

  /** Clears all shadows on entry, and those of the stack where an exception has emptied it. */
  void insertInitialization() {
    method.tryCatchBlocks.stream()
        .map(block -> block.handler)
        .distinct()
        .forEach(handler ->
            method.instructions.insert(handler, clearShadows(shadowsByStackIndex.values())));
    method.instructions.insert(clearShadows(shadowsByStackIndex.values()));
    method.instructions.insert(clearShadows(shadowsByVariable.values()));
  }

  private int getStackShadow(int stackIndex) {
    return shadowsByStackIndex.computeIfAbsent(stackIndex, _ -> method.maxLocals++);
  }

  private static InsnList clearShadows(Collection<Integer> shadows) {
    CodeBuilder code = new CodeBuilder();
    shadows.forEach(shadow -> code.add(Opcodes.ACONST_NULL).storeReference(shadow));
    return code.build();
  }

  /** Returns, for each operand after {@code instruction}, its stack index before it. */
  private static List<Integer> findSourceIndexes(
      AbstractInsnNode instruction, Frame<AbstractValue> frame) {
    Frame<BasicValue> probe = new Frame<>(0, frame.getStackSize() + 2);
    IdentityHashMap<BasicValue, Integer> indexesByMarker = new IdentityHashMap<>();
    for (int index = 0; index < frame.getStackSize(); index++) {
      BasicValue marker = new BasicValue(frame.getStack(index).getType());
      indexesByMarker.put(marker, index);
      probe.push(marker);
    }
    try {
      probe.execute(instruction, new BasicInterpreter());
    } catch (AnalyzerException e) {
      throw new IllegalStateException(
          "the analysis accepted an invalid use of opcode " + instruction.getOpcode(), e);
    }
    return IntStream.range(0, probe.getStackSize())
        .mapToObj(index -> indexesByMarker.get(probe.getStack(index)))
        .toList();
  }
}
