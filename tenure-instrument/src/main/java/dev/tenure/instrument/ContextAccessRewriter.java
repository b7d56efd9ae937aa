package dev.tenure.instrument;

import dev.tenure.core.hook.ContextState;
import dev.tenure.core.hook.Hooks;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.schema.CollectionModel;
import dev.tenure.core.value.UnorderedMap;
import dev.tenure.core.value.UnorderedSet;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Reports the construction of contexts, the calls of their methods and the accesses to their fields
 * to their {@link ContextState}. Accesses to counters are left to {@link TagRewriter}.
 */
final class ContextAccessRewriter {
  /** The classes that {@link DeterminismRewriter} has substituted for those of the JDK. */
  private static final Set<String> REPLACEMENT_CLASSES =
      Set.of(Type.getInternalName(UnorderedMap.class), Type.getInternalName(UnorderedSet.class));

  private final ClassHierarchy hierarchy;
  private final ContextLayout layout;

  ContextAccessRewriter(ClassHierarchy hierarchy, ContextLayout layout) {
    this.hierarchy = hierarchy;
    this.layout = layout;
  }

  /** Pushes the run's {@link RunScope}, at the start of {@code method}. */
  static CodeBuilder loadScope(ContextLayout layout, ClassNode owner, MethodNode method) {
    return isContextMethod(layout, owner, method)
        ? MemberGenerator.loadState(owner).call(ContextState.class, "getScope")
        : new CodeBuilder().call(RunScope.class, "getCurrent");
  }

  /** Returns whether {@code method} is written in the source, and runs on a constructed context. */
  private static boolean isContextMethod(ContextLayout layout, ClassNode owner, MethodNode method) {
    return layout.isManaged(owner.name)
        && !method.name.equals(Bytecode.CONSTRUCTOR)
        && !Bytecode.hasFlag(
            method.access, Opcodes.ACC_STATIC | Opcodes.ACC_ABSTRACT | Opcodes.ACC_SYNTHETIC);
  }

  void rewriteClass(ClassNode node) {
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof FieldInsnNode access) {
          rewriteFieldAccess(method, access);
        } else if (instruction instanceof MethodInsnNode call && isObjectClone(call)) {
          method.instructions.insertBefore(
              call, new CodeBuilder().add(Opcodes.DUP).call(Hooks.class, "checkClone").build());
        }
      }
      if (method.name.equals(Bytecode.CONSTRUCTOR) && layout.isContextOrSuperclass(node.name)) {
        reportConstruction(method);
      } else if (isContextMethod(layout, node, method)
          && !Bytecode.hasFlag(method.access, Opcodes.ACC_PRIVATE)) {
        reportEntryAndExit(node, method);
      }
    }
  }

  private boolean isObjectClone(MethodInsnNode call) {
    return call.name.equals("clone")
        && ClassHierarchy.OBJECT.equals(
            hierarchy.findLibraryOwner(call.owner, call.name, call.desc));
  }

  private void rewriteFieldAccess(MethodNode method, FieldInsnNode access) {
    ContextLayout.ManagedField field = layout.findField(access);
    if (field != null && !field.isCounter()) {
      if (CollectionModel.isTrackedType(field.getType().getClassName())
          && isAssignmentOfNewObject(access)) {
        method.instructions.insertBefore(
            access,
            new CodeBuilder().add(Opcodes.DUP).call(Hooks.class, "noteUnaliasedValue").build());
      }
      String descriptor =
          access.getOpcode() == Opcodes.GETFIELD
              ? field.getGetterDescriptor()
              : field.getSetterDescriptor();
      method.instructions.set(
          access,
          new MethodInsnNode(
              Opcodes.INVOKESTATIC, access.owner, field.getAccessorName(), descriptor));
    }
  }

  /**
   * Recognizes {@code field = new ArrayList<>()}. A constructor of the application does not count,
   * since it can publish {@code this}.
   */
  private static boolean isAssignmentOfNewObject(FieldInsnNode access) {
    return access.getOpcode() == Opcodes.PUTFIELD
        && access.getPrevious() instanceof MethodInsnNode call
        && call.name.equals(Bytecode.CONSTRUCTOR)
        && (call.owner.startsWith("java/util/") || REPLACEMENT_CLASSES.contains(call.owner));
  }

  /** The constructor that {@code constructor} delegates to reports its own exceptions. */
  private static void reportConstruction(MethodNode constructor) {
    MethodInsnNode delegatingCall = Bytecode.findDelegatingCall(constructor);
    CodeBuilder code = new CodeBuilder();
    if (delegatingCall.owner.equals(ClassHierarchy.OBJECT)) {
      code.loadReference(0).call(Hooks.class, "beginConstruction");
    }
    LabelNode start = new LabelNode();
    constructor.instructions.insert(delegatingCall, code.add(start).build());
    addFailureHandler(
        constructor,
        start,
        new CodeBuilder().loadReference(0).call(Hooks.class, "failConstruction"));
  }

  /**
   * Makes an exception that would leave {@code method} after {@code start} run {@code code} first.
   */
  private static void addFailureHandler(MethodNode method, LabelNode start, CodeBuilder code) {
    LabelNode handler = new LabelNode();
    method.instructions.add(handler);
    method.instructions.add(code.add(Opcodes.ATHROW).build());
    method.tryCatchBlocks.add(new TryCatchBlockNode(start, handler, handler, null));
  }

  private static void reportEntryAndExit(ClassNode owner, MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (Bytecode.isReturn(instruction)) {
        method.instructions.insertBefore(instruction, reportExit(owner).build());
      }
    }
    LabelNode start = new LabelNode();
    method.instructions.insert(
        MemberGenerator.loadState(owner)
            .pushConstant(Bytecode.getSimpleName(owner) + "." + method.name)
            .call(ContextState.class, "enterMethod")
            .add(start)
            .build());
    addFailureHandler(method, start, reportExit(owner));
  }

  private static CodeBuilder reportExit(ClassNode owner) {
    return MemberGenerator.loadState(owner).call(ContextState.class, "exitMethod");
  }
}
