package dev.tenure.core.value;

import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates objects without running the constructors of their class, as Java serialization does. */
public final class Instances {
  private static final ClassValue<Constructor<?>> ALLOCATORS =
      new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> type) {
          return Throwable.class.isAssignableFrom(type)
              ? createAllocator(type, Throwable.class, String.class)
              : createAllocator(type, Object.class);
        }
      };

  /** Initialized on first use, since it depends on a private constructor and is rarely needed. */
  private static final class Lookups {
    static final Constructor<?> CONSTRUCTOR =
        createAllocator(
            MethodHandles.Lookup.class,
            MethodHandles.Lookup.class,
            Class.class,
            Class.class,
            int.class);
  }

  /** Initialized on first use, like {@link Lookups}. */
  private static final class ZonedTimes {
    static final Constructor<?> CONSTRUCTOR =
        createAllocator(
            ZonedDateTime.class,
            ZonedDateTime.class,
            LocalDateTime.class,
            ZoneOffset.class,
            ZoneId.class);
  }

  private Instances() {}

  /** Returns an instance of the concrete class {@code type} whose fields have default values. */
  public static <T> T allocate(Class<T> type) {
    return type.cast(invokeConstructor(ALLOCATORS.get(type)));
  }

  /** Returns an exception of {@code type} that has only its {@code message} set. */
  static Throwable allocateException(Class<?> type, @Nullable String message) {
    return (Throwable) invokeConstructor(ALLOCATORS.get(type), message);
  }

  /** Returns a record of a class that is not rewritten, with {@code values} in {@code fields}. */
  static Object allocateRecord(Class<?> type, List<Field> fields, @Nullable Object[] values) {
    Object record = allocate(type);
    try {
      for (int index = 0; index < values.length; index++) {
        Field field = fields.get(index);
        createTrustedLookup()
            .findSetter(type, field.getName(), field.getType())
            .invoke(record, values[index]);
      }
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot assign the components of " + type.getName(), e);
    }
    return record;
  }

  /** Returns a time with the offset of {@code time}, even if the rules of {@code zone} differ. */
  static ZonedDateTime allocateZonedTime(OffsetDateTime time, ZoneId zone) {
    return (ZonedDateTime)
        invokeConstructor(ZonedTimes.CONSTRUCTOR, time.toLocalDateTime(), time.getOffset(), zone);
  }

  /** Reflection refuses to assign the fields of a record, and this lookup does not. */
  static MethodHandles.Lookup createTrustedLookup() {
    int trustedMode = -1;
    return (MethodHandles.Lookup)
        invokeConstructor(Lookups.CONSTRUCTOR, Object.class, null, trustedMode);
  }

  /**
   * Returns a constructor that allocates a {@code type} and runs a constructor of {@code owner}.
   */
  private static Constructor<?> createAllocator(
      Class<?> type, Class<?> owner, Class<?>... parameterTypes) {
    try {
      // The JDK exports this class for serialization libraries, but naming it in source code
      // causes a compiler warning that cannot be suppressed.
      Class<?> factoryClass = Class.forName("sun.reflect.ReflectionFactory");
      Object factory = factoryClass.getMethod("getReflectionFactory").invoke(null);
      return (Constructor<?>)
          factoryClass
              .getMethod("newConstructorForSerialization", Class.class, Constructor.class)
              .invoke(factory, type, owner.getDeclaredConstructor(parameterTypes));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot create an allocator for " + type.getName(), e);
    }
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
