package dev.tenure.client;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.tenure.core.value.ContextReads;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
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

/**
 * Generates the subclass of a context class that {@link Placeholders} instantiates. Its methods
 * throw, since they would read fields that are not set. The exceptions are a getter of the id, and
 * {@code equals}, {@code hashCode} and {@code toString}, which go to the object in {@link
 * #IDENTITY_FIELD}.
 */
final class PlaceholderClasses {
  static final String IDENTITY_FIELD = "placeholder$identity";

  private record Signature(String name, MethodTypeDesc type) {
    static Signature of(Method method) {
      return new Signature(
          method.getName(),
          MethodType.methodType(method.getReturnType(), method.getParameterTypes())
              .describeConstable()
              .orElseThrow());
    }
  }

  private static final Set<Signature> IDENTITY_METHODS =
      Set.of(
          new Signature("equals", MethodTypeDesc.ofDescriptor("(Ljava/lang/Object;)Z")),
          new Signature("hashCode", MethodTypeDesc.ofDescriptor("()I")),
          new Signature("toString", MethodTypeDesc.of(CD_String)));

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
    ClassDesc name = ClassDesc.of(type.getName() + "$Placeholder" + CLASS_COUNT.incrementAndGet());
    Map<Signature, Method> methods = listStatefulMethods(type, idField);
    byte[] classFile =
        ClassFile.of()
            .build(
                name,
                builder -> {
                  builder.withSuperclass(ClassDesc.of(type.getName()));
                  builder.withField(IDENTITY_FIELD, CD_Object, ClassFile.ACC_PRIVATE);
                  overrideMethods(builder, name, methods);
                });
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup()).defineClass(classFile);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot define a subclass of " + type.getName(), e);
    }
  }

  private static void overrideMethods(
      ClassBuilder builder, ClassDesc name, Map<Signature, Method> methods) {
    for (Signature signature : IDENTITY_METHODS) {
      Method method = methods.get(signature);
      if (method == null || !Modifier.isFinal(method.getModifiers())) {
        builder.withMethodBody(
            signature.name(),
            signature.type(),
            ClassFile.ACC_PUBLIC,
            code -> emitDelegation(code, name, signature));
      }
    }
    methods.forEach((signature, method) -> {
      if (!IDENTITY_METHODS.contains(signature) && !Modifier.isFinal(method.getModifiers())) {
        builder.withMethodBody(
            signature.name(),
            signature.type(),
            ClassFile.ACC_PUBLIC,
            code -> emitThrow(code, method));
      }
    });
  }

  private static void emitDelegation(CodeBuilder code, ClassDesc name, Signature signature) {
    code.aload(0).getfield(name, IDENTITY_FIELD, CD_Object);
    if (signature.type().parameterCount() > 0) {
      code.aload(1);
    }
    code.invokevirtual(CD_Object, signature.name(), signature.type())
        .return_(TypeKind.from(signature.type().returnType()));
  }

  private static void emitThrow(CodeBuilder code, Method method) {
    ClassDesc exception = ClassDesc.of(IllegalStateException.class.getName());
    String className = method.getDeclaringClass().getSimpleName();
    code.new_(exception)
        .dup()
        .loadConstant(
            "this %s is a placeholder without state; use client.call(ref, %s::%s)"
                .formatted(className, className, method.getName()))
        .invokespecial(exception, INIT_NAME, MethodTypeDesc.of(CD_void, CD_String))
        .athrow();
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
    List<Instruction> code = readInstructions(method);
    return code.size() == 3
        && code.get(0).opcode() == Opcode.ALOAD_0
        && code.get(1) instanceof FieldInstruction read
        && read.opcode() == Opcode.GETFIELD
        && read.name().equalsString(idField.getName());
  }

  private static List<Instruction> readInstructions(Method method) {
    Class<?> owner = method.getDeclaringClass();
    String resourceName = "/" + owner.getName().replace('.', '/') + ".class";
    try (InputStream input = owner.getResourceAsStream(resourceName)) {
      if (input == null) {
        return List.of();
      }
      Signature signature = Signature.of(method);
      return ClassFile.of().parse(input.readAllBytes()).methods().stream()
          .filter(model ->
              signature.equals(
                  new Signature(model.methodName().stringValue(), model.methodTypeSymbol())))
          .flatMap(model -> model.code().stream())
          .flatMap(code -> code.elementStream())
          .filter(Instruction.class::isInstance)
          .map(Instruction.class::cast)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + resourceName, e);
    }
  }
}
