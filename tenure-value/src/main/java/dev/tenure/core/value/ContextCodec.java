package dev.tenure.core.value;

import dev.tenure.ContextNotFoundException;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Stores an owning reference to a context as the context's key. A result also has the context's
 * class and superclasses, of which a client instantiates the first that it has.
 */
final class ContextCodec extends ValueCodec {
  /** 0 if the declared type is an interface or another supertype of several hierarchies. */
  private final int rootClassId;

  private final ClassCatalog catalog;

  ContextCodec(ValueType type, ClassCatalog catalog) {
    super(type);
    this.catalog = catalog;
    rootClassId = StoredNames.getRootClassId(type.rawClass());
  }

  @Override
  void writeValue(Object value, ValueWriter writer) {
    ContextKey key = writer.resolver.getContextKey(value);
    if (writer.purpose == ValueWriter.Purpose.RESULT
        && rootClassId != 0
        && writer.resolver.hasContextState()) {
      for (Class<?> type = value.getClass();
          StoredNames.getClassId(type) != rootClassId;
          type = type.getSuperclass()) {
        writer.output.writeByte(Tag.CONTEXT_CLASS).writeString(StoredNames.getStoredName(type));
      }
    }
    key.writeTo(writer.output.writeByte(Tag.CONTEXT));
  }

  @Override
  Object readValue(int tag, ValueReader reader) {
    List<String> classNames = new ArrayList<>(0);
    for (; tag == Tag.CONTEXT_CLASS; tag = reader.input.readByte()) {
      classNames.add(reader.readText());
    }
    requireTag(tag, Tag.CONTEXT);
    ContextKey key = ContextKey.readFrom(reader.input);
    if (rootClassId == 0 ? key.isSystem() : key.getClassId() != rootClassId) {
      throw new MalformedDataException("expected the key of a " + getType() + ", got " + key);
    }
    Object context = reader.resolver.resolveContext(key, selectClass(classNames));
    if (!isInstance(context)) {
      throw new ContextNotFoundException(
          "the context with id "
              + key.getId()
              + " is a "
              + context.getClass().getSimpleName()
              + ", not a "
              + getType());
    }
    return context;
  }

  /** Returns the first class in {@code classNames} that exists here, or else the declared one. */
  private Class<?> selectClass(List<String> classNames) {
    Class<?> declaredClass = getType().rawClass();
    if (classNames.isEmpty()) {
      return declaredClass;
    }
    Class<?> nearestClass =
        classNames.stream()
            .<Class<?>>flatMap(name -> Stream.ofNullable(catalog.findClass(name, declaredClass)))
            .filter(declaredClass::isAssignableFrom)
            .findFirst()
            .orElse(declaredClass);
    // Only another subclass, which a switch would select, could stand for the unknown one.
    if (nearestClass.isSealed()) {
      throw new MalformedDataException(
          "class %s is not a subtype of %s in the application"
              .formatted(classNames.getFirst(), getType()));
    }
    return nearestClass;
  }

  @Override
  void describeContent(TypeSurvey survey) {
    survey.addMemberClass(getType().rawClass());
  }
}
