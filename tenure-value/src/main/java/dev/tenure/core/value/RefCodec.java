package dev.tenure.core.value;

import dev.tenure.Ref;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.unit.ContextKey;
import org.jspecify.annotations.Nullable;

/** Stores a {@link Ref} as the key of its context. */
final class RefCodec extends LibraryCodec {
  private final ClassCatalog catalog;
  private final Class<?> declaredClass;

  /** 0 if the declared class of the context does not determine its hierarchy. */
  private final int rootClassId;

  RefCodec(ValueType type, ValueCodecs codecs) {
    super(type, codecs);
    this.catalog = codecs.getCatalog();
    this.declaredClass = type.getArgument(0).rawClass();
    this.rootClassId = StoredNames.getRootClassId(declaredClass);
  }

  @Override
  void writeValue(Object value, ValueWriter writer) {
    Ref<?> ref = (Ref<?>) value;
    ContextKey key = StoredNames.getContextKey(ref);
    if (rootClassId != 0 && key.getClassId() != rootClassId) {
      throw new InvalidValueException("expected " + getType() + ", got " + ref);
    }
    if (rootClassId == 0 && writer.purpose == ValueWriter.Purpose.RESULT) {
      writer.output.writeByte(Tag.CLASS_NAME).writeString(StoredNames.getStoredName(ref.getType()));
    }
    writeObjectId(value, writer);
    key.writeTo(writer.output.writeByte(Tag.REF));
  }

  @Override
  Object readValue(int tag, ValueReader reader) {
    String className = tag == Tag.CLASS_NAME ? reader.readText() : null;
    requireTag(className != null ? reader.input.readByte() : tag, Tag.REF);
    ContextKey key = ContextKey.readFrom(reader.input);
    Class<?> contextClass = findContextClass(className, key, reader);
    if (contextClass == null
        || key.isSystem()
        || StoredNames.getRootClassId(contextClass) != key.getClassId()) {
      throw new MalformedDataException("expected a " + getType() + ", got " + key);
    }
    return Ref.of(contextClass, key.getId());
  }

  private @Nullable Class<?> findContextClass(
      @Nullable String className, ContextKey key, ValueReader reader) {
    if (className != null && !DroppedClasses.isPlaceholderName(className)) {
      return catalog.findClass(className, declaredClass);
    } else if (rootClassId != 0) {
      return declaredClass;
    }
    Class<?> found = catalog.findClass(key.getClassId());
    boolean isDropped = found == null || StoredNames.getRootClassId(found) != key.getClassId();
    // A client's input must not define classes.
    return isDropped && !reader.isClientInput
        ? DroppedClasses.getPlaceholder(key.getClassId())
        : found;
  }
}
