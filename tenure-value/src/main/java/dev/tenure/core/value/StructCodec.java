package dev.tenure.core.value;

import dev.tenure.Indexed;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The codec of exactly one record or plain class of the application. A plain object is decoded
 * without a constructor, and a record as {@link RecordFactory} describes. {@link ObjectIdentities}
 * and {@link StaticConstants} preserve identity where the application can observe it.
 */
final class StructCodec extends ValueCodec {
  private final ValueCodecs codecs;
  private final SequencedMap<Field, ValueType> fields;
  private final @Nullable RecordFactory recordFactory;
  private final HiddenFields hiddenFields;
  private final boolean isRewritten;
  private final boolean hasMutableField;
  private final boolean hasFinalEquals;
  private final boolean hasComponentEquality;

  /** Whether instances can be shared, and can be told from their copies. */
  private final boolean hasIdentity;

  /** Whether a copy of a constant of the class itself is decoded as that constant. */
  private final boolean resolvesOwnConstants;

  /** The indexes of {@link ClassTraits#computedComponents}. */
  private final BitSet computedIndexes = new BitSet();

  /** The indexes of all components of a record. Empty for a plain class. */
  private final BitSet componentIndexes = new BitSet();

  /** The ids of the constants with hidden fields that were decoded from stored state. */
  private final Set<Long> storedConstantIds = ConcurrentHashMap.newKeySet();

  /** Resolved on first use, because a class can contain itself. */
  private volatile @Nullable StructMembers members;

  private volatile @Nullable StaticConstants constants;
  private volatile @Nullable InputConstructor inputConstructor;

  StructCodec(ValueType type, ValueCodecs codecs) {
    super(type);
    this.codecs = codecs;
    this.fields = type.listFields();
    for (Field field : fields.keySet()) {
      if (field.isAnnotationPresent(Indexed.class)) {
        throw new InvalidValueException(
            StoredNames.describeField(field)
                + " is @Indexed, which only a field of a @Context class can be");
      }
    }
    this.hasMutableField =
        fields.keySet().stream().anyMatch(field -> !Modifier.isFinal(field.getModifiers()));
    Class<?> rawClass = type.rawClass();
    ClassTraits traits = rawClass.getAnnotation(ClassTraits.class);
    this.hiddenFields = HiddenFields.of(rawClass);
    this.isRewritten = traits != null;
    try {
      this.recordFactory = rawClass.isRecord() ? createRecordFactory(rawClass, fields) : null;
      Method equals = rawClass.getMethod("equals", Object.class);
      // The compiler declares the implicit equals method of a record final.
      this.hasFinalEquals = rawClass.isRecord() && Modifier.isFinal(equals.getModifiers());
      this.hasIdentity =
          !hasMutableField
              && (ConstantAliases.isIdentityMethod(equals)
                  || (traits != null && traits.isComparedByIdentity()));
    } catch (ReflectiveOperationException e) {
      throw new InvalidValueException("record " + rawClass.getName() + " is malformed: " + e);
    }
    this.resolvesOwnConstants =
        traits != null && traits.hasUntracedIdentity() && !hasMutableField && !hasIdentity;
    this.hasComponentEquality = hasFinalEquals && (traits == null || !traits.hasExplicitEquals());
    componentIndexes.set(0, rawClass.isRecord() ? fields.size() : 0);
    if (traits != null) {
      List<String> names = fields.keySet().stream().map(Field::getName).toList();
      Arrays.stream(traits.computedComponents()).map(names::indexOf).forEach(computedIndexes::set);
    }
  }

  /** Returns the factory, and puts {@code fields} in the order of the record's components. */
  private static RecordFactory createRecordFactory(
      Class<?> recordClass, SequencedMap<Field, ValueType> fields)
      throws ReflectiveOperationException {
    for (RecordComponent component : recordClass.getRecordComponents()) {
      Field field = recordClass.getDeclaredField(component.getName());
      fields.putLast(field, fields.get(field));
    }
    return new RecordFactory(recordClass, List.copyOf(fields.keySet()));
  }

  boolean hasMutableField() {
    return hasMutableField;
  }

  boolean hasIdentity() {
    return hasIdentity;
  }

  StructMembers getMembers() {
    StructMembers resolved = members;
    if (resolved == null) {
      SequencedMap<Field, ValueCodec> fieldCodecs = new LinkedHashMap<>();
      fields.forEach((field, type) -> {
        try {
          fieldCodecs.put(field, codecs.getCodec(type));
        } catch (InvalidValueException e) {
          throw new InvalidValueException(
              "in " + StoredNames.describeField(field) + ", " + e.getMessage());
        }
      });
      resolved = new StructMembers(fieldCodecs);
      members = resolved;
    }
    return resolved;
  }

  /** Throws {@link InvalidValueException} if the class cannot be built from input. */
  InputConstructor getInputConstructor() {
    InputConstructor resolved = inputConstructor;
    if (resolved == null) {
      resolved = InputConstructor.of(getType().rawClass(), getMembers());
      inputConstructor = resolved;
    }
    return resolved;
  }

  @Override
  void writeValue(Object value, ValueWriter writer) {
    if (writer.purpose == ValueWriter.Purpose.KEY) {
      if (!hasComponentEquality && !writer.allowsAnyEquality) {
        throw KeyCodec.createEqualityException(getType());
      }
      getMembers().writeMembers(value, writer);
      return;
    }
    if (writer.isArgument && !writer.resolver.hasContextState()) {
      ContextReads.requireNoRead(value.getClass());
    }
    if (hasMutableField) {
      writer.registerMutable(value);
    }
    boolean isComputed = !computedIndexes.isEmpty() && writer.purpose != ValueWriter.Purpose.RESULT;
    long objectId = findObjectId(value, writer);
    if (!hiddenFields.isEmpty() && !isDecodedAsConstant(value, objectId, writer)) {
      hiddenFields.requireDefaultValues(value);
    }
    boolean wasStoredState = writer.isStoredState;
    // Whichever location of a shared object is decoded first stands for all of them.
    writer.isStoredState |= objectId > 0;
    long probeResult =
        writer.isArgument
                && !hasMutableField
                && !(writer.resolver instanceof ObjectIdentities.Provider)
            ? probeConstructor(value, writer.resolver)
            : ConstructorProbe.NONE;

    getMembers()
        .writeMembers(
            value,
            writer,
            isComputed ? Tag.COMPUTED_RECORD : Tag.STRUCT,
            objectId,
            probeResult,
            writer.purpose == ValueWriter.Purpose.RESULT
                    && writer.resolver.writesDefaultComponents()
                ? componentIndexes
                : computedIndexes);
    writer.isStoredState = wasStoredState;
  }

  /**
   * A client knows only the constants that a class declares itself. A deployment can change or
   * rename a constant, so only a singleton may be stored without its hidden fields. A constant that
   * stored state already has must stay writable, since a run encodes what it has read.
   */
  private boolean isDecodedAsConstant(Object value, long objectId, ValueWriter writer) {
    if (objectId < 0
        && writer.purpose == ValueWriter.Purpose.VALUE
        && writer.resolver instanceof ObjectIdentities.Provider) {
      return storedConstantIds.contains(objectId)
          || (getConstants().getCount() == 1 && hiddenFields.areIndependentOfArguments());
    }
    return objectId < 0
        && (writer.purpose != ValueWriter.Purpose.RESULT
            || getConstants().isOwnConstant(ConstantAliases.resolveAlias(value)));
  }

  private long probeConstructor(Object value, ContextResolver resolver) {
    return recordFactory == null
        ? InputConstructor.probeConstructor(value, getMembers(), resolver)
        : recordFactory.probeConstructor(value, getMembers(), resolver);
  }

  @Override
  Object readValue(int tag, ValueReader reader) {
    Object object = readObject(tag, reader);
    return resolvesOwnConstants ? getConstants().resolveOwnConstant(object) : object;
  }

  private Object readObject(int tag, ValueReader reader) {
    if (tag == Tag.INPUT_STRUCT) {
      return getInputConstructor().readObject(reader);
    }
    if (tag != Tag.COMPUTED_RECORD) {
      requireTag(tag, Tag.STRUCT);
    }
    boolean needsProbeResult =
        reader.isClientInput && (recordFactory == null || !recordFactory.isConstructorTrivial());
    if (isRewritten && !hasIdentity && computedIndexes.isEmpty() && !needsProbeResult) {
      @Nullable Object[] values = getMembers().readMembers(reader);
      if (recordFactory == null) {
        return createPlainObject(values, reader);
      }
      return reader.isClientInput
          ? recordFactory.construct(values)
          : recordFactory.createExact(values);
    }
    StructMembers.Metadata metadata = new StructMembers.Metadata();
    @Nullable Object[] values = getMembers().readMembers(reader, null, metadata);
    // A key has no object id, since equal keys have the same bytes.
    if (!hasMutableField && (metadata.objectId < 0 || (reader.isKey && hasIdentity))) {
      Object constant =
          getConstants().findConstant(metadata, values, isRewritten && !reader.isClientInput);
      if (constant != null && !reader.hasOtherRetainedMembers(constant)) {
        if (!hiddenFields.isEmpty() && reader.resolver instanceof ObjectIdentities.Provider) {
          storedConstantIds.add(getConstants().getId(constant));
        }
        return metadata.hasUnknownMembers && reader.resolver instanceof ObjectIdentities.Provider
            ? createAlias(constant, reader)
            : constant;
      }
    }
    Object object;
    try {
      object =
          recordFactory == null
              ? createPlainObject(values, reader)
              : createRecord(recordFactory, tag, values, metadata, reader);
    } catch (RuntimeException e) {
      throw reader.isClientInput
          ? ConstructorProbe.explainFailure(e, getType().rawClass(), metadata.probeResult)
          : e;
    }
    return hasIdentity
            && metadata.objectId > 0
            && reader.resolver instanceof ObjectIdentities.Provider provider
        ? provider.getIdentities().internObject(metadata.objectId, object)
        : object;
  }

  @Override
  @Nullable ValueCodec findDifferingPart(int tag, FirstDifference difference) {
    // The constructor of any other record can replace its components.
    boolean isDecodedExactly = recordFactory == null || (isRewritten && computedIndexes.isEmpty());
    return tag == Tag.STRUCT && isDecodedExactly
        ? getMembers().findDifferingMember(difference)
        : null;
  }

  @Override
  void describeContent(TypeSurvey survey) {
    if (hasMutableField) {
      survey.markMutable();
    }
    if (hasIdentity) {
      survey.markIdentity();
    }
    // An explicit final equals is refused by the event and not at load, where it would keep a
    // stored application from starting.
    if (!hasFinalEquals) {
      survey.markCustomEquality(getType());
    }
    getMembers().describeContent(survey);
  }

  private long findObjectId(Object value, ValueWriter writer) {
    // Neither a client nor a node knows whether the other compares the class by identity.
    if (hasMutableField
        || (isRewritten && !hasIdentity && (writer.isStoredState || writer.isArgument))) {
      return ObjectIdentities.NO_ID;
    }
    long constantId = getConstants().getId(ConstantAliases.resolveAlias(value));
    return constantId == ObjectIdentities.NO_ID && hasIdentity
        ? writer.registerShareable(value)
        : constantId;
  }

  private Object createAlias(Object constant, ValueReader reader) {
    if (!isRewritten) {
      return constant;
    }
    @Nullable Object[] values = getMembers().getValues(constant);
    Object alias =
        recordFactory == null
            ? createPlainObject(values, reader)
            : recordFactory.createExact(values);
    ConstantAliases.registerAlias(alias, constant);
    return alias;
  }

  private StaticConstants getConstants() {
    StaticConstants found = constants;
    if (found == null) {
      found = codecs.findConstants(getType().rawClass(), getMembers());
      constants = found;
    }
    return found;
  }

  private Object createPlainObject(@Nullable Object[] values, ValueReader reader) {
    if (reader.isClientInput && !hasMutableField) {
      InputConstructor.validateValues(getType().rawClass(), getMembers(), values);
    }
    Object object = Instances.allocate(getType().rawClass());
    getMembers().setValues(object, values);
    return object;
  }

  private Object createRecord(
      RecordFactory factory,
      int tag,
      @Nullable Object[] values,
      StructMembers.Metadata metadata,
      ValueReader reader) {
    if (reader.isClientInput) {
      return factory.createFromClient(values, metadata, getMembers(), reader.resolver);
    }
    BitSet suppliedIndexes = findSuppliedIndexes(metadata, reader);
    // A collection that was stored before its constructor copied it may have to be unmodifiable.
    boolean needsCopies =
        !isRewritten
            || (tag != Tag.COMPUTED_RECORD
                && !reader.isKey
                && computedIndexes.stream()
                    .anyMatch(index ->
                        values[index] instanceof Collection || values[index] instanceof Map));
    return needsCopies || !suppliedIndexes.isEmpty()
        ? factory.createCompleted(values, suppliedIndexes, getMembers(), reader.resolver)
        : factory.createExact(values);
  }

  /** Returns the absent components that the constructor supplies. It supplies none of a key. */
  private BitSet findSuppliedIndexes(StructMembers.Metadata metadata, ValueReader reader) {
    BitSet indexes = new BitSet(0);
    if (isRewritten && reader.isKey) {
      return indexes;
    }
    for (StructMembers.Member member : getMembers().listMembers()) {
      if (!metadata.presentIndexes.get(member.index())
          && (!isRewritten || computedIndexes.get(member.index()))
          && reader.resolver.isSuppliedComponent(getType().rawClass(), member.id())) {
        indexes.set(member.index());
      }
    }
    return indexes;
  }
}
