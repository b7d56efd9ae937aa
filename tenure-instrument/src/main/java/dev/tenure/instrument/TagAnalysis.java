package dev.tenure.instrument;

import dev.tenure.core.escrow.TagChannel;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Finds the values of an application that may derive from a counter, so that only the code that
 * handles those pays for tags.
 *
 * <p>Methods are identified by <em>signature</em>, a name with a descriptor, so a call and all the
 * methods that it can reach agree on which tags go through the {@link TagChannel}.
 */
final class TagAnalysis {
  /** The frame before each instruction, null if it is unreachable, and the operand counts. */
  record MethodFlow(Frame<AbstractValue>[] frames, Map<AbstractInsnNode, Integer> operandCounts) {}

  private record Parameter(String signature, int index) {}

  private final ClassHierarchy hierarchy;
  private final ContextLayout layout;
  private final Set<String> lambdaMethodNames = new HashSet<>();
  private final Set<String> signaturesWithTaggedResult = new HashSet<>();
  private final Set<Parameter> taggedParameters = new HashSet<>();
  private final Map<MethodNode, MethodFlow> flows = new HashMap<>();

  TagAnalysis(ClassHierarchy hierarchy, ContextLayout layout) {
    this.hierarchy = hierarchy;
    this.layout = layout;
  }

  static boolean isSizeCall(MethodInsnNode call) {
    return call.getOpcode() == Opcodes.INVOKEINTERFACE
        && call.owner.startsWith("java/util/")
        && call.name.equals("size")
        && call.desc.equals("()I");
  }

  /** Analyzes every method until no further result or parameter is found to have a tag. */
  void analyzeApplication() {
    hierarchy.getClasses().forEach(node -> node.methods.forEach(this::collectLambdaMethodNames));
    int previousCount;
    do {
      previousCount = signaturesWithTaggedResult.size() + taggedParameters.size();
      hierarchy
          .getClasses()
          .forEach(node -> node.methods.forEach(method -> analyzeMethod(node, method)));
    } while (signaturesWithTaggedResult.size() + taggedParameters.size() > previousCount);
  }

  MethodFlow getFlow(MethodNode method) {
    return Objects.requireNonNull(flows.get(method));
  }

  boolean hasTaggedResult(MethodNode method) {
    return signaturesWithTaggedResult.contains(method.name + method.desc);
  }

  /** Returns the local variable of each parameter that may have a tag, by parameter index. */
  NavigableMap<Integer, Integer> getTaggedParameters(MethodNode method) {
    NavigableMap<Integer, Integer> variables = new TreeMap<>();
    int variable = Bytecode.hasFlag(method.access, Opcodes.ACC_STATIC) ? 0 : 1;
    Type[] types = Type.getArgumentTypes(method.desc);
    for (int index = 0; index < types.length; index++) {
      if (taggedParameters.contains(new Parameter(method.name + method.desc, index))) {
        variables.put(index, variable);
      }
      variable += types[index].getSize();
    }
    return variables;
  }

  /** Returns whether every method that {@code call} can reach offers the tag of its result. */
  boolean returnsTag(MethodInsnNode call) {
    return signaturesWithTaggedResult.contains(call.name + call.desc)
        && reachesOnlyRewrittenCode(call);
  }

  /**
   * Returns whether {@code call} may offer the tag of an argument. The callee has to be certain to
   * take it, which excludes a receiver that could be null.
   */
  boolean passesTag(MethodInsnNode call, int argumentIndex, Frame<AbstractValue> frame) {
    int receiverIndex = frame.getStackSize() - Type.getArgumentCount(call.desc) - 1;
    return argumentIndex < TagChannel.MAX_ARGUMENTS
        && !call.name.equals(Bytecode.CONSTRUCTOR)
        && (call.getOpcode() == Opcodes.INVOKESTATIC || frame.getStack(receiverIndex).isThis())
        && reachesOnlyRewrittenCode(call);
  }

  private boolean reachesOnlyRewrittenCode(MethodInsnNode call) {
    boolean mayReachLambda =
        call.getOpcode() == Opcodes.INVOKEINTERFACE && lambdaMethodNames.contains(call.name);
    return !mayReachLambda && hierarchy.isImplementedByApplication(call);
  }

  private boolean isTagSource(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return isSizeCall(call) || returnsTag(call);
    }
    return instruction.getOpcode() == Opcodes.GETFIELD && layout.findField(instruction) != null;
  }

  private void collectLambdaMethodNames(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions) {
      if (Bytecode.isLinkedBy(instruction, Bytecode.LAMBDA_FACTORY)) {
        lambdaMethodNames.add(((InvokeDynamicInsnNode) instruction).name);
      }
    }
  }

  private void analyzeMethod(ClassNode owner, MethodNode method) {
    TagInterpreter interpreter =
        new TagInterpreter(this::isTagSource, getTaggedParameters(method).values());
    Frame<AbstractValue>[] frames;
    try {
      frames = new Analyzer<>(interpreter).analyzeAndComputeMaxs(owner.name, method);
    } catch (AnalyzerException e) {
      throw new InvalidApplicationException(
          Bytecode.getClassName(owner.name)
              + "."
              + method.name
              + " has invalid bytecode: "
              + e.getMessage(),
          e);
    }
    flows.put(method, new MethodFlow(frames, interpreter.getOperandCounts()));
    for (int index = 0; index < frames.length; index++) {
      if (frames[index] != null) {
        recordEscapingTags(method, method.instructions.get(index), frames[index]);
      }
    }
  }

  private void recordEscapingTags(
      MethodNode method, AbstractInsnNode instruction, Frame<AbstractValue> frame) {
    if (instruction instanceof MethodInsnNode call) {
      int argumentCount = Type.getArgumentCount(call.desc);
      for (int index = 0; index < argumentCount; index++) {
        if (frame.getStack(frame.getStackSize() - argumentCount + index).mayHaveTag()
            && passesTag(call, index, frame)) {
          taggedParameters.add(new Parameter(call.name + call.desc, index));
        }
      }
    } else if ((instruction.getOpcode() == Opcodes.IRETURN
            || instruction.getOpcode() == Opcodes.LRETURN)
        && frame.getStack(frame.getStackSize() - 1).mayHaveTag()) {
      signaturesWithTaggedResult.add(method.name + method.desc);
    }
  }
}
