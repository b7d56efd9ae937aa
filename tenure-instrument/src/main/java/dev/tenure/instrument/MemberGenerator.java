package dev.tenure.instrument;

import dev.tenure.core.hook.ContextObject;
import dev.tenure.core.hook.ContextState;
import dev.tenure.core.hook.Hooks;
import dev.tenure.core.hook.NullTestHooks;
import dev.tenure.core.hook.StableHashes;
import dev.tenure.core.value.ConstantAliases;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Adds the members that rewritten code and the runtime rely on: the link from a context object to
 * its state, a constructor that runs no application code, field accessors, and overrides of the
 * methods of {@code Object} that expose an identity hash code.
 */
final class MemberGenerator {
  private static final String STATE_FIELD = Bytecode.GENERATED_PREFIX + "state";
  private static final String STATE_DESCRIPTOR = Type.getDescriptor(ContextState.class);
  private static final String STATE_CONSTRUCTOR_DESCRIPTOR = "(" + STATE_DESCRIPTOR + ")V";
  private static final String TO_STRING_DESCRIPTOR = "()Ljava/lang/String;";
  private static final int PUBLIC_STATIC = Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC;

  private final ClassHierarchy hierarchy;
  private final ContextLayout layout;

  MemberGenerator(ClassHierarchy hierarchy, ContextLayout layout) {
    this.hierarchy = hierarchy;
    this.layout = layout;
  }

  private static FieldInsnNode accessState(int opcode, ClassNode owner) {
    return new FieldInsnNode(opcode, owner.name, STATE_FIELD, STATE_DESCRIPTOR);
  }

  /** Pushes the state of the context in variable 0. */
  static CodeBuilder loadState(ClassNode owner) {
    return new CodeBuilder().loadReference(0).add(accessState(Opcodes.GETFIELD, owner));
  }

  void addMembers() {
    // Roots come first, so that they do not inherit the toString generated for a superclass.
    hierarchy.getClasses().stream().filter(layout::isRoot).forEach(this::addRootMembers);
    for (ClassNode node : hierarchy.getClasses()) {
      if (layout.isContextOrSuperclass(node.name)) {
        addStateConstructor(node);
      }
      if (layout.isContext(node.name) && !Bytecode.hasFlag(node.access, Opcodes.ACC_ABSTRACT)) {
        addFactoryMethod(node);
      }
      limitStackTraces(node);
      if (IdentityAnalysis.mayHaveAliases(node)
          && !layout.isContextOrSuperclass(node.name)
          && hierarchy
              .getSuperclassChain(node.name)
              .getLast()
              .superName
              .equals(ClassHierarchy.OBJECT)) {
        addIdentityMethods(node);
      }
      layout.getDeclaredFields(node.name).forEach(field -> addAccessors(node, field));
      if (!Bytecode.hasFlag(node.access, Opcodes.ACC_INTERFACE)
          && node.superName.equals(ClassHierarchy.OBJECT)
          && inheritsFromObject(node, "toString", TO_STRING_DESCRIPTOR)) {
        new CodeBuilder()
            .loadReference(0)
            .call(StableHashes.class, "describeObject")
            .add(Opcodes.ARETURN)
            .defineMethod(node, Opcodes.ACC_PUBLIC, "toString", TO_STRING_DESCRIPTOR);
      }
    }
  }

  /** Recording a stack trace takes several times as long as the rest of a run. */
  private void limitStackTraces(ClassNode node) {
    String name = "fillInStackTrace";
    String descriptor = Type.getMethodDescriptor(Type.getType(Throwable.class));
    if (hierarchy.isSubtype(node.name, Type.getInternalName(Throwable.class))
        && !hierarchy.isApplicationClass(node.superName)
        && hierarchy.findLibraryOwner(node.name, name, descriptor) != null) {
      LabelNode end = new LabelNode();
      new CodeBuilder()
          .loadReference(0)
          .call(Hooks.class, "recordsStackTrace")
          .add(new JumpInsnNode(Opcodes.IFEQ, end))
          .loadReference(0)
          .add(new MethodInsnNode(Opcodes.INVOKESPECIAL, node.superName, name, descriptor))
          .add(Opcodes.POP)
          .add(end)
          .loadReference(0)
          .add(Opcodes.ARETURN)
          .defineMethod(node, Opcodes.ACC_PUBLIC, name, descriptor);
    }
  }

  /** Keeps the JDK's collections from telling a constant from its alias. */
  private void addIdentityMethods(ClassNode node) {
    String equalsDescriptor = "(Ljava/lang/Object;)Z";
    if (inheritsFromObject(node, "equals", equalsDescriptor)) {
      new CodeBuilder()
          .loadReference(0)
          .loadReference(1)
          .call(Hooks.class, "isSameInstance")
          .add(Opcodes.IRETURN)
          .defineMethod(node, Opcodes.ACC_PUBLIC, "equals", equalsDescriptor);
    }
    if (inheritsFromObject(node, "hashCode", "()I")) {
      // Calls the inherited method, on the constant if the receiver is an alias.
      new CodeBuilder()
          .loadReference(0)
          .call(ConstantAliases.class, "resolveAlias")
          .add(new TypeInsnNode(Opcodes.CHECKCAST, node.name))
          .add(new MethodInsnNode(Opcodes.INVOKESPECIAL, node.superName, "hashCode", "()I"))
          .add(Opcodes.IRETURN)
          .defineMethod(node, Opcodes.ACC_PUBLIC, "hashCode", "()I");
    }
  }

  private void addRootMembers(ClassNode root) {
    root.interfaces.add(Type.getInternalName(ContextObject.class));
    root.fields.add(
        new FieldNode(
            Opcodes.ACC_PUBLIC | Opcodes.ACC_SYNTHETIC, STATE_FIELD, STATE_DESCRIPTOR, null, null));
    loadState(root)
        .add(Opcodes.ARETURN)
        .defineMethod(
            root,
            Opcodes.ACC_PUBLIC,
            Bytecode.GENERATED_PREFIX + "getState",
            "()" + STATE_DESCRIPTOR);
    new CodeBuilder()
        .loadReference(0)
        .loadReference(1)
        .add(accessState(Opcodes.PUTFIELD, root))
        .add(Opcodes.RETURN)
        .defineMethod(
            root,
            Opcodes.ACC_PUBLIC,
            Bytecode.GENERATED_PREFIX + "setState",
            STATE_CONSTRUCTOR_DESCRIPTOR);
    delegateToState(root, "hashCode", "()I");
    delegateToState(root, "toString", TO_STRING_DESCRIPTOR);
  }

  private void delegateToState(ClassNode root, String name, String descriptor) {
    if (inheritsFromObject(root, name, descriptor)) {
      loadState(root)
          .call(Object.class, name)
          .add(Type.getReturnType(descriptor).getOpcode(Opcodes.IRETURN))
          .defineMethod(root, Opcodes.ACC_PUBLIC, name, descriptor);
    }
  }

  private boolean inheritsFromObject(ClassNode node, String name, String descriptor) {
    return ClassHierarchy.OBJECT.equals(hierarchy.findLibraryOwner(node.name, name, descriptor));
  }

  private void addStateConstructor(ClassNode node) {
    CodeBuilder code = new CodeBuilder().loadReference(0);
    boolean isTopmost = node.superName.equals(ClassHierarchy.OBJECT);
    if (!isTopmost) {
      code.loadReference(1);
    }
    code.add(
        new MethodInsnNode(
            Opcodes.INVOKESPECIAL,
            node.superName,
            Bytecode.CONSTRUCTOR,
            isTopmost ? "()V" : STATE_CONSTRUCTOR_DESCRIPTOR));
    if (layout.isRoot(node)) {
      code.loadReference(0).loadReference(1).add(accessState(Opcodes.PUTFIELD, node));
    }
    code.add(Opcodes.RETURN)
        .defineMethod(
            node, Opcodes.ACC_PROTECTED, Bytecode.CONSTRUCTOR, STATE_CONSTRUCTOR_DESCRIPTOR);
  }

  private static void addFactoryMethod(ClassNode node) {
    new CodeBuilder()
        .add(new TypeInsnNode(Opcodes.NEW, node.name))
        .add(Opcodes.DUP)
        .loadReference(1)
        .add(
            new MethodInsnNode(
                Opcodes.INVOKESPECIAL,
                node.name,
                Bytecode.CONSTRUCTOR,
                STATE_CONSTRUCTOR_DESCRIPTOR))
        .add(Opcodes.ARETURN)
        .defineMethod(
            node,
            Opcodes.ACC_PUBLIC,
            Bytecode.GENERATED_PREFIX + "createObject",
            "(" + STATE_DESCRIPTOR + ")" + Type.getDescriptor(ContextObject.class));
  }

  private static void addAccessors(ClassNode owner, ContextLayout.ManagedField field) {
    Type type = field.getType();
    CodeBuilder getter = loadState(owner).pushConstant(field.index());
    if (field.isCounter()) {
      getter.call(ContextState.class, "getCounter").add(Opcodes.ARETURN);
    } else {
      getter.call(ContextState.class, "readField");
      if (KotlinCode.isNullableProperty(owner, field.node())) {
        getter.call(NullTestHooks.class, "hideUnassigned");
      }
      getter.unbox(type).add(type.getOpcode(Opcodes.IRETURN));
      loadState(owner)
          .pushConstant(field.index())
          .load(type, 1)
          .box(type)
          .call(ContextState.class, "writeField")
          .add(Opcodes.RETURN)
          .defineMethod(owner, PUBLIC_STATIC, field.getAccessorName(), field.getSetterDescriptor());
    }
    getter.defineMethod(owner, PUBLIC_STATIC, field.getAccessorName(), field.getGetterDescriptor());
  }
}
