package dev.tenure.core.value;

import java.io.IOException;
import java.io.ObjectOutput;
import java.io.ObjectOutputStream;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the private fields of a JDK object that belong to its serialized form. That form is a
 * specified part of the JDK, and reading it needs no {@code --add-opens}.
 */
final class SerialFields extends ObjectOutputStream {
  private static final ClassValue<MethodHandle> FIELD_WRITERS =
      new ClassValue<>() {
        @Override
        protected MethodHandle computeValue(Class<?> type) {
          try {
            // Naming this exported class in source code causes a warning that cannot be suppressed.
            Class<?> factoryClass = Class.forName("sun.reflect.ReflectionFactory");
            return (MethodHandle)
                factoryClass
                    .getMethod("defaultWriteObjectForSerialization", Class.class)
                    .invoke(factoryClass.getMethod("getReflectionFactory").invoke(null), type);
          } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot read the fields of " + type.getName(), e);
          }
        }
      };

  private final String fieldName;
  private @Nullable Object fieldValue;

  private SerialFields(String fieldName) throws IOException {
    this.fieldName = fieldName;
  }

  /** Returns the reference or {@code boolean} field {@code name} that {@code owner} declares. */
  static @Nullable Object readField(Class<?> owner, String name, Object object) {
    try {
      SerialFields fields = new SerialFields(name);
      FIELD_WRITERS.get(owner).invoke(object, fields);
      return fields.fieldValue;
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read " + owner.getName() + "." + name, e);
    }
  }

  /** Like {@link #readField}, for a field that is never null. */
  static Object requireField(Class<?> owner, String name, Object object) {
    return Objects.requireNonNull(readField(owner, name, object), name);
  }

  /** Returns the JDK's class {@code name}, which may be private. */
  static Class<?> loadClass(String name) {
    try {
      return Class.forName(name);
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("the JDK has no class " + name, e);
    }
  }

  @Override
  public PutField putFields() {
    return new PutField() {
      @Override
      public void put(String name, @Nullable Object value) {
        if (name.equals(fieldName)) {
          fieldValue = value;
        }
      }

      @Override
      public void put(String name, boolean value) {
        put(name, Boolean.valueOf(value));
      }

      @Override
      public void put(String name, byte value) {}

      @Override
      public void put(String name, char value) {}

      @Override
      public void put(String name, short value) {}

      @Override
      public void put(String name, int value) {}

      @Override
      public void put(String name, long value) {}

      @Override
      public void put(String name, float value) {}

      @Override
      public void put(String name, double value) {}

      @Override
      @SuppressWarnings({"deprecation", "removal"}) // The method is abstract.
      public void write(ObjectOutput output) {}
    };
  }

  @Override
  public void writeFields() {}
}
