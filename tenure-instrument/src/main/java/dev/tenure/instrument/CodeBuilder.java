package dev.tenure.instrument;

import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Builds a short sequence of instructions. */
final class CodeBuilder {
  private final InsnList instructions = new InsnList();

  InsnList build() {
    return instructions;
  }

  /** Adds the instructions to {@code owner} as a synthetic method. */
  void defineMethod(ClassNode owner, int access, String name, String descriptor) {
    MethodNode method =
        new MethodNode(access | Opcodes.ACC_SYNTHETIC, name, descriptor, null, null);
    method.instructions = instructions;
    // The argument size includes a receiver, which leaves a static method one unused variable.
    method.maxLocals = Type.getArgumentsAndReturnSizes(descriptor) >> 2;
    owner.methods.add(method);
  }

  CodeBuilder add(AbstractInsnNode instruction) {
    instructions.add(instruction);
    return this;
  }

  CodeBuilder add(int opcode) {
    return add(new InsnNode(opcode));
  }

  CodeBuilder pushConstant(Object constant) {
    return add(new LdcInsnNode(constant));
  }

  CodeBuilder load(Type type, int variable) {
    return add(new VarInsnNode(type.getOpcode(Opcodes.ILOAD), variable));
  }

  CodeBuilder store(Type type, int variable) {
    return add(new VarInsnNode(type.getOpcode(Opcodes.ISTORE), variable));
  }

  CodeBuilder loadReference(int variable) {
    return add(new VarInsnNode(Opcodes.ALOAD, variable));
  }

  CodeBuilder storeReference(int variable) {
    return add(new VarInsnNode(Opcodes.ASTORE, variable));
  }

  /** Calls the only public method with this name that {@code owner} declares. */
  CodeBuilder call(Class<?> owner, String name) {
    for (Method method : owner.getDeclaredMethods()) {
      if (method.getName().equals(name) && Modifier.isPublic(method.getModifiers())) {
        int instanceOpcode = owner.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
        int opcode =
            Modifier.isStatic(method.getModifiers()) ? Opcodes.INVOKESTATIC : instanceOpcode;
        return add(
            new MethodInsnNode(
                opcode,
                Type.getInternalName(owner),
                name,
                Type.getMethodDescriptor(method),
                owner.isInterface()));
      }
    }
    throw new IllegalArgumentException(owner.getName() + " has no public method " + name);
  }

  CodeBuilder callStatic(String owner, String name, String descriptor) {
    return add(new MethodInsnNode(Opcodes.INVOKESTATIC, owner, name, descriptor));
  }

  /** Converts the top of the stack from {@code type} to {@code Object}. */
  CodeBuilder box(Type type) {
    if (Bytecode.isReference(type)) {
      return this;
    }
    String wrapper = getWrapperName(type);
    return callStatic(
        wrapper, "valueOf", Type.getMethodDescriptor(Type.getObjectType(wrapper), type));
  }

  /** Converts the top of the stack from {@code Object} to {@code type}. */
  CodeBuilder unbox(Type type) {
    if (Bytecode.isReference(type)) {
      return add(new TypeInsnNode(Opcodes.CHECKCAST, type.getInternalName()));
    }
    String wrapper = getWrapperName(type);
    return add(new TypeInsnNode(Opcodes.CHECKCAST, wrapper))
        .add(
            new MethodInsnNode(
                Opcodes.INVOKEVIRTUAL,
                wrapper,
                type.getClassName() + "Value",
                Type.getMethodDescriptor(type)));
  }

  static String getWrapperName(Type primitive) {
    Class<?> primitiveClass = Class.forPrimitiveName(primitive.getClassName());
    return Type.getInternalName(MethodType.methodType(primitiveClass).wrap().returnType());
  }
}
