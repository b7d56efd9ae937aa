package dev.tenure.instrument;

import dev.tenure.DuplicateContextException;
import dev.tenure.OwnershipException;
import dev.tenure.core.hook.Hooks;
import dev.tenure.core.hook.OperandMeter;
import dev.tenure.core.hook.RunScope;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Makes one method count its steps, leave the event loop before a library call that could take
 * long, and skip its exception handlers once the run is aborted. See {@link RunScope}.
 */
final class StepRewriter {
  /** The library methods that produce a stream's elements, perhaps without end. */
  private static final Set<String> STREAM_GENERATOR_NAMES =
      Set.of(
          "range", "rangeClosed", "ints", "longs", "doubles", "iterate", "generate", "datesUntil");

  /** What a metered call costs besides its operands, such as that of a stream or a decimal. */
  private static final int METERED_CALL_STEPS = 4;

  /** A longer method makes its metered calls on a worker, which takes less code. */
  private static final int MAX_METERED_INSTRUCTIONS = 2_000;

  private static final Type STRING = Type.getType(String.class);

  private static final Set<String> API_EXCEPTIONS =
      Set.of(
          Type.getInternalName(OwnershipException.class),
          Type.getInternalName(DuplicateContextException.class));

  /** What rewritten code does with a reference operand before a call. */
  private enum OperandHook {
    NONE,
    COUNT,
    ESTIMATE,
    SIZE,
    CONTENT
  }

  private final ClassHierarchy hierarchy;
  private final MethodNode method;
  private final InsnList instructions;
  private final int scopeVariable;
  private final OperandChecks operandChecks;
  private final boolean isMetered;
  private final boolean isOversized;

  /**
   * Creates the rewriter of {@code method}.
   *
   * @param isOversized whether the checks of its library calls would exceed the JVM's limit of 64
   *     KiB. The whole method then runs on a worker, without them
   */
  StepRewriter(ClassHierarchy hierarchy, MethodNode method, boolean isOversized) {
    this.isOversized = isOversized;
    this.hierarchy = hierarchy;
    this.method = method;
    this.instructions = method.instructions;
    this.scopeVariable = method.maxLocals;
    this.operandChecks = new OperandChecks(method, scopeVariable + 1);
    this.isMetered =
        !isOversized
            && Arrays.stream(instructions.toArray()).filter(each -> each.getOpcode() >= 0).count()
                <= MAX_METERED_INSTRUCTIONS;
  }

  /** Rewrites the method, whose {@link RunScope} the code {@code scopeLoad} pushes. */
  void rewriteMethod(CodeBuilder scopeLoad) {
    if (instructions.size() == 0) {
      return;
    }
    method.maxLocals++;
    Set<LabelNode> loopHeaders = findLoopHeaders();
    boolean hasCalls =
        Arrays.stream(instructions.toArray())
            .anyMatch(
                each -> each instanceof MethodInsnNode || each instanceof InvokeDynamicInsnNode);
    for (AbstractInsnNode instruction : instructions.toArray()) {
      instructions.insertBefore(instruction, createCostCheck(instruction).build());
      if (hasCalls && !isOversized && Bytecode.isReturn(instruction)) {
        instructions.insertBefore(instruction, callScope("exitFrame").build());
      } else if (instruction instanceof MethodInsnNode call && isStreamSource(call)) {
        CodeBuilder code = new CodeBuilder().loadReference(scopeVariable);
        if (call.owner.startsWith("java/") && STREAM_GENERATOR_NAMES.contains(call.name)) {
          code.call(Hooks.class, "countStreamElements");
        } else {
          code.call(OperandMeter.class, "meterStreamElements");
        }
        instructions.insert(call, code.unbox(Type.getReturnType(call.desc)).build());
      }
    }
    loopHeaders.forEach(header -> instructions.insert(header, countStep().build()));
    guardHandlers();
    if (isOversized) {
      instructions.insert(requireWorker().build());
    }
    instructions.insert((hasCalls ? callScope("enterFrame") : countStep()).build());
    instructions.insert(scopeLoad.storeReference(scopeVariable).build());
  }

  /** {@code Stream.of} and {@code concat} are no sources, since their operands are metered. */
  private boolean isStreamSource(MethodInsnNode call) {
    if (!call.desc.endsWith("Stream;") || !call.desc.contains(")Ljava/util/stream/")) {
      return false;
    }
    String libraryOwner = hierarchy.findLibraryOwner(call.owner, call.name, call.desc);
    return libraryOwner != null
        && ((isMetered && !libraryOwner.startsWith("java/util/stream/"))
            || STREAM_GENERATOR_NAMES.contains(call.name));
  }

  private Set<LabelNode> findLoopHeaders() {
    Set<LabelNode> precedingLabels = new HashSet<>();
    Set<LabelNode> headers = new LinkedHashSet<>();
    for (AbstractInsnNode instruction : instructions) {
      if (instruction instanceof LabelNode label) {
        precedingLabels.add(label);
      }
      Bytecode.getJumpTargets(instruction).filter(precedingLabels::contains).forEach(headers::add);
    }
    return headers;
  }

  /**
   * Routes each handler through a check at the end of the method. The check cannot be in the
   * handler itself: a {@code finally} handler covers its own first instruction, so it would catch
   * the abort forever.
   */
  private void guardHandlers() {
    record Handler(LabelNode label, boolean isDeclared) {}
    Map<Handler, LabelNode> checksByHandler = new HashMap<>();
    for (TryCatchBlockNode block : method.tryCatchBlocks) {
      block.handler =
          checksByHandler.computeIfAbsent(
              new Handler(block.handler, block.type != null && API_EXCEPTIONS.contains(block.type)),
              handler -> {
                LabelNode check = new LabelNode();
                instructions.add(
                    new CodeBuilder()
                        .add(check)
                        .add(Opcodes.DUP)
                        .add(handler.isDeclared() ? Opcodes.ICONST_1 : Opcodes.ICONST_0)
                        .loadReference(scopeVariable)
                        .call(Hooks.class, "enterHandler")
                        .add(new JumpInsnNode(Opcodes.GOTO, handler.label()))
                        .build());
                return check;
              });
    }
  }

  private CodeBuilder createCostCheck(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    if (isOversized && opcode != Opcodes.NEWARRAY && opcode != Opcodes.ANEWARRAY) {
      return new CodeBuilder();
    }
    if (instruction instanceof MethodInsnNode call) {
      return createCallCheck(call);
    }
    if (Bytecode.isLinkedBy(instruction, Bytecode.CONCATENATION_FACTORY)) {
      return passArguments(
          new CodeBuilder(),
          ((InvokeDynamicInsnNode) instruction).desc,
          type -> type.equals(STRING) ? OperandHook.COUNT : OperandHook.CONTENT,
          OperandHook.NONE);
    }
    if (method.name.equals("toString") && method.desc.equals("()Ljava/lang/String;")) {
      // The library call that prints this object cannot measure it beforehand.
      if (instruction.getOpcode() == Opcodes.ARETURN) {
        return passTopOperand(new CodeBuilder(), OperandHook.CONTENT);
      } else if (Bytecode.isLinkedBy(instruction, Bytecode.RECORD_METHOD_FACTORY)) {
        return meterComponents((InvokeDynamicInsnNode) instruction);
      }
    }
    return switch (opcode) {
      case Opcodes.NEWARRAY, Opcodes.ANEWARRAY ->
          new CodeBuilder()
              .add(Opcodes.DUP)
              .pushConstant(getElementBytes(instruction))
              .loadReference(scopeVariable)
              .call(Hooks.class, "countArray");
      case Opcodes.MULTIANEWARRAY ->
          operandChecks.checkDimensions(beginMeteredCall(1), (MultiANewArrayInsnNode) instruction);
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
    boolean hasReceiver =
        call.getOpcode() != Opcodes.INVOKESTATIC && !call.name.equals(Bytecode.CONSTRUCTOR);
    return switch (LibraryPolicy.findRule(libraryOwner, call.name, call.desc).category()) {
      case CONSTANT -> new CodeBuilder();
      case LINEAR ->
          passArguments(
              new CodeBuilder(),
              call.desc,
              _ -> OperandHook.COUNT,
              hasReceiver ? OperandHook.COUNT : OperandHook.NONE);
      case BOUNDED ->
          passArguments(
              new CodeBuilder(),
              call.desc,
              _ -> OperandHook.ESTIMATE,
              hasReceiver ? OperandHook.ESTIMATE : OperandHook.NONE);
      case METERED -> meterCall(call, libraryOwner, METERED_CALL_STEPS, hasReceiver);
      case APPENDING -> meterCall(call, libraryOwner, 1, false);
      case UNBOUNDED -> operandChecks.checkCall(requireWorker(), call, libraryOwner);
      case FORBIDDEN -> {
        if (!LibraryPatches.isTrapped(call)) {
          throw new IllegalStateException("validation accepted " + libraryOwner + "." + call.name);
        }
        yield new CodeBuilder();
      }
    };
  }

  private CodeBuilder meterCall(
      MethodInsnNode call, String libraryOwner, int stepCount, boolean metersReceiver) {
    if (!isMetered) {
      return operandChecks.checkCall(requireWorker(), call, libraryOwner);
    }
    // Functions count their own steps, streams their elements, and OperandLimits a call's numbers.
    Function<Type, OperandHook> selectHook =
        type -> {
          String name = type.getInternalName();
          return name.startsWith("java/util/function/")
                  || name.startsWith("java/util/stream/")
                  || (name.startsWith("java/math/") && libraryOwner.startsWith("java/math/"))
              ? OperandHook.NONE
              : OperandHook.CONTENT;
        };
    OperandHook receiverHook = OperandHook.NONE;
    if (metersReceiver) {
      receiverHook =
          call.name.equals("stream")
              ? OperandHook.SIZE
              : selectHook.apply(Type.getObjectType(libraryOwner));
    }
    CodeBuilder code =
        passArguments(beginMeteredCall(stepCount), call.desc, selectHook, receiverHook);
    return operandChecks.checkCall(code, call, libraryOwner);
  }

  /** Meters the components of the record on top of the stack. */
  private CodeBuilder meterComponents(InvokeDynamicInsnNode recordMethod) {
    CodeBuilder code = new CodeBuilder();
    for (Object argument : recordMethod.bsmArgs) {
      if (argument instanceof Handle getter
          && getter.getTag() == Opcodes.H_GETFIELD
          && Bytecode.isReference(Type.getType(getter.getDesc()))) {
        code.add(Opcodes.DUP)
            .add(
                new FieldInsnNode(
                    Opcodes.GETFIELD, getter.getOwner(), getter.getName(), getter.getDesc()));
        passTopOperand(code, OperandHook.CONTENT).add(Opcodes.POP);
      }
    }
    return code;
  }

  /** Passes a call's operands to their hooks, by moving the arguments to variables and back. */
  private CodeBuilder passArguments(
      CodeBuilder code,
      String descriptor,
      Function<Type, OperandHook> selectHook,
      OperandHook receiverHook) {
    List<Type> argumentTypes = List.of(Type.getArgumentTypes(descriptor));
    int variable = scopeVariable + 1;
    for (Type type : argumentTypes.reversed()) {
      if (Bytecode.isReference(type)) {
        passTopOperand(code, selectHook.apply(type));
      }
      code.store(type, variable);
      variable += type.getSize();
    }
    method.maxLocals = Math.max(method.maxLocals, variable);
    passTopOperand(code, receiverHook);
    for (Type type : argumentTypes) {
      variable -= type.getSize();
      code.load(type, variable);
    }
    return code;
  }

  private CodeBuilder passTopOperand(CodeBuilder code, OperandHook hook) {
    if (hook != OperandHook.NONE) {
      code.add(Opcodes.DUP).loadReference(scopeVariable);
    }
    return switch (hook) {
      case NONE -> code;
      case COUNT -> code.call(Hooks.class, "countOperand");
      case ESTIMATE -> code.call(Hooks.class, "estimateOperand");
      case SIZE -> code.call(OperandMeter.class, "meterSize");
      case CONTENT -> code.call(OperandMeter.class, "meterContent");
    };
  }

  private CodeBuilder beginMeteredCall(int stepCount) {
    return new CodeBuilder()
        .loadReference(scopeVariable)
        .pushConstant(stepCount)
        .call(RunScope.class, "beginMeteredCall");
  }

  private CodeBuilder countStep() {
    return new CodeBuilder()
        .loadReference(scopeVariable)
        .add(Opcodes.ICONST_1)
        .call(RunScope.class, "countSteps");
  }

  private CodeBuilder requireWorker() {
    return callScope("requireWorker");
  }

  private CodeBuilder callScope(String methodName) {
    return new CodeBuilder().loadReference(scopeVariable).call(RunScope.class, methodName);
  }
}
