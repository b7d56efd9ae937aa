package dev.tenure.core.schema;

import dev.tenure.Indexed;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.StoredNames;
import java.lang.reflect.Field;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The index of an {@link Indexed} field, within one class hierarchy. It holds each value as its
 * text.
 *
 * @param id that of the hierarchy's topmost context class, followed by that of the field's
 *     declaration
 */
public record IndexModel(long id, FieldModel field, boolean isUnique) {
  private static final Set<Class<?>> TYPES =
      Set.of(String.class, UUID.class, int.class, Integer.class, long.class, Long.class);

  /** Returns null if {@code field} of the context class {@code model} has no index. */
  public static @Nullable IndexModel findIndex(ClassModel model, FieldModel field) {
    Indexed indexed = field.getField().getAnnotation(Indexed.class);
    if (indexed == null) {
      return null;
    }
    int declarationId =
        StoredNames.computeId(
            StoredNames.getStoredName(field.getField().getDeclaringClass()) + "." + field.getId());
    long id = (long) model.getRootId() << Integer.SIZE | Integer.toUnsignedLong(declarationId);
    return new IndexModel(id, field, indexed.unique());
  }

  /** Throws {@link InvalidValueException} if {@code field} has an index and cannot have one. */
  static void checkField(Field field, FieldKind kind) {
    if (field.isAnnotationPresent(Indexed.class)
        && (kind == FieldKind.ID || !TYPES.contains(field.getType()))) {
      throw new InvalidValueException(
          "an @Indexed field must be a String, UUID, int, long, Integer or Long, and not the @Id");
    }
  }

  public static int getRootId(long indexId) {
    return (int) (indexId >> Integer.SIZE);
  }

  /** Returns the text of a value that a caller looks for, or throws if no field can have it. */
  public static String formatValue(@Nullable Object value) {
    if (value == null || !TYPES.contains(value.getClass())) {
      throw new IllegalArgumentException(
          "expected a String, UUID, Integer or Long to look up, got "
              + (value == null ? null : value.getClass().getName()));
    }
    return value.toString();
  }

  /** Returns {@code text} as the index holds it, or throws if it is no value of the field. */
  public String normalizeText(String text) {
    Class<?> type = field.getField().getType();
    try {
      if (type == UUID.class) {
        return UUID.fromString(text).toString();
      }
      return type == String.class ? text : Long.toString(Long.parseLong(text));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          field + " is of type " + type.getSimpleName() + ", got '" + text + "'", e);
    }
  }
}
