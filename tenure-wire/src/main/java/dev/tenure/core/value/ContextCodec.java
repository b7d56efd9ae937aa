package dev.tenure.core.value;

import dev.tenure.ContextNotFoundException;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.unit.ContextKey;

/** Stores an owning reference to a context as the context's key. */
final class ContextCodec extends ValueCodec {
  /** 0 if the declared type is an interface or another supertype of several hierarchies. */
  private final int rootClassId;

  ContextCodec(ValueType type) {
    super(type);
    rootClassId = StoredNames.getRootClassId(type.rawClass());
  }

  @Override
  void writeValue(Object value, ValueWriter writer) {
    writer.resolver.getContextKey(value).writeTo(writer.output.writeByte(Tag.CONTEXT));
  }

  @Override
  Object readValue(int tag, ValueReader reader) {
    requireTag(tag, Tag.CONTEXT);
    ContextKey key = ContextKey.readFrom(reader.input);
    if (rootClassId == 0 ? key.isSystem() : key.getClassId() != rootClassId) {
      throw new MalformedDataException("expected the key of a " + getType() + ", got " + key);
    }
    Object context = reader.resolver.resolveContext(key, getType().rawClass());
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

  @Override
  void describeContent(TypeSurvey survey) {
    survey.addMemberClass(getType().rawClass());
  }
}
