package dev.tenure.core.deployment;

import dev.tenure.core.deployment.StoredMember.InitialValue;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.StoredType;
import dev.tenure.core.value.ConstantAliases;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.Sharing;
import dev.tenure.core.value.StoredConstant;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.TypeSurvey;
import dev.tenure.core.value.ValueCodec;
import dev.tenure.core.value.ValueType;
import java.io.Serializable;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/** Describes a schema's context classes, their methods, and the value classes that those use. */
final class DescriptorBuilder {
  private static final Set<Class<?>> OPEN_KEY_CLASSES = Set.of(Object.class, Comparable.class);
  private static final Set<String> CACHED_BOX_NAMES =
      Set.of(Byte.class.getName(), Boolean.class.getName());

  private final Schema schema;
  private final Collection<Class<?>> applicationClasses;
  private final CodeSurvey code;
  private final Map<Class<?>, StoredClass.Use> valueClasses = new LinkedHashMap<>();
  private final Set<Class<?>> resultClasses = new LinkedHashSet<>();
  private final Set<TypeSurvey.Subtyping> subtypings = new LinkedHashSet<>();
  private final Map<Class<?>, StoredClass.KeyUse> keyUses = new HashMap<>();
  private final Set<Class<?>> sortedKeyClasses = new HashSet<>();
  private final Map<String, Sharing> sharingByClass = new HashMap<>();
  private final Set<ValueType> keyHolders = new HashSet<>();
  private final Set<Class<?>> argumentSubtypes = new HashSet<>();

  DescriptorBuilder(Schema schema, Collection<Class<?>> applicationClasses, CodeSurvey code) {
    this.schema = schema;
    this.applicationClasses = applicationClasses;
    this.code = code;
  }

  SchemaDescriptor buildDescriptor() {
    List<StoredCall> calls = new ArrayList<>();
    for (ClassModel model : schema.getClasses()) {
      model.getFields().forEach(this::surveyField);
      if (!Modifier.isAbstract(model.getType().getModifiers())) {
        for (MethodModel method : schema.listEntryPoints(model)) {
          method.getParameterTypes().forEach(type -> surveyType(type, StoredClass.Use.ARGUMENT));
          surveyType(method.getResultType(), StoredClass.Use.RESULT);
          boolean isFollowUpTarget = code.isFollowUpTarget(method.getExecutable(), model.getType());
          StoredCall call = StoredCall.of(model, method, isFollowUpTarget);
          if (isFollowUpTarget) {
            method.getParameterTypes().forEach(this::surveySharing);
            method.getParameterTypes().forEach(type -> surveyArgumentSubtypes(type, call));
          }
          calls.add(call);
        }
      }
    }
    applicationClasses.stream()
        .filter(Throwable.class::isAssignableFrom)
        .forEach(this::surveyException);
    return new SchemaDescriptor(
        Stream.concat(
                schema.getClasses().stream().map(this::describeContext),
                valueClasses.keySet().stream()
                    .map(type -> type.isEnum() ? describeEnum(type) : describeStruct(type)))
            .toList(),
        calls,
        code.usesPriorityQueue(),
        StoredIdentities.of(listConstants(), sharingByClass),
        new QueuedValues(
            listLayouts(code.getMessageTypes().stream().flatMap(this::listMessageClasses)),
            listLayouts(argumentSubtypes.stream())));
  }

  private void surveyArgumentSubtypes(ValueType type, StoredCall call) {
    Set<String> declaredNames = call.shape().arguments().membersByClass().keySet();
    createSurvey(type).listValueClasses().stream()
        .filter(part -> !part.isEnum() && !declaredNames.contains(StoredNames.getStoredName(part)))
        .forEach(argumentSubtypes::add);
  }

  /** A plain class without fields is left out, since {@code Object} admits every utility class. */
  private Stream<Class<?>> listMessageClasses(ClassDesc messageType) {
    Class<?> type =
        Stream.concat(
                applicationClasses.stream(),
                Stream.ofNullable(
                    schema
                        .getCodecs()
                        .findClass(
                            StoredNames.computeId(
                                messageType.packageName() + "." + messageType.displayName()))))
            .filter(candidate ->
                candidate.descriptorString().equals(messageType.descriptorString())
                    && isValueType(ValueType.of(candidate)))
            .findFirst()
            .orElse(Object.class);
    return createSurvey(ValueType.of(type)).listValueClasses().stream()
        .filter(part ->
            part.isEnum()
                || part.isRecord()
                || part == type
                || !ValueType.of(part).listFields().isEmpty());
  }

  private List<ValueLayout> listLayouts(Stream<Class<?>> classes) {
    return classes
        .distinct()
        .filter(applicationClasses::contains)
        .map(ValueLayout::of)
        .sorted(Comparator.comparing(ValueLayout::storedName))
        .toList();
  }

  private List<StoredConstant> listConstants() {
    List<StoredConstant> compared =
        StoredConstant.listConstants(
            schema.getCodecs(),
            valueClasses.keySet().stream()
                .filter(type -> valueClasses.get(type) != StoredClass.Use.RESULT)
                .toList(),
            sharingByClass);
    // These classes have no instance to share but their constants.
    compared.stream()
        .map(StoredConstant::className)
        .filter(name -> name.endsWith("[]") || CACHED_BOX_NAMES.contains(name))
        .forEach(name -> sharingByClass.put(name, Sharing.OBJECT_ID));
    return Stream.concat(
            compared.stream(),
            StoredConstant.listClientConstants(schema.getCodecs(), resultClasses).stream())
        .distinct()
        .toList();
  }

  private void surveyField(FieldModel field) {
    surveyType(field.getCodec().getType(), StoredClass.Use.STATE);
    surveyKeys(field.getCodec().getType());
    surveySharing(field.getCodec().getType());
    if (field.getKind() == FieldKind.COLLECTION && field.getCollection().keyCodec().isSorted()) {
      sortedKeyClasses.addAll(field.getCollection().keyCodec().listValueClasses());
    }
  }

  private void surveySharing(ValueType type) {
    sharingByClass.putAll(Sharing.classifyClasses(schema.getCodecs(), createSurvey(type)));
  }

  private void surveyException(Class<?> type) {
    valueClasses.putIfAbsent(type, StoredClass.Use.RESULT);
    listValueFields(type)
        .values()
        .forEach(fieldType -> surveyType(fieldType, StoredClass.Use.RESULT));
  }

  private void surveyType(ValueType type, StoredClass.Use use) {
    TypeSurvey survey = createSurvey(type);
    survey
        .listValueClasses()
        .forEach(valueClass ->
            valueClasses.merge(
                valueClass, use, (first, second) -> Collections.max(List.of(first, second))));
    subtypings.addAll(survey.getSubtypings());
    if (use == StoredClass.Use.RESULT) {
      resultClasses.addAll(survey.listValueClasses());
    }
  }

  /** Finds the keys at any depth of {@code type}, and of the type arguments of its contexts. */
  private void surveyKeys(ValueType type) {
    for (ValueType part : createSurvey(type).listTypes()) {
      if (!keyHolders.add(part)) {
        continue;
      }
      boolean mayHoldAnyMap =
          part.rawClass() == Object.class || part.rawClass() == Serializable.class;
      if (mayHoldAnyMap || StoredType.mayHaveKeys(part.rawClass())) {
        ValueType keyType = mayHoldAnyMap ? ValueType.of(Object.class) : part.getArgument(0);
        StoredClass.KeyUse use =
            OPEN_KEY_CLASSES.contains(keyType.rawClass())
                ? StoredClass.KeyUse.POSSIBLE_KEY
                : StoredClass.KeyUse.KEY;
        createSurvey(keyType)
            .listValueClasses()
            .forEach(valueClass -> keyUses.merge(valueClass, use, StoredClass.KeyUse::mergeWith));
      }
      part.arguments().stream().filter(this::isValueType).forEach(this::surveyKeys);
    }
  }

  private TypeSurvey createSurvey(ValueType type) {
    return TypeSurvey.of(schema.getCodecs().getCodec(type));
  }

  private boolean isValueType(ValueType type) {
    try {
      createSurvey(type);
      return true;
    } catch (InvalidValueException _) {
      return false;
    }
  }

  /** Only an exception, or a subtype that no event can store, has other fields. */
  private SequencedMap<Field, ValueType> listValueFields(Class<?> type) {
    SequencedMap<Field, ValueType> fields = ValueType.of(type).listFields();
    fields.values().removeIf(fieldType -> !isValueType(fieldType));
    return fields;
  }

  private StoredClass describeContext(ClassModel model) {
    Class<?> type = model.getType();
    List<StoredMember> members =
        model.getFields().stream()
            .filter(field -> field.getKind() != FieldKind.ID)
            .map(field -> describeField(field, model))
            .toList();
    return describeClass(
        type,
        Modifier.isAbstract(type.getModifiers())
            ? StoredClass.Kind.ABSTRACT_CONTEXT
            : StoredClass.Kind.CONTEXT,
        members);
  }

  private StoredMember describeField(FieldModel field, ClassModel model) {
    boolean isConstant =
        field.isFinal() && field.getKind() != FieldKind.ID && field.hasFixedContent();
    boolean isTracked = field.getKind() == FieldKind.COLLECTION;
    InitialValue initialValue =
        switch (code.getInitializer(field.getField())) {
          case NONE ->
              isTracked && !field.isFinal() ? InitialValue.UNASSIGNED : InitialValue.DEFAULT;
          case EMPTY_COLLECTION -> isTracked ? InitialValue.DEFAULT : InitialValue.OTHER;
          case EMPTY_TREE ->
              isTracked && field.getCollection().findSortedModel() != null
                  ? InitialValue.DEFAULT
                  : InitialValue.OTHER;
          case OTHER -> InitialValue.OTHER;
        };
    List<String> viewSourceNames =
        model.getFields().stream()
            .filter(sibling -> code.getViews().mayBeViewOf(field, sibling))
            .map(sibling -> StoredNames.getStoredName(sibling.getField()))
            .toList();
    return describeMember(
        field.getField(), field.getCodec(), isConstant, initialValue, viewSourceNames);
  }

  private StoredClass describeStruct(Class<?> type) {
    List<StoredMember> members = new ArrayList<>();
    listValueFields(type)
        .forEach((field, fieldType) ->
            members.add(
                describeMember(
                    field,
                    schema.getCodecs().getCodec(fieldType),
                    false,
                    code.getInitializer(field) == InitializerSurvey.Initializer.NONE
                        ? InitialValue.DEFAULT
                        : InitialValue.OTHER,
                    List.of())));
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
                    Status.CURRENT,
                    InitialValue.DEFAULT,
                    List.of()))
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
        Status.CURRENT,
        valueClasses.getOrDefault(type, StoredClass.Use.STATE));
  }

  private StoredClass.KeyUse getKeyUse(Class<?> type) {
    if (type.isEnum() && sortedKeyClasses.contains(type)) {
      return StoredClass.KeyUse.SORTED_KEY;
    }
    return isComparedByContent(type)
        ? keyUses.getOrDefault(type, StoredClass.KeyUse.NONE)
        : StoredClass.KeyUse.NONE;
  }

  private static boolean isComparedByContent(Class<?> type) {
    return Comparable.class.isAssignableFrom(type) || !ConstantAliases.inheritsEquals(type);
  }

  private static StoredMember describeMember(
      Field field,
      ValueCodec codec,
      boolean isConstant,
      InitialValue initialValue,
      List<String> viewSourceNames) {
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
        Status.CURRENT,
        initialValue,
        viewSourceNames);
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
