package dev.tenure.core.deployment;

import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.value.KeyCodec;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.TypeSurvey;
import dev.tenure.core.value.ValueCodec;
import dev.tenure.core.value.ValueType;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Describes a schema's context classes and the value classes that their fields can contain. */
final class DescriptorBuilder {
  private final Schema schema;
  private final Set<Class<?>> valueClasses = new LinkedHashSet<>();
  private final Set<TypeSurvey.Subtyping> subtypings = new LinkedHashSet<>();
  private final Set<Class<?>> keyClasses = new HashSet<>();
  private final Set<Class<?>> sortedKeyClasses = new HashSet<>();

  DescriptorBuilder(Schema schema) {
    this.schema = schema;
  }

  SchemaDescriptor buildDescriptor() {
    schema.getClasses().forEach(model -> model.getFields().forEach(this::surveyField));
    return new SchemaDescriptor(
        Stream.concat(
                schema.getClasses().stream().map(this::describeContext),
                valueClasses.stream()
                    .map(type -> type.isEnum() ? describeEnum(type) : describeStruct(type)))
            .toList());
  }

  private void surveyField(FieldModel field) {
    TypeSurvey survey = TypeSurvey.of(field.getCodec());
    valueClasses.addAll(survey.listValueClasses());
    subtypings.addAll(survey.getSubtypings());
    if (field.getKind() == FieldKind.COLLECTION) {
      KeyCodec keyCodec = field.getCollection().keyCodec();
      (keyCodec.isSorted() ? sortedKeyClasses : keyClasses).addAll(keyCodec.listValueClasses());
    }
  }

  private StoredClass describeContext(ClassModel model) {
    Class<?> type = model.getType();
    List<StoredMember> members =
        model.getFields().stream()
            .filter(field -> field.getKind() != FieldKind.ID)
            .map(DescriptorBuilder::describeField)
            .toList();
    return describeClass(
        type,
        Modifier.isAbstract(type.getModifiers())
            ? StoredClass.Kind.ABSTRACT_CONTEXT
            : StoredClass.Kind.CONTEXT,
        members);
  }

  private static StoredMember describeField(FieldModel field) {
    boolean isConstant =
        field.isFinal()
            && (field.getKind() == FieldKind.VALUE || field.getKind() == FieldKind.COUNTER);
    return describeMember(field.getField(), field.getCodec(), isConstant);
  }

  private StoredClass describeStruct(Class<?> type) {
    List<StoredMember> members = new ArrayList<>();
    ValueType.of(type)
        .listFields()
        .forEach((field, fieldType) ->
            members.add(describeMember(field, schema.getCodecs().getCodec(fieldType), false)));
    return describeClass(type, StoredClass.Kind.STRUCT, members);
  }

  private StoredClass describeEnum(Class<?> type) {
    StoredType storedType = StoredType.of(ValueType.of(type));
    List<StoredMember> constants =
        StoredNames.listConstantNames(type).stream()
            .map(name ->
                new StoredMember(
                    name,
                    type.getSimpleName() + "." + name,
                    storedType,
                    List.of(),
                    false,
                    false,
                    false))
            .toList();
    return describeClass(type, StoredClass.Kind.ENUM, constants);
  }

  private StoredClass describeClass(
      Class<?> type, StoredClass.Kind kind, List<StoredMember> members) {
    Set<Class<?>> declaredTypes = new LinkedHashSet<>(List.of(type));
    subtypings.stream()
        .filter(subtyping -> subtyping.subtype() == type)
        .forEach(subtyping -> declaredTypes.add(subtyping.declaredType()));
    schema.getClasses().stream()
        .map(ClassModel::getType)
        .filter(other -> other.isAssignableFrom(type))
        .forEach(declaredTypes::add);
    String rootName =
        StoredNames.isContextClass(type)
            ? StoredNames.getStoredName(StoredNames.getRootClass(type))
            : "";
    return new StoredClass(
        StoredNames.getStoredName(type),
        type.getSimpleName(),
        kind,
        rootName,
        declaredTypes.stream().map(StoredNames::getStoredName).toList(),
        getKeyUse(type),
        members,
        false);
  }

  private StoredClass.KeyUse getKeyUse(Class<?> type) {
    if (type.isEnum() && sortedKeyClasses.contains(type)) {
      return StoredClass.KeyUse.SORTED_KEY;
    }
    return keyClasses.contains(type) ? StoredClass.KeyUse.KEY : StoredClass.KeyUse.NONE;
  }

  private static StoredMember describeMember(Field field, ValueCodec codec, boolean isConstant) {
    List<?> typeParameters = Arrays.asList(field.getDeclaringClass().getTypeParameters());
    List<Integer> typeVariables =
        findTypeVariables(field.getGenericType()).map(typeParameters::indexOf).toList();
    boolean isOwning = !TypeSurvey.of(codec).getMemberClasses().isEmpty();
    return new StoredMember(
        StoredNames.getStoredName(field),
        StoredNames.describeField(field),
        StoredType.of(codec.getType()),
        typeVariables,
        isOwning,
        isConstant,
        false);
  }

  private static Stream<Type> findTypeVariables(Type type) {
    return switch (type) {
      case TypeVariable<?> variable -> Stream.of(variable);
      case ParameterizedType generic ->
          Arrays.stream(generic.getActualTypeArguments())
              .flatMap(DescriptorBuilder::findTypeVariables);
      case GenericArrayType array -> findTypeVariables(array.getGenericComponentType());
      case WildcardType wildcard -> findTypeVariables(wildcard.getUpperBounds()[0]);
      default -> Stream.empty();
    };
  }
}
