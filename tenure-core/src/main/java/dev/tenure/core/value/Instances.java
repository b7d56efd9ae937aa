package dev.tenure.core.value;

import java.lang.reflect.Constructor;
import org.jspecify.annotations.Nullable;

/** Creates objects without running the constructors of their class, as Java serialization does. */
public final class Instances {
  private static final ClassValue<Constructor<?>> ALLOCATORS =
      new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> type) {
          try {
            Constructor<?> inherited =
                Throwable.class.isAssignableFrom(type)
                    ? Throwable.class.getConstructor(String.class)
                    : Object.class.getConstructor();
            // The JDK exports this class for serialization libraries, but naming it in source code
            // causes a compiler warning that cannot be suppressed.
            Class<?> factoryClass = Class.forName("sun.reflect.ReflectionFactory");
            Object factory = factoryClass.getMethod("getReflectionFactory").invoke(null);
            return (Constructor<?>)
                factoryClass
                    .getMethod("newConstructorForSerialization", Class.class, Constructor.class)
                    .invoke(factory, type, inherited);
          } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot create an allocator for " + type.getName(), e);
          }
        }
      };

  private Instances() {}

  /** Returns an instance of the concrete class {@code type} whose fields have default values. */
  public static <T> T allocate(Class<T> type) {
    return type.cast(invokeConstructor(ALLOCATORS.get(type)));
  }

  /** Returns an exception of {@code type} that has only its {@code message} set. */
  static Throwable allocateException(Class<?> type, @Nullable String message) {
    return (Throwable) invokeConstructor(ALLOCATORS.get(type), message);
  }

  /** Invokes {@code constructor}, and rethrows the unchecked exceptions that it throws. */
  static Object invokeConstructor(Constructor<?> constructor, @Nullable Object... arguments) {
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      } else if (e.getCause() instanceof Error cause) {
        throw cause;
      }
      throw new IllegalStateException("cannot invoke " + constructor, e);
    }
  }
}
