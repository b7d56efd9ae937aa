package dev.tenure.client;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.tenure.core.value.ClassFiles;
import dev.tenure.core.value.ContextReads;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Generates the subclass of a context class that {@link Placeholders} instantiates. Its methods
 * throw, since they would read fields that are not set. The exceptions are a getter of the id, and
 * {@code equals}, {@code hashCode} and {@code toString}, which go to the object in {@link
 * #IDENTITY_FIELD}.
 */
final class PlaceholderClasses {
  static final String IDENTITY_FIELD = "placeholder$identity";

  private record Signature(String name, String descriptor) {
    static Signature of(Method method) {
      return new Signature(method.getName(), Type.getMethodDescriptor(method));
    }
  }

  private static final String OBJECT_DESCRIPTOR = Object.class.descriptorString();

  private static final Set<Signature> IDENTITY_METHODS =
      Set.of(
          new Signature("equals", "(Ljava/lang/Object;)Z"),
          new Signature("hashCode", "()I"),
          new Signature("toString", "()Ljava/lang/String;"));

  /** Racing threads may each define a subclass, so each gets its own name. */
  private static final AtomicInteger CLASS_COUNT = new AtomicInteger();

  private PlaceholderClasses() {}

  /** Returns how a caller could read an unset field of a placeholder of {@code type}, if at all. */
  static @Nullable String findUnguardedMember(Class<?> type, Field idField) {
    for (Class<?> owner = type; owner != Object.class; owner = owner.getSuperclass()) {
      for (Field field : owner.getDeclaredFields()) {
        if ((field.getModifiers() & (Modifier.STATIC | Modifier.PRIVATE)) == 0
            && !field.equals(idField)) {
          return "the field " + field.getName() + " is not private";
        }
      }
      Field readField = ContextReads.findFieldReadInNest(owner);
      if (readField != null) {
        return "a static member or a nested or enclosing class reads the field "
            + readField.getName();
      }
    }
    for (Method method : listStatefulMethods(type, idField).values()) {
      if (Modifier.isFinal(type.getModifiers())) {
        return "the class " + type.getSimpleName() + " is final";
      } else if (Modifier.isFinal(method.getModifiers())) {
        return "the method " + method.getName() + " is final";
      }
    }
    return null;
  }

  static Class<?> defineSubclass(Class<?> type, Field idField) {
    String name = Type.getInternalName(type) + "$Placeholder" + CLASS_COUNT.incrementAndGet();
    return ClassFiles.defineSubclass(
        type,
        name,
        writer -> {
          writer.visitField(Opcodes.ACC_PRIVATE, IDENTITY_FIELD, OBJECT_DESCRIPTOR, null, null);
          overrideMethods(writer, name, listStatefulMethods(type, idField));
        });
  }

  private static void overrideMethods(
      ClassWriter writer, String name, Map<Signature, Method> methods) {
    for (Signature signature : IDENTITY_METHODS) {
      Method method = methods.get(signature);
      if (method == null || !Modifier.isFinal(method.getModifiers())) {
        emitDelegation(startMethod(writer, signature), name, signature);
      }
    }
    methods.forEach((signature, method) -> {
      if (!IDENTITY_METHODS.contains(signature) && !Modifier.isFinal(method.getModifiers())) {
        emitThrow(startMethod(writer, signature), method);
      }
    });
  }

  private static MethodVisitor startMethod(ClassWriter writer, Signature signature) {
    return writer.visitMethod(
        Opcodes.ACC_PUBLIC, signature.name(), signature.descriptor(), null, null);
  }

  private static void emitDelegation(MethodVisitor code, String name, Signature signature) {
    code.visitVarInsn(Opcodes.ALOAD, 0);
    code.visitFieldInsn(Opcodes.GETFIELD, name, IDENTITY_FIELD, OBJECT_DESCRIPTOR);
    if (Type.getArgumentTypes(signature.descriptor()).length > 0) {
      code.visitVarInsn(Opcodes.ALOAD, 1);
    }
    code.visitMethodInsn(
        Opcodes.INVOKEVIRTUAL, "java/lang/Object", signature.name(), signature.descriptor(), false);
    code.visitInsn(Type.getReturnType(signature.descriptor()).getOpcode(Opcodes.IRETURN));
    code.visitMaxs(0, 0);
  }

  private static void emitThrow(MethodVisitor code, Method method) {
    String exception = Type.getInternalName(IllegalStateException.class);
    String className = method.getDeclaringClass().getSimpleName();
    code.visitTypeInsn(Opcodes.NEW, exception);
    code.visitInsn(Opcodes.DUP);
    code.visitLdcInsn(
        "this %s is a placeholder without state; use client.call(ref, %s::%s)"
            .formatted(className, className, method.getName()));
    code.visitMethodInsn(
        Opcodes.INVOKESPECIAL, exception, INIT_NAME, "(Ljava/lang/String;)V", false);
    code.visitInsn(Opcodes.ATHROW);
    code.visitMaxs(0, 0);
  }

  /**
   * Returns the application's methods that a caller can reach, without those that return the id.
   */
  private static Map<Signature, Method> listStatefulMethods(Class<?> type, Field idField) {
    Map<Signature, Method> methods = new HashMap<>();
    for (Class<?> owner = type; owner != Object.class; owner = owner.getSuperclass()) {
      Arrays.stream(owner.getDeclaredMethods())
          .filter(method -> (method.getModifiers() & (Modifier.STATIC | Modifier.PRIVATE)) == 0)
          .filter(method -> !method.isBridge())
          .forEach(method -> methods.putIfAbsent(Signature.of(method), method));
    }
    methods.values().removeIf(method -> isIdGetter(method, idField));
    return methods;
  }

  /** Returns whether the whole body of {@code method} is {@code return id;}. */
  private static boolean isIdGetter(Method method, Field idField) {
    if (method.getReturnType() != String.class || method.getParameterCount() > 0) {
      return false;
    }
    MethodNode node = ClassFiles.findMethod(method);
    List<AbstractInsnNode> code = node == null ? List.of() : ClassFiles.listInstructions(node);
    return code.size() == 3
        && code.get(0).getOpcode() == Opcodes.ALOAD
        && code.get(1) instanceof FieldInsnNode read
        && read.getOpcode() == Opcodes.GETFIELD
        && read.name.equals(idField.getName());
  }
}
