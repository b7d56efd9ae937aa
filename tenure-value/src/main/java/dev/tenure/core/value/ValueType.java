package dev.tenure.core.value;

import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.StringJoiner;

/**
 * A declared type in which type variables and wildcards are replaced by their arguments or bounds.
 *
 * @param arguments the type arguments, none for a raw type, or the component type of an array
 */
public record ValueType(Class<?> rawClass, List<ValueType> arguments) {
  private static final ValueType OBJECT = new ValueType(Object.class, List.of());

  /** Deeper arguments are erased, so that {@code record Nest<T>(Nest<List<T>> next)} is finite. */
  private static final int MAX_DEPTH = 8;

  /** Returns {@code type} with every type variable replaced by its bound. */
  public static ValueType of(Type type) {
    return OBJECT.resolveType(type);
  }

  /** Resolves {@code type}, which appears in the declaration of this type's class. */
  public ValueType resolveType(Type type) {
    return switch (type) {
      case Class<?> plain ->
          new ValueType(plain, plain.isArray() ? List.of(of(plain.getComponentType())) : List.of());
      case ParameterizedType generic ->
          limitDepth(
              (Class<?>) generic.getRawType(),
              Arrays.stream(generic.getActualTypeArguments()).map(this::resolveType).toList());
      case GenericArrayType array -> {
        ValueType component = resolveType(array.getGenericComponentType());
        yield limitDepth(component.rawClass.arrayType(), List.of(component));
      }
      case WildcardType wildcard -> resolveType(wildcard.getUpperBounds()[0]);
      case TypeVariable<?> variable -> resolveVariable(variable);
      default -> throw new IllegalArgumentException("unknown kind of type: " + type);
    };
  }

  private ValueType resolveVariable(TypeVariable<?> variable) {
    int index = Arrays.asList(rawClass.getTypeParameters()).indexOf(variable);
    Type bound = variable.getBounds()[0];
    ValueType erasure =
        resolveType(bound instanceof ParameterizedType generic ? generic.getRawType() : bound);
    ValueType argument = index >= 0 ? getArgument(index) : OBJECT;
    return erasure.rawClass.isAssignableFrom(argument.rawClass) ? argument : erasure;
  }

  private static ValueType limitDepth(Class<?> rawClass, List<ValueType> arguments) {
    ValueType type = new ValueType(rawClass, arguments);
    return type.getDepth() > MAX_DEPTH ? of(rawClass) : type;
  }

  private int getDepth() {
    return 1 + arguments.stream().mapToInt(ValueType::getDepth).max().orElse(0);
  }

  /** Returns the type argument at {@code index}, or {@code Object} for a raw type. */
  public ValueType getArgument(int index) {
    return index < arguments.size() ? arguments.get(index) : OBJECT;
  }

  /**
   * Returns the instance fields and their types: those of superclasses first, then by name.
   * Synthetic fields and those of JDK classes are omitted.
   */
  public SequencedMap<Field, ValueType> listFields() {
    if (ClassCatalog.isJdkClass(rawClass) || rawClass.isInterface()) {
      return new LinkedHashMap<>();
    }
    SequencedMap<Field, ValueType> fields =
        resolveType(rawClass.getGenericSuperclass()).listFields();
    Field[] declaredFields = rawClass.getDeclaredFields();
    Arrays.sort(declaredFields, Comparator.comparing(Field::getName));
    for (Field field : declaredFields) {
      if (!field.isSynthetic() && !Modifier.isStatic(field.getModifiers())) {
        fields.put(field, resolveType(field.getGenericType()));
      }
    }
    return fields;
  }

  @Override
  public String toString() {
    if (rawClass.isArray()) {
      return getArgument(0) + "[]";
    }
    StringJoiner joiner = new StringJoiner(", ", "<", ">").setEmptyValue("");
    arguments.forEach(argument -> joiner.add(argument.toString()));
    return rawClass.getSimpleName() + joiner;
  }
}
