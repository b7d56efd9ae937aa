package dev.tenure.core.value;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Carries type arguments up and down a class hierarchy. */
public final class TypeArguments {
  private TypeArguments() {}

  /**
   * Returns {@code superclass} with the arguments that {@code type} gives it: {@code
   * Repository<Long, String>} for {@code Users extends Repository<Long, String>}.
   */
  public static ValueType resolveSupertype(ValueType type, Class<?> superclass) {
    return type.rawClass() == superclass
        ? type
        : resolveSupertype(
            type.resolveType(findDirectSupertype(type.rawClass(), superclass)), superclass);
  }

  /**
   * Returns {@code subclass} with the arguments that follow from its being a {@code type}: {@code
   * Some<Long>} for an {@code Option<Long>}.
   */
  static ValueType inferSubtype(ValueType type, Class<?> subclass) {
    if (type.rawClass() == subclass) {
      return type;
    } else if (type.arguments().isEmpty() || subclass.getTypeParameters().length == 0) {
      return ValueType.of(subclass);
    }
    List<Type> variables = List.of(subclass.getTypeParameters());
    List<ValueType> arguments = new ArrayList<>(variables.stream().map(ValueType::of).toList());
    Type supertype = findDirectSupertype(subclass, type.rawClass());
    bindVariables(
        supertype, inferSubtype(type, ValueType.of(supertype).rawClass()), variables, arguments);
    return new ValueType(subclass, List.copyOf(arguments));
  }

  /** Sets the {@code arguments} of the {@code variables} that occur in {@code pattern}. */
  private static void bindVariables(
      Type pattern, ValueType type, List<Type> variables, List<ValueType> arguments) {
    if (variables.contains(pattern)) {
      arguments.set(variables.indexOf(pattern), type);
    } else if (pattern instanceof ParameterizedType generic
        && generic.getRawType().equals(type.rawClass())) {
      Type[] patterns = generic.getActualTypeArguments();
      for (int index = 0; index < patterns.length; index++) {
        bindVariables(patterns[index], type.getArgument(index), variables, arguments);
      }
    }
  }

  /**
   * Returns the supertype in the declaration of {@code subclass} that leads to {@code ancestor}.
   */
  private static Type findDirectSupertype(Class<?> subclass, Class<?> ancestor) {
    Class<?> superclass = subclass.getSuperclass();
    return superclass != null && ancestor.isAssignableFrom(superclass)
        ? subclass.getGenericSuperclass()
        : Arrays.stream(subclass.getGenericInterfaces())
            .filter(type -> ancestor.isAssignableFrom(ValueType.of(type).rawClass()))
            .findFirst()
            .orElseThrow();
  }
}
