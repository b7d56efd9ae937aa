package dev.tenure.core.value;

import dev.tenure.Context;
import dev.tenure.Ref;
import dev.tenure.StoredAs;
import dev.tenure.core.unit.ContextKey;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The names and 32-bit ids under which classes, fields and methods are stored and sent. */
public final class StoredNames {
  /** {@code rootId} is 0 for a class that is not a context class. */
  private record ClassIds(int id, int rootId) {}

  private static final ClassValue<ClassIds> CLASS_IDS =
      new ClassValue<>() {
        @Override
        protected ClassIds computeValue(Class<?> type) {
          if (DroppedClasses.isPlaceholderName(type.getName())) {
            return new ClassIds(DroppedClasses.getClassId(type), DroppedClasses.getClassId(type));
          }
          boolean isContext = !type.isInterface() && type.isAnnotationPresent(Context.class);
          return new ClassIds(
              computeId(getStoredName(type)),
              isContext ? computeId(getStoredName(getRootClass(type))) : 0);
        }
      };

  private StoredNames() {}

  /**
   * Returns the FNV-1a hash of {@code storedName}, outside the ids of system contexts. Stored data
   * depends on this function.
   */
  public static int computeId(String storedName) {
    int hash = 0x811C9DC5;
    for (int index = 0; index < storedName.length(); index++) {
      hash = (hash ^ storedName.charAt(index)) * 0x01000193;
    }
    return hash >= 0 && hash <= ContextKey.MAX_SYSTEM_CLASS_ID ? ~hash : hash;
  }

  public static String getStoredName(Class<?> type) {
    if (type.isArray()) {
      return getStoredName(type.getComponentType()) + "[]";
    }
    StoredAs storedAs = type.getAnnotation(StoredAs.class);
    return storedAs == null ? type.getName() : storedAs.value();
  }

  /** Returns the stored name of a field, record component or enum constant. */
  public static String getStoredName(Field field) {
    StoredAs storedAs = field.getAnnotation(StoredAs.class);
    if (storedAs != null) {
      return storedAs.value();
    }
    // Kotlin numbers the fields of each class's delegates from 0.
    return field.isSynthetic() && declaresField(field.getDeclaringClass().getSuperclass(), field)
        ? getStoredName(field.getDeclaringClass()) + field.getName()
        : field.getName();
  }

  private static boolean declaresField(@Nullable Class<?> type, Field field) {
    return type != null
        && (Arrays.stream(type.getDeclaredFields())
                .anyMatch(other -> other.getName().equals(field.getName()))
            || declaresField(type.getSuperclass(), field));
  }

  /** Returns the stored name of a method, or {@code new} for a constructor. */
  public static String getStoredName(Executable executable) {
    StoredAs storedAs = executable.getAnnotation(StoredAs.class);
    if (storedAs != null) {
      return storedAs.value();
    }
    return executable instanceof Method ? executable.getName() : "new";
  }

  /** Returns the stored names of the constants of {@code enumClass}, in declaration order. */
  public static List<String> listConstantNames(Class<?> enumClass) {
    Map<String, String> storedNames =
        Arrays.stream(enumClass.getDeclaredFields())
            .collect(Collectors.toMap(Field::getName, StoredNames::getStoredName));
    return Arrays.stream(enumClass.getEnumConstants())
        .map(constant -> Objects.requireNonNull(storedNames.get(((Enum<?>) constant).name())))
        .toList();
  }

  /** Returns the name of {@code field} in messages, such as {@code Course.sections}. */
  public static String describeField(Field field) {
    return field.getDeclaringClass().getSimpleName() + "." + field.getName();
  }

  /** Returns the message for two declarations whose ids are equal. */
  public static String describeCollision(String first, String second) {
    return first
        + " and "
        + second
        + " have the same stored id; rename one, or give it another @StoredAs name";
  }

  public static int getClassId(Class<?> type) {
    return CLASS_IDS.get(type).id();
  }

  public static boolean isContextClass(Class<?> type) {
    return getRootClassId(type) != 0;
  }

  /** Returns the topmost context class of the context class {@code type}. */
  public static Class<?> getRootClass(Class<?> type) {
    return Ref.of(type, "").getRootClass();
  }

  /** Returns the id of the topmost context class of {@code type}, or 0 if it has none. */
  public static int getRootClassId(Class<?> type) {
    return CLASS_IDS.get(type).rootId();
  }

  public static ContextKey getContextKey(Ref<?> ref) {
    return new ContextKey(getRootClassId(ref.getType()), ref.getId());
  }
}
