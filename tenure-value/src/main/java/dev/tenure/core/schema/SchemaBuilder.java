package dev.tenure.core.schema;

import dev.tenure.Context;
import dev.tenure.Internal;
import dev.tenure.core.value.ClassCatalog;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.ValueCodecs;
import dev.tenure.core.value.ValueType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds a {@link Schema} by reflection, and collects every problem rather than only the first. */
final class SchemaBuilder {
  private final List<Class<?>> classes;
  private final ValueCodecs codecs;
  private final AccessRule.Source accessRules;
  private final Set<String> problems = new LinkedHashSet<>();
  private final Map<Executable, MethodModel> methods = new LinkedHashMap<>();

  SchemaBuilder(Collection<? extends Class<?>> applicationClasses, AccessRule.Source accessRules) {
    this.accessRules = accessRules;
    classes = new ArrayList<>(new LinkedHashSet<>(applicationClasses));
    classes.sort(Comparator.comparing(Class::getName));
    codecs = new ValueCodecs(ClassCatalog.ofClasses(classes));
  }

  Schema buildSchema() {
    indexById(classes, StoredNames::getClassId);
    List<ClassModel> models = new ArrayList<>();
    for (Class<?> type : classes) {
      if (type.isAnnotationPresent(Context.class)) {
        buildClass(type).ifPresent(models::add);
      }
    }
    Map<Integer, MethodModel> methodsById = indexById(methods.values(), MethodModel::getId);
    if (!problems.isEmpty()) {
      throw new SchemaException(List.copyOf(problems));
    }
    return new Schema(models, methodsById, codecs);
  }

  private Optional<ClassModel> buildClass(Class<?> type) {
    if (type.isInterface()
        || type.isRecord()
        || type.isEnum()
        || (type.getEnclosingClass() != null && !Modifier.isStatic(type.getModifiers()))) {
      problems.add(
          type.getName()
              + ": a @Context must be a top-level or static nested class, not an interface, record, enum or inner class");
      return Optional.empty();
    }
    List<FieldModel> fields = buildFields(type);
    List<FieldModel> idFields =
        fields.stream().filter(field -> field.getKind() == FieldKind.ID).toList();
    if (idFields.size() != 1) {
      problems.add(
          type.getSimpleName()
              + ": expected exactly one @Id field, such as '@Id private final String id', found "
              + idFields);
      return Optional.empty();
    }
    FieldModel idField = idFields.getFirst();
    if (!idField.isFinal() || idField.getField().getType() != String.class) {
      problems.add(idField + ": an @Id field must be a final String");
    }
    List<MethodModel> declarations = buildMethods(PublicMethods.listDeclarations(type));
    PublicMethods.groupOverrides(type).forEach(this::checkInternalOverrides);
    problems.addAll(RoleDeclarations.listProblems(type));
    List<Constructor<?>> constructors =
        Modifier.isAbstract(type.getModifiers())
            ? List.of()
            : Arrays.stream(type.getConstructors())
                .filter(PublicMethods::isEntryPoint)
                .sorted(Comparator.comparing(Constructor::toString))
                .toList();
    boolean hasSubclasses = classes.stream().anyMatch(other -> other.getSuperclass() == type);
    Map<Integer, AccessRule> rulesByMethodId = new HashMap<>();
    Stream.concat(declarations.stream(), buildMethods(constructors).stream())
        .forEach(method ->
            rulesByMethodId.put(method.getId(), accessRules.getRule(type, method.getExecutable())));
    return Optional.of(
        new ClassModel(
            type,
            hasSubclasses,
            fields,
            buildMethods(PublicMethods.listVisibleMethods(type)),
            buildMethods(constructors),
            accessRules.getRule(type, null).roles(),
            rulesByMethodId));
  }

  /** Invocation is virtual, so one declaration without the annotation would expose them all. */
  private void checkInternalOverrides(List<Method> declarations) {
    List<String> exposed =
        declarations.stream()
            .filter(method -> !method.isAnnotationPresent(Internal.class))
            .map(MethodModel::describeExecutable)
            .toList();
    if (!exposed.isEmpty() && exposed.size() < declarations.size()) {
      problems.add(
          String.join(", ", exposed)
              + ": add @Internal, since another declaration of the method has it");
    }
  }

  private List<FieldModel> buildFields(Class<?> type) {
    List<FieldModel> fields = new ArrayList<>();
    ValueType.of(type)
        .listFields()
        .forEach((field, fieldType) -> {
          try {
            fields.add(new FieldModel(field, fieldType, fields.size(), codecs));
          } catch (InvalidValueException e) {
            problems.add(StoredNames.describeField(field) + ": " + e.getMessage());
          }
        });
    indexById(fields, FieldModel::getId);
    return fields;
  }

  private List<MethodModel> buildMethods(List<? extends Executable> executables) {
    return executables.stream()
        .map(executable -> methods.computeIfAbsent(executable, this::buildMethod))
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Returns null for a method that takes or returns something other than values, such as a lambda.
   * Other contexts can still call it.
   */
  private @Nullable MethodModel buildMethod(Executable executable) {
    try {
      return new MethodModel(executable, codecs);
    } catch (InvalidValueException e) {
      return null;
    }
  }

  /** Returns {@code elements} by id, and reports collisions. */
  private <T> Map<Integer, T> indexById(Collection<T> elements, Function<T, Integer> idFunction) {
    Map<Integer, T> index = new HashMap<>();
    for (T element : elements) {
      T other = index.put(idFunction.apply(element), element);
      if (other != null) {
        problems.add(StoredNames.describeCollision(other.toString(), element.toString()));
      }
    }
    return index;
  }
}
