package dev.tenure.core.deployment;

import dev.tenure.core.value.ClassFiles;
import dev.tenure.core.value.StoredNames;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Extracts the top-level statements of a record's canonical constructor on which one component
 * depends. They stay the same if a validation or another component is added.
 */
final class ConstructorSlice {
  private static final int NO_SLOT = -1;

  private ConstructorSlice() {}

  /** Returns code to analyze and not to run, whose parameters have their ids in place of slots. */
  static MethodNode extractSlice(byte[] classFile, Field component) {
    Class<?> recordClass = component.getDeclaringClass();
    Map<String, String> storedNames = new HashMap<>();
    for (Field field : recordClass.getDeclaredFields()) {
      storedNames.put(field.getName(), StoredNames.getStoredName(field));
    }
    Map<Integer, Integer> idsBySlot = mapParameterIds(recordClass, storedNames);
    String descriptor =
        Type.getMethodDescriptor(
            Type.VOID_TYPE,
            Arrays.stream(recordClass.getRecordComponents())
                .map(each -> Type.getType(each.getType()))
                .toArray(Type[]::new));
    InsnList code =
        ClassFiles.parseClass(classFile, ClassReader.SKIP_DEBUG).methods.stream()
            .filter(method ->
                method.name.equals(ConstantDescs.INIT_NAME) && method.desc.equals(descriptor))
            .findAny()
            .orElseThrow()
            .instructions;
    List<AbstractInsnNode> selected =
        selectStatements(splitStatements(code), component, idsBySlot.keySet());

    int parameterCount = idsBySlot.size();
    MethodNode slice = new MethodNode(0, ConstantDescs.INIT_NAME, descriptor, null, null);
    for (AbstractInsnNode instruction : selected) {
      code.remove(instruction);
      slice.instructions.add(instruction);
      int slot = getSlot(instruction);
      if (instruction instanceof FieldInsnNode field
          && field.owner.equals(Type.getInternalName(recordClass))) {
        field.name = storedNames.getOrDefault(field.name, field.name);
      } else if (slot > 0) {
        idsBySlot.putIfAbsent(slot, 1 + idsBySlot.size() - parameterCount);
        if (instruction instanceof VarInsnNode access) {
          access.var = idsBySlot.getOrDefault(slot, slot);
        } else {
          ((IincInsnNode) instruction).var = idsBySlot.getOrDefault(slot, slot);
        }
      }
    }
    return slice;
  }

  private static Map<Integer, Integer> mapParameterIds(
      Class<?> recordClass, Map<String, String> storedNames) {
    Map<Integer, Integer> idsBySlot = new HashMap<>();
    int slot = 1;
    for (RecordComponent component : recordClass.getRecordComponents()) {
      idsBySlot.put(
          slot,
          StoredNames.computeId(Objects.requireNonNull(storedNames.get(component.getName()))));
      slot += Type.getType(component.getType()).getSize();
    }
    return idsBySlot;
  }

  /** A statement with branches extends to their last target. */
  private static List<List<AbstractInsnNode>> splitStatements(InsnList code) {
    List<List<AbstractInsnNode>> statements = new ArrayList<>();
    List<AbstractInsnNode> all = List.of(code.toArray());
    int start = 0;
    int lastTarget = 0;
    for (int index = 0; index < all.size(); index++) {
      AbstractInsnNode node = all.get(index);
      lastTarget = streamTargets(node).map(code::indexOf).reduce(lastTarget, Math::max);
      boolean isEnd =
          node instanceof LabelNode
              ? index == lastTarget && endsStatement(node.getPrevious())
              : endsStatement(node);
      if (isEnd && index >= lastTarget) {
        statements.add(all.subList(start, index + 1));
        start = index + 1;
      }
    }
    return statements;
  }

  /** Walks backwards from the assignment of {@code component} to what defines its inputs. */
  private static List<AbstractInsnNode> selectStatements(
      List<List<AbstractInsnNode>> statements, Field component, Set<Integer> parameterSlots) {
    Set<String> fieldNames = new HashSet<>(Set.of(component.getName()));
    Set<Integer> slots = new HashSet<>();
    List<AbstractInsnNode> selected = new ArrayList<>();
    for (List<AbstractInsnNode> statement : statements.reversed()) {
      // Any use of a local variable can modify the object in it.
      boolean isInput =
          statement.stream()
              .anyMatch(node ->
                  node instanceof FieldInsnNode store
                      ? store.getOpcode() == Opcodes.PUTFIELD && fieldNames.contains(store.name)
                      : slots.contains(getSlot(node))
                          && (assignsVariable(node) || !parameterSlots.contains(getSlot(node))));
      if (isInput) {
        selected.addAll(0, statement);
        for (AbstractInsnNode node : statement) {
          if (node instanceof FieldInsnNode read && read.getOpcode() == Opcodes.GETFIELD) {
            fieldNames.add(read.name);
          } else if (getSlot(node) > 0) {
            slots.add(getSlot(node));
          }
        }
      }
    }
    return selected;
  }

  private static boolean endsStatement(AbstractInsnNode node) {
    return assignsVariable(node)
        || (node instanceof MethodInsnNode call
            && call.desc.endsWith(")V")
            && (!call.name.equals(ConstantDescs.INIT_NAME)
                || call.owner.equals("java/lang/Record")))
        || Set.of(Opcodes.PUTFIELD, Opcodes.POP, Opcodes.POP2, Opcodes.ATHROW, Opcodes.GOTO)
            .contains(node.getOpcode());
  }

  private static boolean assignsVariable(AbstractInsnNode node) {
    return getSlot(node) != NO_SLOT && node.getOpcode() >= Opcodes.ISTORE;
  }

  private static int getSlot(AbstractInsnNode node) {
    return switch (node) {
      case VarInsnNode access -> access.var;
      case IincInsnNode increment -> increment.var;
      default -> NO_SLOT;
    };
  }

  private static Stream<LabelNode> streamTargets(AbstractInsnNode node) {
    return switch (node) {
      case JumpInsnNode branch -> Stream.of(branch.label);
      case TableSwitchInsnNode table -> Stream.concat(table.labels.stream(), Stream.of(table.dflt));
      case LookupSwitchInsnNode lookup ->
          Stream.concat(lookup.labels.stream(), Stream.of(lookup.dflt));
      default -> Stream.empty();
    };
  }
}
