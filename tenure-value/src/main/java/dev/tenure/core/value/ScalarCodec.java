package dev.tenure.core.value;

import dev.tenure.core.codec.MalformedDataException;
import java.time.DateTimeException;

/** The codec of a primitive type or of a class in {@link Scalars}. */
final class ScalarCodec extends LibraryCodec {
  private final Scalar scalar;

  ScalarCodec(ValueType type, Scalar scalar, ValueCodecs codecs) {
    super(type, codecs);
    this.scalar = scalar;
  }

  @Override
  void writeValue(Object value, ValueWriter writer) {
    writeObjectId(value, writer);
    scalar.writeValue(value, writer.output);
  }

  @Override
  Object readValue(int tag, ValueReader reader) {
    try {
      Object value = scalar.readValue(tag, reader);
      if (value == null) {
        throw createTagException(tag);
      }
      return internString(value);
    } catch (DateTimeException | ArithmeticException | IllegalArgumentException e) {
      throw new MalformedDataException("invalid " + getType() + ": " + e.getMessage());
    }
  }
}
