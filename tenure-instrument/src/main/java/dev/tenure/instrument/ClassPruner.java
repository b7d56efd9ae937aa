package dev.tenure.instrument;

import dev.tenure.core.hook.LibraryHooks;
import java.util.Arrays;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Removes the code that a {@link ReachabilityAnalysis} did not reach, so that no unchecked code is
 * loaded. A method that the JVM could still select becomes a stub that rejects the event.
 */
final class ClassPruner {
  private final ReachabilityAnalysis analysis;

  ClassPruner(ReachabilityAnalysis analysis) {
    this.analysis = analysis;
  }

  void pruneClass(ClassNode node) {
    node.methods.removeIf(
        method -> !analysis.isReachable(method) && !analysis.needsDeclaration(node, method));
    node.methods.replaceAll(
        method -> analysis.isReachable(method) ? method : createStub(node, method));
    if (analysis.isBundled(node.name)) {
      node.fields.stream()
          .filter(field -> isUnreadStaticField(node, field))
          // Neither the validator nor the codecs look at a synthetic field.
          .forEach(field -> field.access |= Opcodes.ACC_SYNTHETIC);
      node.methods.stream()
          .filter(method -> method.name.equals(Bytecode.INITIALIZER))
          .forEach(initializer -> removeUnusedResults(node, initializer));
    }
  }

  /**
   * Assigns null in place of the result of a forbidden call, such as a {@code ThreadLocal}, to a
   * field that no remaining code reads.
   */
  private void removeUnusedResults(ClassNode owner, MethodNode initializer) {
    AbstractInsnNode[] instructions = initializer.instructions.toArray();
    for (AbstractInsnNode instruction : instructions) {
      if (instruction instanceof MethodInsnNode call
          && call.getNext() instanceof FieldInsnNode write
          && write.getOpcode() == Opcodes.PUTSTATIC
          && write.owner.equals(owner.name)
          && write.desc.startsWith("L")
          && (call.name.equals(Bytecode.CONSTRUCTOR) || !call.desc.endsWith(")V"))
          && CodeValidator.findJdkProblem(call) != null
          && analysis.findFirstRead(owner.name, write.name) == null
          && Arrays.stream(instructions).noneMatch(each -> readsField(each, write))) {
        initializer.instructions.insert(call, popOperands(call).add(Opcodes.ACONST_NULL).build());
        initializer.instructions.remove(call);
      }
    }
  }

  private static boolean readsField(AbstractInsnNode instruction, FieldInsnNode write) {
    return instruction.getOpcode() == Opcodes.GETSTATIC
        && ((FieldInsnNode) instruction).name.equals(write.name);
  }

  private static CodeBuilder popOperands(MethodInsnNode call) {
    CodeBuilder code = new CodeBuilder();
    for (Type type : List.of(Type.getArgumentTypes(call.desc)).reversed()) {
      code.add(type.getSize() == 2 ? Opcodes.POP2 : Opcodes.POP);
    }
    if (call.name.equals(Bytecode.CONSTRUCTOR)) {
      // The uninitialized object and its duplicate.
      return code.add(Opcodes.POP2);
    }
    return call.getOpcode() == Opcodes.INVOKESTATIC ? code : code.add(Opcodes.POP);
  }

  private boolean isUnreadStaticField(ClassNode owner, FieldNode field) {
    return Bytecode.hasFlag(field.access, Opcodes.ACC_STATIC)
        && !Bytecode.hasFlag(field.access, Opcodes.ACC_ENUM)
        && analysis.findFirstRead(owner.name, field.name) == null;
  }

  private MethodNode createStub(ClassNode owner, MethodNode method) {
    int access = method.access & ~(Opcodes.ACC_NATIVE | Opcodes.ACC_SYNCHRONIZED);
    MethodNode stub = new MethodNode(access, method.name, method.desc, null, null);
    // The analysis selects the types in the signatures of these methods only.
    if (analysis.hasInspectedMethods(owner) || method.name.equals(Bytecode.CONSTRUCTOR)) {
      stub.signature = method.signature;
      stub.exceptions = List.copyOf(method.exceptions);
      stub.parameters = method.parameters;
      stub.visibleAnnotations = method.visibleAnnotations;
      stub.visibleParameterAnnotations = method.visibleParameterAnnotations;
      stub.visibleAnnotableParameterCount = method.visibleAnnotableParameterCount;
      stub.annotationDefault = method.annotationDefault;
    }
    if (!Bytecode.hasFlag(access, Opcodes.ACC_ABSTRACT)) {
      stub.maxLocals = Type.getArgumentsAndReturnSizes(method.desc) >> 2;
      stub.instructions =
          new CodeBuilder()
              .pushConstant(
                  "%s.%s was not loaded, since no context appeared to reach it; if clients or stored values supply instances of its class, declare a field or parameter of a context with that class"
                      .formatted(Bytecode.getClassName(owner.name), method.name))
              .call(LibraryHooks.class, "rejectEvent")
              .add(Opcodes.ATHROW)
              .build();
    }
    return stub;
  }
}
