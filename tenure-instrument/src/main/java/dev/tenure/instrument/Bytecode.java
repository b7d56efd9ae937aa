package dev.tenure.instrument;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.Interpreter;
import org.objectweb.asm.tree.analysis.Value;

/** Queries about instructions and members that the validator and the rewriters share. */
final class Bytecode {
  static final String CONSTRUCTOR = "<init>";
  static final String INITIALIZER = "<clinit>";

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

  static Stream<LabelNode> getJumpTargets(AbstractInsnNode instruction) {
    return switch (instruction) {
      case JumpInsnNode jump -> Stream.of(jump.label);
      case TableSwitchInsnNode table -> Stream.concat(table.labels.stream(), Stream.of(table.dflt));
      case LookupSwitchInsnNode lookup ->
          Stream.concat(lookup.labels.stream(), Stream.of(lookup.dflt));
      default -> Stream.empty();
    };
  }

  static <V extends Value> @Nullable Frame<V>[] computeFrames(
      ClassNode owner, MethodNode method, Interpreter<V> interpreter) {
    try {
      return new Analyzer<>(interpreter).analyzeAndComputeMaxs(owner.name, method);
    } catch (AnalyzerException e) {
      throw new InvalidApplicationException(
          Bytecode.getClassName(owner.name) + "." + method.name + " has invalid bytecode", e);
    }
  }

  /** Returns the first of {@code classes} that declares the field of {@code access}. */
  static @Nullable ClassNode findFieldOwner(List<ClassNode> classes, FieldInsnNode access) {
    return classes.stream()
        .filter(node -> node.fields.stream().anyMatch(field -> field.name.equals(access.name)))
        .findFirst()
        .orElse(null);
  }

  static String getPackageName(String internalName) {
    return internalName.substring(0, internalName.lastIndexOf('/') + 1);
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
    return describeSite(owner, method, findLineNumber(instruction));
  }

  static String describeSite(ClassNode owner, MethodNode method, int line) {
    return new StackTraceElement(getClassName(owner.name), method.name, owner.sourceFile, line)
        .toString();
  }
}
