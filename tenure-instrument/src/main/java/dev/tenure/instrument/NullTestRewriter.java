package dev.tenure.instrument;

import dev.tenure.core.collection.TestedForNull;
import dev.tenure.core.hook.NullTestHooks;
import dev.tenure.core.schema.CollectionModel;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Calls {@link NullTestHooks} before each instruction that tests an operand for null. */
final class NullTestRewriter {
  /** The operands that an instruction tests. */
  private enum Kind {
    LAST_OPERAND,
    FIRST_OF_TWO_OPERANDS,
    /** Each of two operands is tested if the other is null. */
    COMPARISON,
    MAPPER_RESULT,
    COMPARED_KEYS
  }

  /** By owner, name and argument count. */
  private static final Map<String, Kind> KINDS_BY_METHOD =
      Map.ofEntries(
          Map.entry("java/util/Objects.isNull/1", Kind.LAST_OPERAND),
          Map.entry("java/util/Objects.nonNull/1", Kind.LAST_OPERAND),
          Map.entry("java/util/Optional.ofNullable/1", Kind.LAST_OPERAND),
          Map.entry("java/util/stream/Stream.ofNullable/1", Kind.LAST_OPERAND),
          Map.entry("java/util/Objects.requireNonNullElse/2", Kind.FIRST_OF_TWO_OPERANDS),
          Map.entry("java/util/Objects.requireNonNullElseGet/2", Kind.FIRST_OF_TWO_OPERANDS),
          Map.entry("java/util/Objects.toString/2", Kind.FIRST_OF_TWO_OPERANDS),
          Map.entry("java/util/Objects.equals/2", Kind.COMPARISON),
          Map.entry("java/util/Objects.deepEquals/2", Kind.COMPARISON),
          Map.entry("java/util/Optional.map/1", Kind.MAPPER_RESULT),
          Map.entry("java/util/Comparator.comparing/2", Kind.COMPARED_KEYS),
          Map.entry("java/util/Comparator.thenComparing/2", Kind.COMPARED_KEYS));

  private final Map<AbstractInsnNode, Kind> kindsByTest = new HashMap<>();

  /** Analyzes the code, into which no other pass may have inserted instructions yet. */
  NullTestRewriter(ClassHierarchy hierarchy, ContextLayout layout) {
    boolean mayHaveUnassignedFields =
        hierarchy.getClasses().stream()
            .flatMap(node -> layout.getDeclaredFields(node.name).stream())
            .anyMatch(field ->
                !Bytecode.hasFlag(field.node().access, Opcodes.ACC_FINAL)
                    && CollectionModel.isTrackedType(field.getType().getClassName()));
    if (!mayHaveUnassignedFields) {
      return;
    }
    for (ClassNode node : hierarchy.getClasses()) {
      for (MethodNode method : node.methods) {
        method.instructions.forEach(
            instruction -> kindsByTest.computeIfAbsent(instruction, NullTestRewriter::findKind));
      }
    }
    if (kindsByTest.containsValue(Kind.MAPPER_RESULT)) {
      markTestedFields(new FieldFlowAnalysis(hierarchy, layout));
    }
  }

  private void markTestedFields(FieldFlowAnalysis flow) {
    kindsByTest.forEach((test, kind) -> {
      if (kind == Kind.LAST_OPERAND
          || (kind == Kind.COMPARISON && flow.mayBeNullLiteral(test, 2))) {
        flow.addSink(test, 1);
      }
      if (kind == Kind.FIRST_OF_TWO_OPERANDS
          || (kind == Kind.COMPARISON && flow.mayBeNullLiteral(test, 1))) {
        flow.addSink(test, 2);
      }
    });
    flow.findSourceFields()
        .forEach(field -> field.visitAnnotation(Type.getDescriptor(TestedForNull.class), true));
  }

  private static @Nullable Kind findKind(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return KINDS_BY_METHOD.get(
          call.owner + "." + call.name + "/" + Type.getArgumentCount(call.desc));
    } else if (Bytecode.isLinkedBy(instruction, Bytecode.SWITCH_FACTORY)) {
      return hasNullCase(instruction.getNext()) ? Kind.FIRST_OF_TWO_OPERANDS : null;
    }
    return switch (instruction.getOpcode()) {
      case Opcodes.IFNULL, Opcodes.IFNONNULL -> Kind.LAST_OPERAND;
      case Opcodes.IF_ACMPEQ, Opcodes.IF_ACMPNE -> Kind.COMPARISON;
      default -> null;
    };
  }

  /** The case index of null is -1. */
  private static boolean hasNullCase(AbstractInsnNode instruction) {
    return (instruction instanceof TableSwitchInsnNode table && table.min < 0)
        || (instruction instanceof LookupSwitchInsnNode lookup && lookup.keys.contains(-1));
  }

  void rewriteClass(ClassNode node) {
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        Kind kind = kindsByTest.get(instruction);
        if (kind != null) {
          method.instructions.insertBefore(instruction, callHook(kind, instruction).build());
        }
      }
    }
  }

  private static CodeBuilder callHook(Kind kind, AbstractInsnNode test) {
    CodeBuilder code = new CodeBuilder();
    return switch (kind) {
      case LAST_OPERAND -> code.call(NullTestHooks.class, "hideUnassigned");
      case FIRST_OF_TWO_OPERANDS -> {
        code.add(Opcodes.SWAP).call(NullTestHooks.class, "hideUnassigned");
        if (test instanceof InvokeDynamicInsnNode site) {
          // A switch's call site takes the declared type of its selector.
          code.add(
              new TypeInsnNode(
                  Opcodes.CHECKCAST, Type.getArgumentTypes(site.desc)[0].getInternalName()));
        }
        yield code.add(Opcodes.SWAP);
      }
      case COMPARISON ->
          code.add(Opcodes.SWAP).add(Opcodes.DUP_X1).call(NullTestHooks.class, "unifyNullOperands");
      case MAPPER_RESULT -> code.call(NullTestHooks.class, "wrapMapper");
      case COMPARED_KEYS -> code.call(NullTestHooks.class, "wrapKeyComparator");
    };
  }
}
