package dev.tenure.instrument;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds the fields of contexts whose values can reach given operands, the <em>sinks</em>, through
 * local variables, casts, arguments and results.
 */
final class FieldFlowAnalysis {
  private record Declaration(String owner, MethodNode method) {}

  private final ClassHierarchy hierarchy;
  private final ContextLayout layout;
  private final Map<AbstractInsnNode, Frame<SourceValue>> frames = new HashMap<>();

  /** A placeholder instruction that produces each parameter, by method and local variable. */
  private final Map<MethodNode, Map<Integer, AbstractInsnNode>> parameters = new HashMap<>();

  /** The instructions that produce the value of each call and parameter. */
  private final Map<AbstractInsnNode, Set<AbstractInsnNode>> producers = new HashMap<>();

  private final Map<MethodNode, Set<AbstractInsnNode>> resultProducers = new HashMap<>();
  private final Deque<AbstractInsnNode> pendingProducers = new ArrayDeque<>();

  FieldFlowAnalysis(ClassHierarchy hierarchy, ContextLayout layout) {
    this.hierarchy = hierarchy;
    this.layout = layout;
    Map<String, List<Declaration>> declarationsBySignature = new HashMap<>();
    for (ClassNode node : hierarchy.getClasses()) {
      for (MethodNode method : node.methods) {
        analyzeMethod(node, method);
        declarationsBySignature
            .computeIfAbsent(method.name + method.desc, _ -> new ArrayList<>())
            .add(new Declaration(node.name, method));
      }
    }
    for (AbstractInsnNode instruction : frames.keySet()) {
      if (instruction instanceof MethodInsnNode call) {
        declarationsBySignature
            .getOrDefault(call.name + call.desc, List.of())
            .forEach(target -> linkCall(call, target));
      }
    }
  }

  /** The last operand of {@code instruction} has the {@code depth} 1. */
  boolean mayBeNullLiteral(AbstractInsnNode instruction, int depth) {
    return getOperandProducers(instruction, depth).stream()
        .anyMatch(producer -> producer.getOpcode() == Opcodes.ACONST_NULL);
  }

  /** The last operand of {@code instruction} has the {@code depth} 1. */
  void addSink(AbstractInsnNode instruction, int depth) {
    pendingProducers.addAll(getOperandProducers(instruction, depth));
  }

  /** Returns the fields that reach the sinks that were added since the last call. */
  Set<FieldNode> findSourceFields() {
    Set<FieldNode> fields = new HashSet<>();
    Set<AbstractInsnNode> visited = new HashSet<>();
    while (!pendingProducers.isEmpty()) {
      AbstractInsnNode producer = pendingProducers.remove();
      if (!visited.add(producer)) {
        continue;
      }
      ContextLayout.ManagedField field = layout.findField(producer);
      if (field != null) {
        fields.add(field.node());
      }
      pendingProducers.addAll(producers.getOrDefault(producer, Set.of()));
    }
    return fields;
  }

  private Set<AbstractInsnNode> getOperandProducers(AbstractInsnNode instruction, int depth) {
    Frame<SourceValue> frame = frames.get(instruction);
    return frame == null ? Set.of() : frame.getStack(frame.getStackSize() - depth).insns;
  }

  private void analyzeMethod(ClassNode owner, MethodNode method) {
    ProducerInterpreter interpreter = new ProducerInterpreter();
    @Nullable Frame<SourceValue>[] methodFrames;
    try {
      methodFrames = new Analyzer<>(interpreter).analyzeAndComputeMaxs(owner.name, method);
    } catch (AnalyzerException e) {
      throw new InvalidApplicationException(
          Bytecode.getClassName(owner.name) + "." + method.name + " has invalid bytecode", e);
    }
    parameters.put(method, interpreter.parametersByVariable);
    for (int index = 0; index < methodFrames.length; index++) {
      AbstractInsnNode instruction = method.instructions.get(index);
      Frame<SourceValue> frame = methodFrames[index];
      if (frame != null) {
        frames.put(instruction, frame);
      }
      if (instruction.getOpcode() == Opcodes.ARETURN) {
        resultProducers
            .computeIfAbsent(method, _ -> new HashSet<>())
            .addAll(getOperandProducers(instruction, 1));
      }
    }
  }

  private void linkCall(MethodInsnNode call, Declaration target) {
    if (!hierarchy.isApplicationClass(call.owner)
        || !(hierarchy.isSubtype(call.owner, target.owner())
            || hierarchy.isSubtype(target.owner(), call.owner))) {
      return;
    }
    addProducers(call, resultProducers.getOrDefault(target.method(), Set.of()));
    Type[] types = Type.getArgumentTypes(call.desc);
    int variable = call.getOpcode() == Opcodes.INVOKESTATIC ? 0 : 1;
    for (int index = 0; index < types.length; index++) {
      AbstractInsnNode parameter = parameters.getOrDefault(target.method(), Map.of()).get(variable);
      if (parameter != null) {
        addProducers(parameter, getOperandProducers(call, types.length - index));
      }
      variable += types[index].getSize();
    }
  }

  private void addProducers(AbstractInsnNode instruction, Set<AbstractInsnNode> added) {
    producers.computeIfAbsent(instruction, _ -> new HashSet<>()).addAll(added);
  }

  /** Keeps the producers of a value across copies and casts. */
  private static final class ProducerInterpreter extends SourceInterpreter {
    final Map<Integer, AbstractInsnNode> parametersByVariable = new HashMap<>();

    ProducerInterpreter() {
      super(Opcodes.ASM9);
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int variable, Type type) {
      return new SourceValue(
          type.getSize(),
          parametersByVariable.computeIfAbsent(variable, _ -> new InsnNode(Opcodes.NOP)));
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
      return instruction.getOpcode() == Opcodes.CHECKCAST
          ? value
          : super.unaryOperation(instruction, value);
    }
  }
}
