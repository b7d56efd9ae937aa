package dev.tenure.instrument;

import dev.tenure.Id;
import dev.tenure.core.value.ComparesIds;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Adds {@link ComparesIds} to each {@code equals} method of a context that only tests classes and
 * compares two ids. Such a context equals no other, so a set of them needs no scan.
 */
final class IdEqualityMarker {
  private static final String ID_DESCRIPTOR = Type.getDescriptor(Id.class);
  private static final Set<String> COMPARISONS =
      Set.of("java/lang/String.equals", "java/util/Objects.equals");
  private static final Set<Integer> NEUTRAL_OPCODES =
      Set.of(
          Opcodes.ALOAD,
          Opcodes.ASTORE,
          Opcodes.ICONST_0,
          Opcodes.ICONST_1,
          Opcodes.INSTANCEOF,
          Opcodes.CHECKCAST,
          Opcodes.IRETURN);

  private final ClassHierarchy hierarchy;
  private final ContextLayout layout;

  IdEqualityMarker(ClassHierarchy hierarchy, ContextLayout layout) {
    this.hierarchy = hierarchy;
    this.layout = layout;
  }

  void markClass(ClassNode node) {
    for (MethodNode method : node.methods) {
      // The subclasses of a class without @Context have separate ids, which may coincide.
      if (layout.isContext(node.name)
          && method.name.equals("equals")
          && method.desc.equals("(Ljava/lang/Object;)Z")
          && comparesIds(node, listInstructions(method))) {
        method.visitAnnotation(Type.getDescriptor(ComparesIds.class), true);
      }
    }
  }

  private boolean comparesIds(ClassNode owner, List<AbstractInsnNode> instructions) {
    return instructions.stream().filter(IdEqualityMarker::isComparison).count() == 1
        && instructions.stream().filter(each -> readsId(owner, each)).count() == 2
        && instructions.stream()
            .allMatch(each -> isComparison(each) || readsId(owner, each) || isNeutral(each));
  }

  private static boolean isComparison(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && COMPARISONS.contains(call.owner + "." + call.name);
  }

  private static boolean isNeutral(AbstractInsnNode instruction) {
    return NEUTRAL_OPCODES.contains(instruction.getOpcode())
        || instruction instanceof JumpInsnNode
        || (instruction instanceof MethodInsnNode call && call.name.equals("getClass"));
  }

  /** Returns whether {@code instruction} reads the id of an {@code owner}, or calls its getter. */
  private boolean readsId(ClassNode owner, AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      List<MethodNode> getters =
          hierarchy.getClasses().stream()
              .filter(node -> isRelated(node, owner))
              .flatMap(node -> node.methods.stream())
              .filter(method -> method.name.equals(call.name) && method.desc.equals(call.desc))
              .toList();
      return call.owner.equals(owner.name)
          && !getters.isEmpty()
          && getters.stream().map(IdEqualityMarker::listInstructions).allMatch(this::isIdGetter);
    }
    return instruction instanceof FieldInsnNode access
        && access.owner.equals(owner.name)
        && isIdField(access);
  }

  private boolean isRelated(ClassNode first, ClassNode second) {
    return hierarchy.getSuperclassChain(first.name).contains(second)
        || hierarchy.getSuperclassChain(second.name).contains(first);
  }

  private boolean isIdGetter(List<AbstractInsnNode> instructions) {
    return instructions.size() == 3 && isIdField(instructions.get(1));
  }

  private boolean isIdField(AbstractInsnNode instruction) {
    ContextLayout.ManagedField field = layout.findField(instruction);
    return field != null
        && field.node().visibleAnnotations != null
        && field.node().visibleAnnotations.stream()
            .anyMatch(each -> each.desc.equals(ID_DESCRIPTOR));
  }

  private static List<AbstractInsnNode> listInstructions(MethodNode method) {
    return Arrays.stream(method.instructions.toArray())
        .filter(instruction -> instruction.getOpcode() >= 0)
        .toList();
  }
}
