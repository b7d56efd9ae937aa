package dev.tenure.core.value;

import dev.tenure.core.codec.MalformedDataException;
import java.util.Optional;

/** Stores an {@link Optional} as a list of at most one element. */
final class OptionalCodec extends ValueCodec {
  private final ValueCodec elementCodec;

  OptionalCodec(ValueType type, ValueCodec elementCodec) {
    super(type);
    this.elementCodec = elementCodec;
  }

  @Override
  void writeValue(Object value, ValueWriter writer) {
    Optional<?> optional = (Optional<?>) value;
    writer.output.writeByte(Tag.LIST).writeVarInt(optional.isPresent() ? 1 : 0);
    optional.ifPresent(element -> writer.writeValue(elementCodec, element));
  }

  @Override
  Object readValue(int tag, ValueReader reader) {
    requireTag(tag, Tag.LIST);
    int count = reader.input.readCount();
    if (count > 1) {
      throw new MalformedDataException(
          "expected at most 1 element in " + getType() + ", got " + count);
    }
    return count == 0 ? Optional.empty() : Optional.ofNullable(reader.readValue(elementCodec));
  }

  @Override
  void describeContent(TypeSurvey survey) {
    survey.addCodec(elementCodec);
  }
}
