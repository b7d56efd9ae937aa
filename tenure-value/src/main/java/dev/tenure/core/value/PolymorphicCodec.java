package dev.tenure.core.value;

import dev.tenure.core.codec.MalformedDataException;
import java.io.Serializable;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The codec of a declared type that has subtypes. A context is stored as its key, an instance of
 * exactly the declared class as such, and any other value after the id of its class.
 */
final class PolymorphicCodec extends ValueCodec {
  private final ValueCodecs codecs;
  private final ContextCodec contextCodec;
  private final boolean hasSortedArgument;

  PolymorphicCodec(ValueType type, ValueCodecs codecs) {
    super(type);
    this.codecs = codecs;
    this.contextCodec = new ContextCodec(type, codecs.getCatalog());
    this.hasSortedArgument = ResultShapes.hasSortedArgument(type);
  }

  @Override
  void writeValue(Object value, ValueWriter writer) {
    if (StoredNames.isContextClass(value.getClass())) {
      // No client can decode this field, and one of format 8 would lose the exception's class.
      if (writer.isException && writer.isInUntypedArray) {
        throw new InvalidValueException(
            "a context in an array cannot be sent as " + getType() + "; use a Ref");
      }
      contextCodec.writeValue(value, writer);
      return;
    }
    // Lists of all classes are equal, so they are one key.
    Class<?> storedClass =
        writer.purpose == ValueWriter.Purpose.KEY && value instanceof List
            ? List.class
            : BuiltInClasses.getStoredClass(value);
    if (storedClass == getType().rawClass()) {
      codecs.getExactCodec(getType()).writeValue(value, writer);
      return;
    }
    boolean isUntypedArray = value instanceof Object[] && !codecs.isSelectable(storedClass);
    if (isUntypedArray) {
      // The array's shape names its class.
      storedClass = Object[].class;
    }
    ValueCodec codec = codecs.getExactCodec(ValueType.of(storedClass));
    if (!codecs.isSelectable(storedClass) || !getType().rawClass().isAssignableFrom(storedClass)) {
      throw new InvalidValueException(
          "a "
              + value.getClass().getTypeName()
              + " cannot be stored as "
              + getType()
              + "; declare its own type");
    }
    if (writer.purpose == ValueWriter.Purpose.RESULT
        && !BuiltInClasses.containsClass(storedClass)) {
      writer.output.writeByte(Tag.CLASS_NAME).writeString(StoredNames.getStoredName(storedClass));
    } else {
      writer.output.writeByte(Tag.CLASS_ID).writeInt(StoredNames.getClassId(storedClass));
    }
    if (writer.purpose == ValueWriter.Purpose.RESULT) {
      ResultShapes.writeShape(value, writer);
    }
    boolean hadSortedArgument = writer.hasSortedTypeArgument;
    boolean wasInUntypedArray = writer.isInUntypedArray;
    writer.hasSortedTypeArgument |= hasSortedArgument;
    writer.isInUntypedArray |= isUntypedArray;
    writer.writeSelectedValue(codec, storedClass == List.class ? copyToList(value, writer) : value);
    writer.hasSortedTypeArgument = hadSortedArgument;
    writer.isInUntypedArray = wasInUntypedArray;
  }

  /** An argument or result is a copy, so a view such as {@code Map.values()} may become a list. */
  private static Object copyToList(Object collection, ValueWriter writer) {
    if (collection instanceof List
        || collection instanceof Queue
        || writer.keepsShapes()
        || writer.purpose == ValueWriter.Purpose.KEY) {
      return collection;
    }
    BuiltInClasses.checkContainerClass(collection);
    return new ArrayList<>((Collection<?>) collection);
  }

  @Override
  Object readValue(int tag, ValueReader reader) {
    if (tag == Tag.CONTEXT) {
      return contextCodec.readValue(tag, reader);
    } else if (tag != Tag.CLASS_ID && tag != Tag.CLASS_NAME) {
      return selectCodec(getType()).readValue(tag, reader);
    }
    Object selector = tag == Tag.CLASS_ID ? (Object) reader.input.readInt() : reader.readText();
    Class<?> storedClass =
        selector instanceof Integer id
            ? codecs.findClass(id)
            : codecs.getCatalog().findClass((String) selector, getType().rawClass());
    if (storedClass == null || !getType().rawClass().isAssignableFrom(storedClass)) {
      throw new MalformedDataException(
          "class " + selector + " is not a subtype of " + getType() + " in the application");
    }
    Object value = reader.readValue(selectCodec(ValueType.of(storedClass)));
    if (value == null) {
      throw createTagException(Tag.NULL);
    }
    return value;
  }

  private ValueCodec selectCodec(ValueType type) {
    try {
      return codecs.getExactCodec(type);
    } catch (InvalidValueException e) {
      throw new MalformedDataException(
          "the input selects " + type + ", which is not a concrete value class");
    }
  }

  @Override
  @Nullable ValueCodec findDifferingPart(int tag, FirstDifference difference) {
    if (tag != Tag.CLASS_ID) {
      return tag == Tag.STRUCT ? selectCodec(getType()).findDifferingPart(tag, difference) : null;
    }
    Class<?> storedClass = codecs.findClass(difference.input.readInt());
    return storedClass == null
        ? null
        : difference.enterPart(selectCodec(ValueType.of(storedClass)));
  }

  @Override
  void describeContent(TypeSurvey survey) {
    Class<?> declaredClass = getType().rawClass();
    if (declaredClass == Object.class || declaredClass == Serializable.class) {
      survey.markMutable();
    }
    if (Scalars.listClasses().stream()
        .filter(declaredClass::isAssignableFrom)
        .filter(
            type -> LibraryConstants.supportsClass(type) || LibraryConstants.isUncachedBox(type))
        .anyMatch(codecs::isComparedByIdentity)) {
      survey.markScalarIdentity();
    }
    for (Class<?> subtype : codecs.listSelectableClasses()) {
      if (!declaredClass.isAssignableFrom(subtype)) {
        continue;
      }
      survey.addSubtyping(declaredClass, subtype);
      if (StoredNames.isContextClass(subtype)) {
        survey.addMemberClass(subtype);
      } else if (subtype == declaredClass && !Modifier.isAbstract(subtype.getModifiers())) {
        survey.addCodec(codecs.getExactCodec(getType()));
      } else if (subtype.isEnum() || codecs.findStructProblem(subtype) == null) {
        survey.addSubtypeCodec(codecs.getExactCodec(ValueType.of(subtype)));
      }
    }
  }
}
