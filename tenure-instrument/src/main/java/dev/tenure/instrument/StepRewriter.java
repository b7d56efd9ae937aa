package dev.tenure.instrument;

import dev.tenure.core.hook.Hooks;
import dev.tenure.core.hook.RunScope;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Makes one method count its steps, leave the event loop before library calls of unbounded
 * duration, and skip its exception handlers once the run is aborted. See {@link RunScope}.
 */
final class StepRewriter {
  /** The library methods that produce a stream's elements without calling application code. */
  private static final Set<String> STREAM_GENERATOR_NAMES =
      Set.of("range", "rangeClosed", "ints", "longs", "doubles");

  private final ClassHierarchy hierarchy;
  private final MethodNode method;
  private final InsnList instructions;
  private final int scopeVariable;

  StepRewriter(ClassHierarchy hierarchy, MethodNode method) {
    this.hierarchy = hierarchy;
    this.method = method;
    this.instructions = method.instructions;
    this.scopeVariable = method.maxLocals;
  }

  void rewriteMethod() {
    if (instructions.size() == 0) {
      return;
    }
    method.maxLocals++;
    Set<LabelNode> loopHeaders = findLoopHeaders();
    for (AbstractInsnNode instruction : instructions.toArray()) {
      instructions.insertBefore(instruction, createCostCheck(instruction).build());
      if (instruction instanceof MethodInsnNode call && isStreamGenerator(call)) {
        instructions.insert(
            call,
            new CodeBuilder()
                .loadReference(scopeVariable)
                .call(Hooks.class, "countStreamElements")
                .unbox(Type.getReturnType(call.desc))
                .build());
      }
    }
    loopHeaders.forEach(header -> instructions.insert(header, countStep().build()));
    guardHandlers();
    instructions.insert(countStep().build());
    instructions.insert(
        new CodeBuilder().call(RunScope.class, "getCurrent").storeReference(scopeVariable).build());
  }

  private static boolean isStreamGenerator(MethodInsnNode call) {
    return call.owner.startsWith("java/")
        && STREAM_GENERATOR_NAMES.contains(call.name)
        && call.desc.endsWith("Stream;");
  }

  private Set<LabelNode> findLoopHeaders() {
    Set<LabelNode> precedingLabels = new HashSet<>();
    Set<LabelNode> headers = new LinkedHashSet<>();
    for (AbstractInsnNode instruction : instructions) {
      if (instruction instanceof LabelNode label) {
        precedingLabels.add(label);
      }
      getJumpTargets(instruction).filter(precedingLabels::contains).forEach(headers::add);
    }
    return headers;
  }

  private static Stream<LabelNode> getJumpTargets(AbstractInsnNode instruction) {
    return switch (instruction) {
      case JumpInsnNode jump -> Stream.of(jump.label);
      case TableSwitchInsnNode table -> Stream.concat(table.labels.stream(), Stream.of(table.dflt));
      case LookupSwitchInsnNode lookup ->
          Stream.concat(lookup.labels.stream(), Stream.of(lookup.dflt));
      default -> Stream.empty();
    };
  }

  /**
   * Routes each handler through a check at the end of the method. The check cannot be in the
   * handler itself: a {@code finally} handler covers its own first instruction, so it would catch
   * the abort forever.
   */
  private void guardHandlers() {
    Map<LabelNode, LabelNode> checksByHandler = new HashMap<>();
    for (TryCatchBlockNode block : method.tryCatchBlocks) {
      block.handler =
          checksByHandler.computeIfAbsent(
              block.handler,
              handler -> {
                LabelNode check = new LabelNode();
                instructions.add(
                    new CodeBuilder()
                        .add(check)
                        .add(Opcodes.DUP)
                        .loadReference(scopeVariable)
                        .call(Hooks.class, "enterHandler")
                        .add(new JumpInsnNode(Opcodes.GOTO, handler))
                        .build());
                return check;
              });
    }
  }

  private CodeBuilder createCostCheck(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return createCallCheck(call);
    }
    if (Bytecode.isLinkedBy(instruction, Bytecode.CONCATENATION_FACTORY)) {
      return countOperands(((InvokeDynamicInsnNode) instruction).desc, false);
    }
    return switch (instruction.getOpcode()) {
      case Opcodes.NEWARRAY, Opcodes.ANEWARRAY ->
          new CodeBuilder()
              .add(Opcodes.DUP)
              .pushConstant(getElementBytes(instruction))
              .loadReference(scopeVariable)
              .call(Hooks.class, "countArray");
      case Opcodes.MULTIANEWARRAY -> requireWorker();
      default -> new CodeBuilder();
    };
  }

  /** Assumes compressed references, so that the result is the same on every node. */
  private static int getElementBytes(AbstractInsnNode allocation) {
    if (!(allocation instanceof IntInsnNode primitiveAllocation)) {
      return Integer.BYTES;
    }
    return switch (primitiveAllocation.operand) {
      case Opcodes.T_BOOLEAN, Opcodes.T_BYTE -> Byte.BYTES;
      case Opcodes.T_CHAR, Opcodes.T_SHORT -> Short.BYTES;
      case Opcodes.T_INT, Opcodes.T_FLOAT -> Integer.BYTES;
      default -> Long.BYTES;
    };
  }

  private CodeBuilder createCallCheck(MethodInsnNode call) {
    String libraryOwner = hierarchy.findLibraryOwner(call.owner, call.name, call.desc);
    if (libraryOwner == null) {
      return new CodeBuilder();
    }
    return switch (LibraryPolicy.findRule(libraryOwner, call.name, call.desc).category()) {
      case CONSTANT -> new CodeBuilder();
      case LINEAR ->
          countOperands(
              call.desc,
              call.getOpcode() != Opcodes.INVOKESTATIC && !call.name.equals(Bytecode.CONSTRUCTOR));
      case UNBOUNDED -> requireWorker();
      case FORBIDDEN ->
          throw new IllegalStateException("validation accepted " + libraryOwner + "." + call.name);
    };
  }

  /** Counts the sizes of a call's operands, by moving the arguments to variables and back. */
  private CodeBuilder countOperands(String descriptor, boolean hasReceiver) {
    CodeBuilder code = new CodeBuilder();
    List<Type> argumentTypes = List.of(Type.getArgumentTypes(descriptor));
    int variable = scopeVariable + 1;
    for (Type type : argumentTypes.reversed()) {
      if (Bytecode.isReference(type)) {
        countTopOperand(code);
      }
      code.store(type, variable);
      variable += type.getSize();
    }
    method.maxLocals = Math.max(method.maxLocals, variable);
    if (hasReceiver) {
      countTopOperand(code);
    }
    for (Type type : argumentTypes) {
      variable -= type.getSize();
      code.load(type, variable);
    }
    return code;
  }

  private void countTopOperand(CodeBuilder code) {
    code.add(Opcodes.DUP).loadReference(scopeVariable).call(Hooks.class, "countOperand");
  }

  private CodeBuilder countStep() {
    return new CodeBuilder()
        .loadReference(scopeVariable)
        .add(Opcodes.ICONST_1)
        .call(RunScope.class, "countSteps");
  }

  private CodeBuilder requireWorker() {
    return new CodeBuilder().loadReference(scopeVariable).call(RunScope.class, "requireWorker");
  }
}
