package dev.tenure.core.schema;

import dev.tenure.Id;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.TypeSurvey;
import dev.tenure.core.value.ValueCodec;
import dev.tenure.core.value.ValueCodecs;
import dev.tenure.core.value.ValueType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One instance field of a context class, declared or inherited. Immutable. */
public final class FieldModel {
  private final Field field;
  private final String qualifiedName;
  private final int index;
  private final int id;
  private final byte[] unitKey;
  private final ValueCodec codec;
  private final TypeSurvey survey;
  private final boolean mayHoldContexts;
  private final boolean hasComparedScalars;
  private final @Nullable CollectionModel collection;
  private final FieldKind kind;
  private final boolean isFinal;

  /** Throws {@link InvalidValueException} if {@code type} cannot be stored. */
  FieldModel(Field field, ValueType type, int index, ValueCodecs codecs) {
    this(field, type, index, codecs, false, Modifier.isFinal(field.getModifiers()));
  }

  private FieldModel(
      Field field,
      ValueType type,
      int index,
      ValueCodecs codecs,
      boolean hasUndeclaredMembers,
      boolean isFinal) {
    this.field = field;
    this.qualifiedName = StoredNames.describeField(field);
    this.index = index;
    this.isFinal = isFinal;
    this.id = StoredNames.computeId(StoredNames.getStoredName(field));
    this.unitKey = UnitKeys.createFieldKey(id);
    this.codec = codecs.getCodec(type);
    this.survey = TypeSurvey.of(codec);
    this.mayHoldContexts = hasUndeclaredMembers || !survey.getMemberClasses().isEmpty();
    this.hasComparedScalars = codecs.hasComparedScalars(survey);
    this.collection = CollectionModel.createModel(id, type, codecs);
    if (field.isAnnotationPresent(Id.class)) {
      kind = FieldKind.ID;
    } else if (field.getType() == int.class || field.getType() == long.class) {
      kind = FieldKind.COUNTER;
    } else if (collection != null) {
      kind = FieldKind.COLLECTION;
    } else {
      kind = survey.needsFlush() ? FieldKind.MUTABLE_VALUE : FieldKind.VALUE;
    }
    IndexModel.checkField(field, kind);
  }

  /**
   * Returns this field as one whose stored values may hold contexts that its type does not declare.
   */
  public FieldModel withUndeclaredMembers(ValueCodecs codecs) {
    return new FieldModel(field, codec.getType(), index, codecs, true, isFinal);
  }

  /** Returns this field as one that may have had another value, so that its reads are guarded. */
  public FieldModel withoutFinal(ValueCodecs codecs) {
    return new FieldModel(field, codec.getType(), index, codecs, mayHoldContexts, false);
  }

  public Field getField() {
    return field;
  }

  public String getName() {
    return field.getName();
  }

  /** Returns the position in {@link ClassModel#getFields}, which is the same in every subclass. */
  public int getIndex() {
    return index;
  }

  public int getId() {
    return id;
  }

  /** Returns the key of the field's value or, for a collection, of its size. */
  public byte[] getUnitKey() {
    return unitKey;
  }

  public FieldKind getKind() {
    return kind;
  }

  public boolean isFinal() {
    return isFinal;
  }

  /** Returns the codec of the field's whole value. */
  public ValueCodec getCodec() {
    return codec;
  }

  /** See {@link ValueCodecs#hasComparedScalars}. */
  public boolean hasComparedScalars() {
    return hasComparedScalars;
  }

  /** See {@link TypeSurvey#hasFixedContent}. */
  public boolean hasFixedContent() {
    return survey.hasFixedContent();
  }

  public boolean mayHoldContexts() {
    return mayHoldContexts;
  }

  /**
   * Returns the context classes whose instances, or whose subclasses' instances, the field can own.
   */
  public Set<Class<?>> getMemberClasses() {
    return survey.getMemberClasses();
  }

  /** Returns the layout of a field of kind {@link FieldKind#COLLECTION}. */
  public CollectionModel getCollection() {
    return Objects.requireNonNull(collection, qualifiedName);
  }

  /** Returns the name qualified by the declaring class, such as {@code Course.sections}. */
  @Override
  public String toString() {
    return qualifiedName;
  }
}
