package dev.tenure.core.value;

import java.lang.reflect.Modifier;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Generates exception subclasses whose {@code getMessage} returns a given text, for a client that
 * lacks the contexts or the cause from which the application computes it. Thread-safe.
 */
public final class MessageOverrides {
  private static final String MESSAGE_FIELD = "remote$message";

  /** Racing threads may each define a subclass, so each gets its own name. */
  private static final AtomicInteger CLASS_COUNT = new AtomicInteger();

  private static final ClassValue<Class<?>> SUBCLASSES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> type) {
          return defineSubclass(type);
        }
      };

  private MessageOverrides() {}

  /** Returns whether a client can give an exception of {@code type} any message. */
  public static boolean canOverrideMessage(Class<?> type) {
    try {
      int modifiers = type.getModifiers() | type.getMethod("getMessage").getModifiers();
      return !Modifier.isFinal(modifiers) && !type.isSealed();
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(type + " is not an exception class", e);
    }
  }

  /** Returns an instance of a subclass of {@code type} that has only its {@code message} set. */
  static Throwable allocateException(Class<?> type, @Nullable String message) {
    Throwable exception = Instances.allocateException(SUBCLASSES.get(type), message);
    try {
      exception.getClass().getField(MESSAGE_FIELD).set(exception, message);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot set the message of " + type.getName(), e);
    }
    return exception;
  }

  private static Class<?> defineSubclass(Class<?> type) {
    String name = Type.getInternalName(type) + "$Remote" + CLASS_COUNT.incrementAndGet();
    String text = String.class.descriptorString();
    return ClassFiles.defineSubclass(
        type,
        name,
        writer -> {
          writer.visitField(
              Opcodes.ACC_PUBLIC | Opcodes.ACC_SYNTHETIC, MESSAGE_FIELD, text, null, null);
          MethodVisitor code =
              writer.visitMethod(Opcodes.ACC_PUBLIC, "getMessage", "()" + text, null, null);
          code.visitVarInsn(Opcodes.ALOAD, 0);
          code.visitFieldInsn(Opcodes.GETFIELD, name, MESSAGE_FIELD, text);
          code.visitInsn(Opcodes.ARETURN);
          code.visitMaxs(0, 0);
        });
  }
}
