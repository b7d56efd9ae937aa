package dev.tenure.instrument;

import dev.tenure.core.collection.AssignedLinkedList;
import java.util.HashMap;
import java.util.Map;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Adds {@link AssignedLinkedList} to fields, since format 1 did not store the class of a queue. */
final class LinkedListMarker {
  private LinkedListMarker() {}

  /** Analyzes the code, into which no other pass may have inserted instructions yet. */
  static void markFields(ClassHierarchy hierarchy, ContextLayout layout) {
    Map<FieldNode, Boolean> isLinkedListByField = new HashMap<>();
    for (ClassNode node : hierarchy.getClasses()) {
      for (MethodNode method : node.methods) {
        for (AbstractInsnNode instruction : method.instructions) {
          ContextLayout.ManagedField field = layout.findField(instruction);
          if (field != null && instruction.getOpcode() == Opcodes.PUTFIELD) {
            isLinkedListByField.merge(
                field.node(), constructsLinkedList(instruction.getPrevious()), Boolean::logicalAnd);
          }
        }
      }
    }
    isLinkedListByField.forEach((field, isLinkedList) -> {
      if (isLinkedList) {
        field.visitAnnotation(Type.getDescriptor(AssignedLinkedList.class), true);
      }
    });
  }

  private static boolean constructsLinkedList(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && call.owner.equals("java/util/LinkedList")
        && call.name.equals(Bytecode.CONSTRUCTOR);
  }
}
