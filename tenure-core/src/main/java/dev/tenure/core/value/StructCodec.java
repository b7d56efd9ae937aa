package dev.tenure.core.value;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The codec of exactly one record or plain class of the application. A record is decoded by its
 * canonical constructor, which validates it. A plain object is decoded without a constructor.
 */
final class StructCodec extends ValueCodec {
  private final ValueCodecs codecs;
  private final SequencedMap<Field, ValueType> fields;
  private final @Nullable Constructor<?> recordConstructor;
  private final boolean hasMutableField;
  private final boolean hasComponentEquality;

  /** Resolved on first use, because a class can contain itself. */
  private volatile @Nullable StructMembers members;

  StructCodec(ValueType type, ValueCodecs codecs) {
    super(type);
    this.codecs = codecs;
    this.fields = type.listFields();
    this.hasMutableField =
        fields.keySet().stream().anyMatch(field -> !Modifier.isFinal(field.getModifiers()));
    Class<?> rawClass = type.rawClass();
    try {
      this.recordConstructor = rawClass.isRecord() ? findRecordConstructor(rawClass, fields) : null;
      // The compiler declares the implicit equals method of a record final.
      this.hasComponentEquality =
          rawClass.isRecord()
              && Modifier.isFinal(rawClass.getMethod("equals", Object.class).getModifiers());
    } catch (ReflectiveOperationException e) {
      throw new InvalidValueException("record " + rawClass.getName() + " is malformed: " + e);
    }
  }

  /** Returns the canonical constructor, and puts {@code fields} in the order of its parameters. */
  private static Constructor<?> findRecordConstructor(
      Class<?> recordClass, SequencedMap<Field, ValueType> fields)
      throws ReflectiveOperationException {
    for (RecordComponent component : recordClass.getRecordComponents()) {
      Field field = recordClass.getDeclaredField(component.getName());
      fields.putLast(field, fields.get(field));
    }
    Constructor<?> constructor =
        recordClass.getDeclaredConstructor(
            fields.keySet().stream().map(Field::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor;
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

  @Override
  void writeValue(Object value, ValueWriter writer) {
    if (writer.purpose == ValueWriter.Purpose.KEY && !hasComponentEquality) {
      throw KeyCodec.createEqualityException(getType());
    }
    if (hasMutableField) {
      writer.registerMutable(value);
    }
    getMembers().writeMembers(value, writer);
  }

  @Override
  Object readValue(int tag, ValueReader reader) {
    requireTag(tag, Tag.STRUCT);
    @Nullable Object[] values = getMembers().readMembers(reader);
    if (recordConstructor != null) {
      return Instances.invokeConstructor(recordConstructor, values);
    }
    Object object = Instances.allocate(getType().rawClass());
    getMembers().setValues(object, values);
    return object;
  }

  @Override
  void describeContent(TypeSurvey survey) {
    if (hasMutableField) {
      survey.markMutable();
    }
    if (!hasComponentEquality) {
      survey.markCustomEquality(getType());
    }
    getMembers().describeContent(survey);
  }
}
