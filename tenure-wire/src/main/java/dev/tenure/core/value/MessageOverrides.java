package dev.tenure.core.value;

import static java.lang.constant.ConstantDescs.CD_String;

import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Modifier;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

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
    ClassDesc name = ClassDesc.of(type.getName() + "$Remote" + CLASS_COUNT.incrementAndGet());
    byte[] classFile =
        ClassFile.of()
            .build(
                name,
                builder ->
                    builder
                        .withFlags(ClassFile.ACC_PUBLIC)
                        .withSuperclass(ClassDesc.of(type.getName()))
                        .withField(
                            MESSAGE_FIELD,
                            CD_String,
                            ClassFile.ACC_PUBLIC | ClassFile.ACC_SYNTHETIC)
                        .withMethodBody(
                            "getMessage",
                            MethodTypeDesc.of(CD_String),
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.aload(0).getfield(name, MESSAGE_FIELD, CD_String).areturn()));
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup()).defineClass(classFile);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot define a subclass of " + type.getName(), e);
    }
  }
}
