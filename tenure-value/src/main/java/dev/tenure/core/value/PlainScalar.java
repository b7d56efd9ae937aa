package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The commonest scalars, where the application cannot observe their identity. They are converted by
 * one switch, whereas their codecs take five virtual calls that the processor cannot predict.
 */
enum PlainScalar {
  STRING,
  INT,
  LONG,
  BOOLEAN;

  /** Returns the constant for the boxed class {@code type}, or null. */
  static @Nullable PlainScalar findByClass(Class<?> type) {
    if (type == String.class) {
      return STRING;
    } else if (type == Integer.class) {
      return INT;
    } else if (type == Long.class) {
      return LONG;
    }
    return type == Boolean.class ? BOOLEAN : null;
  }

  /** Reads what follows {@code tag}. Returns null, and consumes nothing, if the tag is unusual. */
  @Nullable Object readContent(int tag, ByteReader input) {
    if (this == STRING && tag == Tag.TEXT) {
      return input.readString();
    } else if (this == BOOLEAN && (tag == Tag.TRUE || tag == Tag.FALSE)) {
      return tag == Tag.TRUE;
    } else if (this == LONG && tag == Tag.INTEGER) {
      return input.readSignedVarLong();
    } else if (this != INT || tag != Tag.INTEGER) {
      return null;
    }
    long number = input.readSignedVarLong();
    if (number != (int) number) {
      throw new MalformedDataException(number + " is out of range for Integer");
    }
    return (int) number;
  }

  /** Writes {@code value} with its tag. Returns false, and writes nothing, for another class. */
  boolean tryWriteValue(@Nullable Object value, ByteWriter output) {
    if (this == STRING && value instanceof String text) {
      Text.writeWithLength(text, output.writeByte(Tag.TEXT));
    } else if (this == INT && value instanceof Integer number) {
      output.writeByte(Tag.INTEGER).writeSignedVarLong(number);
    } else if (this == LONG && value instanceof Long number) {
      output.writeByte(Tag.INTEGER).writeSignedVarLong(number);
    } else if (this == BOOLEAN && value instanceof Boolean flag) {
      output.writeByte(flag ? Tag.TRUE : Tag.FALSE);
    } else {
      return false;
    }
    return true;
  }
}
