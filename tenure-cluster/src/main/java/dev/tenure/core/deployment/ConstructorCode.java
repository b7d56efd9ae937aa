package dev.tenure.core.deployment;

import dev.tenure.core.value.ClassFiles;
import dev.tenure.core.value.StoredNames;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The code that decides a supplied component. A read runs the whole canonical constructor, and any
 * statement can throw, so all of it counts. Only the code of a component that nothing else uses,
 * and that has a constant default or none, is left out.
 */
final class ConstructorCode {
  private ConstructorCode() {}

  /** Returns code to hash and not to run, whose parameters have their ids in place of slots. */
  static MethodNode extractCode(byte[] classFile, Field component) {
    Map<Integer, Field> fieldsBySlot = new HashMap<>();
    StringBuilder descriptor = new StringBuilder("(");
    int slotCount = 1;
    for (var each : component.getDeclaringClass().getRecordComponents()) {
      Type type = Type.getType(each.getType());
      fieldsBySlot.put(slotCount, findField(component.getDeclaringClass(), each.getName()));
      descriptor.append(type.getDescriptor());
      slotCount += type.getSize();
    }
    MethodNode constructor =
        ClassFiles.parseClass(classFile, ClassReader.SKIP_DEBUG).methods.stream()
            .filter(method ->
                method.name.equals(ConstantDescs.INIT_NAME)
                    && method.desc.equals(descriptor + ")V"))
            .findAny()
            .orElseThrow();
    InsnList code = constructor.instructions;
    removeFinalAssignments(code, fieldsBySlot);
    fieldsBySlot.forEach((slot, field) -> {
      if (!field.equals(component)) {
        removeUnusedDefault(code, slot);
      }
    });
    for (AbstractInsnNode node : code) {
      if (node instanceof VarInsnNode access) {
        access.var = computeSlotId(access.var, fieldsBySlot, slotCount);
      } else if (node instanceof IincInsnNode increment) {
        increment.var = computeSlotId(increment.var, fieldsBySlot, slotCount);
      }
    }
    return constructor;
  }

  /** Removes each {@code this.name = name} that ends the constructor. */
  private static void removeFinalAssignments(InsnList code, Map<Integer, Field> fieldsBySlot) {
    while (code.getLast().getPrevious() instanceof FieldInsnNode store
        && store.getPrevious() instanceof VarInsnNode load
        && load.getPrevious() instanceof VarInsnNode receiver
        && receiver.var == 0
        && fieldsBySlot.containsKey(load.var)
        && fieldsBySlot.get(load.var).getName().equals(store.name)) {
      Stream.of(receiver, load, store).forEach(code::remove);
    }
  }

  /**
   * Removes {@code if (name == null) name = CONSTANT}, or the same for 0, if it is the only use.
   */
  private static void removeUnusedDefault(InsnList code, int slot) {
    List<AbstractInsnNode> all = List.of(code.toArray());
    List<AbstractInsnNode> uses = all.stream().filter(node -> usesSlot(node, slot)).toList();
    if (uses.size() != 2 || uses.getFirst().getOpcode() >= Opcodes.ISTORE) {
      return;
    }
    List<AbstractInsnNode> statement =
        all.subList(all.indexOf(uses.getFirst()), all.indexOf(uses.getLast()) + 1);
    int size = statement.size();
    if (size >= 4
        && statement.get(size - 3) instanceof JumpInsnNode branch
        && branch.label.equals(statement.getLast().getNext())
        && statement.subList(1, size - 3).stream().allMatch(ConstructorCode::isComparison)
        && isConstant(statement.get(size - 2))) {
      statement.forEach(code::remove);
    }
  }

  private static boolean usesSlot(AbstractInsnNode node, int slot) {
    return (node instanceof VarInsnNode access && access.var == slot)
        || (node instanceof IincInsnNode increment && increment.var == slot);
  }

  private static boolean isComparison(AbstractInsnNode node) {
    return isConstant(node)
        || (node.getOpcode() >= Opcodes.LCMP && node.getOpcode() <= Opcodes.DCMPG);
  }

  private static boolean isConstant(AbstractInsnNode node) {
    return (node.getOpcode() >= Opcodes.ACONST_NULL && node.getOpcode() <= Opcodes.LDC)
        || node.getOpcode() == Opcodes.GETSTATIC;
  }

  private static int computeSlotId(int slot, Map<Integer, Field> fieldsBySlot, int slotCount) {
    Field field = fieldsBySlot.get(slot);
    if (field != null) {
      return StoredNames.computeId(StoredNames.getStoredName(field));
    }
    return slot == 0 ? 0 : 1 + slot - slotCount;
  }

  private static Field findField(Class<?> type, String name) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> field.getName().equals(name))
        .findAny()
        .orElseThrow();
  }
}
