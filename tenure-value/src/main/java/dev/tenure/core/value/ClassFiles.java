package dev.tenure.core.value;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Executable;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Reads and generates class files with ASM, since Java 21 has no API for that. */
public final class ClassFiles {
  private ClassFiles() {}

  /** Returns the class file with {@code internalName} in the loader of {@code referrer}, if any. */
  static byte @Nullable [] readClassFile(Class<?> referrer, String internalName) {
    try (InputStream input = referrer.getResourceAsStream("/" + internalName + ".class")) {
      return input == null ? null : input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the class file of " + internalName, e);
    }
  }

  /** {@code options} are those of {@link ClassReader#accept}. */
  public static ClassNode parseClass(byte[] classFile, int options) {
    ClassNode type = new ClassNode();
    new ClassReader(classFile).accept(type, options | ClassReader.SKIP_FRAMES);
    return type;
  }

  /** Returns {@code executable} with its debug information, or null without a class file. */
  public static @Nullable MethodNode findMethod(Executable executable) {
    ReachableCode.MethodName name = ReachableCode.MethodName.of(executable);
    byte[] classFile = readClassFile(executable.getDeclaringClass(), name.owner());
    return classFile == null ? null : findMethod(parseClass(classFile, 0), name);
  }

  static @Nullable MethodNode findMethod(ClassNode type, ReachableCode.MethodName name) {
    return type.methods.stream()
        .filter(method -> method.name.equals(name.name()) && method.desc.equals(name.descriptor()))
        .findFirst()
        .orElse(null);
  }

  /** Returns the code of {@code method} without labels and line numbers. */
  public static List<AbstractInsnNode> listInstructions(MethodNode method) {
    return Arrays.stream(method.instructions.toArray())
        .filter(instruction -> instruction.getOpcode() >= 0)
        .toList();
  }

  /** Defines a subclass in the package of {@code type}. Its methods must have no branches. */
  public static Class<?> defineSubclass(
      Class<?> type, String internalName, Consumer<ClassWriter> memberWriter) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    writer.visit(
        Opcodes.V21, Opcodes.ACC_PUBLIC, internalName, null, Type.getInternalName(type), null);
    memberWriter.accept(writer);
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .defineClass(writer.toByteArray());
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot define a subclass of " + type.getName(), e);
    }
  }
}
