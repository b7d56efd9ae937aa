package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores an array as a list, and a {@code byte[]} as its bytes. In stored state, an array of a
 * subtype of the declared class follows a shape: its dimension count and the id of its innermost
 * class, followed by that class's name if it is a JDK class that has no id. So does a result that
 * is declared {@code Object} or {@code Object[]}, always with the name, and an argument that is
 * declared {@code Object}.
 */
final class ArrayCodec extends LibraryCodec {
  private final ValueCodec elementCodec;

  ArrayCodec(ValueType type, ValueCodec elementCodec, ValueCodecs codecs) {
    super(type, codecs);
    this.elementCodec = elementCodec;
  }

  @Override
  void writeValue(Object array, ValueWriter writer) {
    if (writer.purpose == ValueWriter.Purpose.KEY) {
      throw KeyCodec.createEqualityException(getType());
    }
    int length = Array.getLength(array);
    if (length > 0) {
      writer.registerMutable(array);
    }
    if (array instanceof byte[] bytes) {
      writer.output.writeByte(Tag.BYTES).writeBytes(bytes);
      return;
    }
    boolean isUntyped =
        (writer.purpose == ValueWriter.Purpose.RESULT || writer.isInUntypedArray)
            && getType().rawClass() == Object[].class;
    if ((writer.keepsShapes() || isUntyped) && array.getClass() != getType().rawClass()) {
      writeArrayClass(array.getClass(), writer);
    }
    writer.output.writeByte(Tag.LIST).writeVarInt(length);
    for (int index = 0; index < length; index++) {
      writer.writeValue(elementCodec, Array.get(array, index));
    }
  }

  @Override
  Object readValue(int tag, ValueReader reader) {
    if (getType().rawClass() == byte[].class) {
      requireTag(tag, Tag.BYTES);
      return reader.input.readBytes();
    }
    Class<?> storedClass = tag == Tag.SHAPE ? readArrayClass(reader) : getType().rawClass();
    requireTag(tag == Tag.SHAPE ? reader.input.readByte() : tag, Tag.LIST);
    // Allocating from the count would let nested arrays claim the input's size at every level.
    List<@Nullable Object> elements = new ArrayList<>();
    for (int remaining = reader.input.readCount(); remaining > 0; remaining--) {
      elements.add(reader.readValue(elementCodec));
    }
    // A deployment may have changed the supertypes of the elements.
    Class<?> componentClass = storedClass.getComponentType();
    if (tag == Tag.SHAPE
        && !elements.stream().filter(Objects::nonNull).allMatch(componentClass::isInstance)) {
      componentClass = getType().rawClass().getComponentType();
    }
    Object array = Array.newInstance(componentClass, elements.size());
    for (int index = 0; index < elements.size(); index++) {
      Array.set(array, index, elements.get(index));
    }
    return array;
  }

  private void writeArrayClass(Class<?> arrayClass, ValueWriter writer) {
    int dimensionCount = 0;
    Class<?> innermostClass = arrayClass;
    for (; innermostClass.isArray() && !codecs.isSelectable(innermostClass); dimensionCount++) {
      innermostClass = innermostClass.getComponentType();
    }
    if (getType().rawClass().isAssignableFrom(arrayClass)) {
      ByteWriter shape =
          new ByteWriter(1 + Integer.BYTES)
              .writeByte(dimensionCount)
              .writeInt(StoredNames.getClassId(innermostClass));
      if (!codecs.isSelectable(innermostClass) || writer.purpose == ValueWriter.Purpose.RESULT) {
        shape.writeString(StoredNames.getStoredName(innermostClass));
      }
      writer.output.writeByte(Tag.SHAPE).writeBytes(shape.toByteArray());
    }
  }

  /** Returns the declared class if the stored one is no longer a subtype of it. */
  private Class<?> readArrayClass(ValueReader reader) {
    ByteReader shape = new ByteReader(reader.input.readBytes());
    int dimensionCount = shape.readByte();
    ValueReader.checkDepth(dimensionCount);
    Class<?> type = codecs.findClass(shape.readInt());
    // A name from a client must not reach a class loader.
    if (shape.hasRemaining() && reader.resolver instanceof ObjectIdentities.Provider) {
      type = findJdkClass(shape.readString());
    } else if (shape.hasRemaining()
        && type == null
        && !reader.isClientInput
        && !reader.resolver.hasContextState()) {
      String name = shape.readString();
      type = findJdkClass(name);
      type = type != null ? type : codecs.getCatalog().findClass(name, Object.class);
    }
    for (; type != null && dimensionCount > 0; dimensionCount--) {
      type = type.arrayType();
    }
    return type != null && getType().rawClass().isAssignableFrom(type)
        ? type
        : getType().rawClass();
  }

  private static @Nullable Class<?> findJdkClass(String name) {
    try {
      return Class.forName(name, false, ClassLoader.getPlatformClassLoader());
    } catch (ClassNotFoundException e) {
      return null;
    }
  }

  /**
   * Accepts any reference array, since generic code stores an {@code Object[]} in a {@code T[]}.
   */
  @Override
  boolean isInstance(Object value) {
    return elementCodec.isPrimitive() ? super.isInstance(value) : value instanceof Object[];
  }

  @Override
  @Nullable ValueCodec findDifferingPart(int tag, FirstDifference difference) {
    return tag != Tag.LIST || difference.compareCounts()
        ? null
        : difference.skipEqualElements(elementCodec);
  }

  @Override
  void describeContent(TypeSurvey survey) {
    survey.markMutable();
    survey.markCustomEquality(getType());
    survey.addCodec(elementCodec);
  }
}
