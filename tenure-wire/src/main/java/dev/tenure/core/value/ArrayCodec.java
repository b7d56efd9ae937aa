package dev.tenure.core.value;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores an array as a list, and a {@code byte[]} as its bytes. */
final class ArrayCodec extends ValueCodec {
  private final ValueCodec elementCodec;

  ArrayCodec(ValueType type, ValueCodec elementCodec) {
    super(type);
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
    requireTag(tag, Tag.LIST);
    // Allocating from the count would let nested arrays claim the input's size at every level.
    List<@Nullable Object> elements = new ArrayList<>();
    for (int remaining = reader.input.readCount(); remaining > 0; remaining--) {
      elements.add(reader.readValue(elementCodec));
    }
    Object array = Array.newInstance(getType().rawClass().getComponentType(), elements.size());
    for (int index = 0; index < elements.size(); index++) {
      Array.set(array, index, elements.get(index));
    }
    return array;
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
