package dev.tenure.core.value;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The synthetic instance fields of one class, in which Kotlin keeps captured variables and the
 * delegates of {@code by}. They have no stable names, and are never stored. Immutable.
 */
public final class HiddenFields {
  private static final ClassValue<HiddenFields> INSTANCES =
      new ClassValue<>() {
        @Override
        protected HiddenFields computeValue(Class<?> type) {
          return new HiddenFields(type);
        }
      };

  private final Class<?> type;
  private final List<Field> fields;

  private HiddenFields(Class<?> type) {
    this.type = type;
    // Bytecode enhancers declare their fields transient, and rewriting adds the link to a state.
    this.fields =
        Stream.<Class<?>>iterate(
                type,
                owner -> owner != null && !ClassCatalog.isJdkClass(owner),
                Class::getSuperclass)
            .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
            .filter(field -> field.isSynthetic() && !field.getName().startsWith("tenure$"))
            .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
            .toList();
  }

  public static HiddenFields of(Class<?> type) {
    return INSTANCES.get(type);
  }

  public boolean isEmpty() {
    return fields.isEmpty();
  }

  List<Field> listDelegateFields() {
    return fields.stream().filter(field -> field.getName().startsWith("$$delegate_")).toList();
  }

  /** Returns whether no constructor has a parameter that these fields could capture. */
  boolean areIndependentOfArguments() {
    return Arrays.stream(type.getDeclaredConstructors())
        .allMatch(constructor -> constructor.isSynthetic() || constructor.getParameterCount() == 0);
  }

  /** Returns why the class cannot be stored, and what to declare instead. */
  public String describeProblem() {
    return type.getName()
        + (type.isAnonymousClass() || type.isLocalClass()
            ? " is a local or anonymous class whose captured variables cannot be stored; declare a top-level class with properties"
            : " has a delegate or other state in a synthetic field, which cannot be stored; delegate to a val of the primary constructor, as in 'class A(private val b: B) : B by b'");
  }

  /**
   * Throws {@link InvalidValueException} if encoding {@code object} would lose state. A decoded
   * object has default values in these fields, so it can always be written back.
   */
  void requireDefaultValues(Object object) {
    for (Field field : fields) {
      Object defaultValue = Array.get(Array.newInstance(field.getType(), 1), 0);
      if (!Objects.equals(StaticConstants.readField(field, object), defaultValue)) {
        throw new InvalidValueException(describeProblem());
      }
    }
  }
}
