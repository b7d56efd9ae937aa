package dev.tenure.instrument;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Recognizes where Kotlin's compiler emits other code than Java's for the same source. */
final class KotlinCode {
  private KotlinCode() {}

  /** The compiler omits the assignment of an initial null to such a property. */
  static boolean isNullableProperty(ClassNode owner, FieldNode field) {
    return isKotlinClass(owner)
        && hasAnnotation(field.invisibleAnnotations, "Lorg/jetbrains/annotations/Nullable;");
  }

  /**
   * Returns the method to which {@code target} passes its receiver and arguments, if it is the
   * adapter that discards the result of a method reference in {@code owner}.
   */
  static @Nullable Handle findAdaptedMethod(ClassNode owner, Handle target) {
    if (!isKotlinClass(owner)
        || target.getTag() != Opcodes.H_INVOKESTATIC
        || !target.getOwner().equals(owner.name)) {
      return null;
    }
    return owner.methods.stream()
        .filter(
            method -> method.name.equals(target.getName()) && method.desc.equals(target.getDesc()))
        .findFirst()
        .map(KotlinCode::findForwardedCall)
        .filter(call -> target.getName().contains("$" + call.name))
        .map(call ->
            new Handle(
                call.itf ? Opcodes.H_INVOKEINTERFACE : Opcodes.H_INVOKEVIRTUAL,
                call.owner,
                call.name,
                call.desc,
                call.itf))
        .orElse(null);
  }

  private static @Nullable MethodInsnNode findForwardedCall(MethodNode adapter) {
    List<AbstractInsnNode> code = new ArrayList<>();
    adapter.instructions.forEach(code::add);
    code.removeIf(instruction -> instruction.getOpcode() < 0 || isBoxing(instruction));
    Type[] parameters = Type.getArgumentTypes(adapter.desc);
    if (code.size() != parameters.length + 3) {
      return null;
    }
    int variable = 0;
    for (int index = 0; index < parameters.length; index++) {
      if (!(code.get(index) instanceof VarInsnNode load) || load.var != variable) {
        return null;
      }
      variable += parameters[index].getSize();
    }
    return code.get(parameters.length) instanceof MethodInsnNode call
            && (call.getOpcode() == Opcodes.INVOKEVIRTUAL
                || call.getOpcode() == Opcodes.INVOKEINTERFACE)
            && code.get(parameters.length + 1).getOpcode()
                == (Type.getReturnType(call.desc).getSize() == 2 ? Opcodes.POP2 : Opcodes.POP)
        ? call
        : null;
  }

  private static boolean isBoxing(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && call.name.equals("valueOf")
        && call.desc.matches("\\([ZBCSIJFD]\\).*")
        && call.owner.equals(CodeBuilder.getWrapperName(Type.getArgumentTypes(call.desc)[0]));
  }

  private static boolean isKotlinClass(ClassNode node) {
    return hasAnnotation(node.visibleAnnotations, "Lkotlin/Metadata;");
  }

  private static boolean hasAnnotation(
      @Nullable List<AnnotationNode> annotations, String descriptor) {
    return annotations != null
        && annotations.stream().anyMatch(annotation -> annotation.desc.equals(descriptor));
  }
}
