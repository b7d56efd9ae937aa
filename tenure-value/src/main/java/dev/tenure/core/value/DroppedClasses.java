package dev.tenure.core.value;

import dev.tenure.Context;
import java.lang.invoke.MethodHandles;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Empty context classes that stand for dropped ones in a stored {@code Ref}, which then finds no
 * context and keeps its encoding. Each has the id of the dropped class. Thread-safe.
 */
final class DroppedClasses {
  private static final String NAME_PREFIX = DroppedClasses.class.getPackageName() + ".Dropped_";

  private static final Map<Integer, Class<?>> CLASSES_BY_ID = new ConcurrentHashMap<>();

  private DroppedClasses() {}

  static Class<?> getPlaceholder(int classId) {
    return CLASSES_BY_ID.computeIfAbsent(classId, DroppedClasses::definePlaceholder);
  }

  static boolean isPlaceholderName(String className) {
    return className.startsWith(NAME_PREFIX);
  }

  static int getClassId(Class<?> placeholder) {
    return HexFormat.fromHexDigits(placeholder.getName().substring(NAME_PREFIX.length()));
  }

  private static Class<?> definePlaceholder(int classId) {
    String name = NAME_PREFIX + HexFormat.of().toHexDigits(classId);
    ClassWriter writer = new ClassWriter(0);
    writer.visit(
        Opcodes.V21,
        Opcodes.ACC_PUBLIC | Opcodes.ACC_FINAL,
        name.replace('.', '/'),
        null,
        Type.getInternalName(Object.class),
        null);
    writer.visitAnnotation(Type.getDescriptor(Context.class), /* visible= */ true).visitEnd();
    try {
      return MethodHandles.lookup().defineClass(writer.toByteArray());
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot define " + name, e);
    }
  }
}
