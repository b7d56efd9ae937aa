package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Carries the simple fields that the JDK declares in an exception's class, such as the offset of a
 * {@code ParseException}. Some classes compute their message from them. Each is sent as its name
 * and its text, so a client with another JDK sets those that it has.
 */
final class JdkExceptionFields {
  private static final Map<Class<?>, Function<String, @Nullable Object>> PARSERS =
      Map.of(
          String.class, text -> text,
          int.class, Integer::valueOf,
          long.class, Long::valueOf,
          boolean.class, Boolean::valueOf,
          char.class, text -> text.charAt(0),
          Class.class, JdkExceptionFields::findJdkClass);

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return listFields(type);
        }
      };

  private JdkExceptionFields() {}

  static boolean hasFields(Class<?> type) {
    return !FIELDS.get(type).isEmpty();
  }

  static void writeFields(Throwable exception, ByteWriter output) {
    output.writeList(
        FIELDS.get(exception.getClass()),
        (field, writer) -> {
          Object value = accessField(field, exception, /* isWrite= */ false, null);
          String text =
              value instanceof Class<?> type
                  ? type.getName()
                  : value == null ? null : value.toString();
          ExceptionCodec.writeMessage(text, writer.writeString(describeField(field)));
        });
  }

  static void readFields(Throwable exception, ByteReader input) {
    Map<String, @Nullable String> texts = new HashMap<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      texts.put(input.readString(), ExceptionCodec.readMessage(input));
    }
    for (Field field : FIELDS.get(exception.getClass())) {
      String name = describeField(field);
      if (texts.containsKey(name)) {
        String text = texts.get(name);
        Object value =
            text == null ? null : Objects.requireNonNull(PARSERS.get(field.getType())).apply(text);
        accessField(field, exception, /* isWrite= */ true, value);
      }
    }
  }

  /** Returns the JDK's class {@code name} without initializing it, or null. */
  static @Nullable Class<?> findJdkClass(String name) {
    try {
      return Class.forName(name, false, ClassLoader.getPlatformClassLoader());
    } catch (ClassNotFoundException unused) {
      return null;
    }
  }

  private static List<Field> listFields(Class<?> exceptionClass) {
    List<Field> fields = new ArrayList<>();
    boolean isMessageComputed = false;
    for (Class<?> type = exceptionClass; type != Object.class; type = type.getSuperclass()) {
      if (ClassCatalog.isJdkClass(type)) {
        isMessageComputed |= ExceptionCodec.computesMessage(type);
        // The only such field of Throwable is the message, which is otherwise sent already.
        if (type != Throwable.class || isMessageComputed) {
          Arrays.stream(type.getDeclaredFields())
              .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
              .filter(field -> PARSERS.containsKey(field.getType()))
              .sorted(Comparator.comparing(Field::getName))
              .forEach(fields::add);
        }
      }
    }
    return fields;
  }

  private static String describeField(Field field) {
    return field.getDeclaringClass().getSimpleName()
        + "."
        + field.getName()
        + ":"
        + field.getType().getSimpleName();
  }

  private static @Nullable Object accessField(
      Field field, Throwable exception, boolean isWrite, @Nullable Object value) {
    MethodHandles.Lookup lookup = Instances.createTrustedLookup();
    Class<?> owner = field.getDeclaringClass();
    try {
      return isWrite
          ? lookup.findSetter(owner, field.getName(), field.getType()).invoke(exception, value)
          : lookup.findGetter(owner, field.getName(), field.getType()).invoke(exception);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot access " + field, e);
    }
  }
}
