package dev.tenure.instrument;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Queries about instructions and members that the validator and the rewriters share. */
final class Bytecode {
  static final String CONSTRUCTOR = "<init>";

  /** Starts the name of each member that rewriting adds. */
  static final String GENERATED_PREFIX = "tenure$";

  static final String LAMBDA_FACTORY = "java/lang/invoke/LambdaMetafactory";
  static final String CONCATENATION_FACTORY = "java/lang/invoke/StringConcatFactory";
  static final String RECORD_METHOD_FACTORY = "java/lang/runtime/ObjectMethods";
  static final String SWITCH_FACTORY = "java/lang/runtime/SwitchBootstraps";

  /** The index of the implementation method among the bootstrap arguments of a lambda. */
  static final int LAMBDA_TARGET_INDEX = 1;

  private Bytecode() {}

  /** Returns whether {@code access} has any of {@code flags}. */
  static boolean hasFlag(int access, int flags) {
    return (access & flags) != 0;
  }

  static boolean isIntOrLong(Type type) {
    return type.getSort() == Type.INT || type.getSort() == Type.LONG;
  }

  static boolean isReference(Type type) {
    return type.getSort() == Type.OBJECT || type.getSort() == Type.ARRAY;
  }

  static boolean isReturn(AbstractInsnNode instruction) {
    return instruction.getOpcode() >= Opcodes.IRETURN && instruction.getOpcode() <= Opcodes.RETURN;
  }

  static boolean isLinkedBy(AbstractInsnNode instruction, String factory) {
    return instruction instanceof InvokeDynamicInsnNode call && call.bsm.getOwner().equals(factory);
  }

  /** Returns the method behind the lambda or method reference that {@code instruction} creates. */
  static @Nullable Handle findLambdaTarget(AbstractInsnNode instruction) {
    return isLinkedBy(instruction, LAMBDA_FACTORY)
        ? (Handle) ((InvokeDynamicInsnNode) instruction).bsmArgs[LAMBDA_TARGET_INDEX]
        : null;
  }

  /** Returns the {@code super(...)} or {@code this(...)} call of a constructor. */
  static MethodInsnNode findDelegatingCall(MethodNode constructor) {
    int uninitializedCount = 0;
    for (AbstractInsnNode instruction : constructor.instructions) {
      if (instruction.getOpcode() == Opcodes.NEW) {
        uninitializedCount++;
      } else if (instruction instanceof MethodInsnNode call
          && call.name.equals(CONSTRUCTOR)
          && uninitializedCount-- == 0) {
        return call;
      }
    }
    throw new IllegalArgumentException(
        "constructor " + constructor.desc + " calls no other constructor");
  }

  static String getClassName(String internalName) {
    return internalName.replace('/', '.');
  }

  static String getSimpleName(ClassNode node) {
    return node.innerClasses.stream()
        .filter(inner -> inner.name.equals(node.name) && inner.innerName != null)
        .map(inner -> inner.innerName)
        .findFirst()
        .orElse(node.name.substring(node.name.lastIndexOf('/') + 1));
  }

  /** Returns the source line of {@code instruction}, or -1 if the class has no line numbers. */
  static int findLineNumber(AbstractInsnNode instruction) {
    for (AbstractInsnNode previous = instruction;
        previous != null;
        previous = previous.getPrevious()) {
      if (previous instanceof LineNumberNode lineNumber) {
        return lineNumber.line;
      }
    }
    return -1;
  }

  /** Returns the position of {@code instruction} in the format of a stack trace. */
  static String describeSite(ClassNode owner, MethodNode method, AbstractInsnNode instruction) {
    return new StackTraceElement(
            getClassName(owner.name), method.name, owner.sourceFile, findLineNumber(instruction))
        .toString();
  }
}
