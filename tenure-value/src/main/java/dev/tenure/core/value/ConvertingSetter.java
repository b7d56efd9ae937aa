package dev.tenure.core.value;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A setter whose parameter takes the value of its field in another type: as text, as another
 * numeric type, or as another container of the same elements. Immutable.
 *
 * @param isScalar whether the conversion can lose information, or the setter can interpret the
 *     value differently, so that the caller must compare the field with the input
 */
record ConvertingSetter(Method method, UnaryOperator<Object> conversion, boolean isScalar) {
  private static final Map<Class<?>, UnaryOperator<Object>> NUMBER_CONVERSIONS =
      Map.of(
          Byte.class, value -> ((Number) value).byteValue(),
          Short.class, value -> ((Number) value).shortValue(),
          Integer.class, value -> ((Number) value).intValue(),
          Long.class, value -> ((Number) value).longValue(),
          Float.class, value -> ((Number) value).floatValue(),
          Double.class, value -> ((Number) value).doubleValue());

  /** Returns null if none of {@code setters} can take the value of {@code field}. */
  static @Nullable ConvertingSetter selectSetter(Field field, List<Method> setters) {
    ValueType fieldType = ValueType.of(field.getGenericType());
    for (Method method : setters.stream().sorted(Comparator.comparing(Method::toString)).toList()) {
      boolean isScalar = !Collection.class.isAssignableFrom(field.getType());
      ValueType parameterType = ValueType.of(method.getGenericParameterTypes()[0]);
      UnaryOperator<Object> conversion =
          isScalar
              ? findScalarConversion(fieldType, parameterType)
              : findContainerConversion(fieldType.getArgument(0), parameterType);
      if (conversion != null) {
        method.setAccessible(true);
        return new ConvertingSetter(method, conversion, isScalar);
      }
    }
    return null;
  }

  /** An omitted member arrives as null, empty or zero, and {@code field} gets that value. */
  void setValue(Object object, Field field, @Nullable Object value)
      throws ReflectiveOperationException {
    if (value == null || value.equals(Optional.empty())) {
      field.set(object, value);
      return;
    }
    method.invoke(object, conversion.apply(value));
    if (method.getParameterTypes()[0] == String.class
        && field.getType().isPrimitive()
        && value.equals(Array.get(Array.newInstance(field.getType(), 1), 0))) {
      field.set(object, value);
    }
  }

  private static @Nullable UnaryOperator<Object> findScalarConversion(
      ValueType fieldType, ValueType parameterType) {
    Class<?> fieldClass = fieldType.rawClass();
    Class<?> parameterClass = parameterType.rawClass();
    Class<?> boxedClass = InputConstructor.box(fieldClass);
    if (fieldClass == Optional.class) {
      return parameterType.equals(fieldType.getArgument(0))
          ? value -> ((Optional<?>) value).orElseThrow()
          : null;
    } else if (parameterClass != String.class) {
      return Number.class.isAssignableFrom(boxedClass)
          ? NUMBER_CONVERSIONS.get(InputConstructor.box(parameterClass))
          : null;
    } else if (fieldClass.isEnum()) {
      return value -> ((Enum<?>) value).name();
    }
    boolean isContainer = fieldClass.isArray() || Map.class.isAssignableFrom(fieldClass);
    return ClassCatalog.isJdkClass(boxedClass) && !isContainer ? Object::toString : null;
  }

  private static @Nullable UnaryOperator<Object> findContainerConversion(
      ValueType elementType, ValueType parameterType) {
    Class<?> parameterClass = parameterType.rawClass();
    if (parameterClass.isArray()) {
      Class<?> componentClass = parameterClass.getComponentType();
      return InputConstructor.box(componentClass).isAssignableFrom(elementType.rawClass())
          ? value -> createArray(componentClass, (Collection<?>) value)
          : null;
    } else if (!parameterType.getArgument(0).equals(elementType)) {
      return null;
    } else if (parameterClass == Set.class) {
      return value -> createSet((Collection<?>) value);
    }
    return parameterClass == List.class ? value -> new ArrayList<>((Collection<?>) value) : null;
  }

  private static Object createSet(Collection<?> elements) {
    Set<?> set = new LinkedHashSet<>(elements);
    if (set.size() < elements.size()) {
      throw new InvalidValueException(
          "a list repeats an element, which its setter's Set would drop; give the setter the type of its field");
    }
    return set;
  }

  private static Object createArray(Class<?> componentClass, Collection<?> elements) {
    Object array = Array.newInstance(componentClass, elements.size());
    int index = 0;
    for (Object element : elements) {
      Array.set(array, index++, element);
    }
    return array;
  }
}
