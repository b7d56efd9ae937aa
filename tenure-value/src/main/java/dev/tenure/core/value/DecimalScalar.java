package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * The encodings of arbitrary-precision numbers. A value is the scale and the unscaled magnitude. A
 * key is the sign, the decimal exponent and the significant digits, so it ignores the scale as
 * {@link BigDecimal#compareTo} does.
 */
enum DecimalScalar implements Scalar.Ordered {
  BIG_DECIMAL,
  BIG_INTEGER;

  /** A decoded key has at most this many trailing zeros written out: 100 and not 1E+2. */
  private static final int MAX_RESTORED_ZEROS = 64;

  /**
   * About 100,000 digits. Comparing or printing a number can happen inside any library call, also
   * on the event loop, and takes seconds for one that fills a request.
   */
  private static final int MAX_ARGUMENT_BYTES = 42_000;

  private static BigDecimal toDecimal(Object value) {
    return value instanceof BigInteger integer ? new BigDecimal(integer) : (BigDecimal) value;
  }

  @Override
  public void writeValue(Object value, ByteWriter output) {
    BigDecimal decimal = toDecimal(value);
    ByteWriter content =
        new ByteWriter(16)
            .writeSignedVarLong(decimal.scale())
            .writeRaw(decimal.unscaledValue().toByteArray());
    output.writeByte(Tag.BYTES).writeBytes(content.toByteArray());
  }

  @Override
  public @Nullable Object readValue(int tag, ValueReader reader) {
    if (tag != Tag.BYTES) {
      return null;
    }
    ByteReader content = new ByteReader(reader.input.readBytes());
    int scale = Math.toIntExact(content.readSignedVarLong());
    if (reader.isClientInput && content.getRemaining() > MAX_ARGUMENT_BYTES) {
      throw new MalformedDataException(
          "a number has "
              + content.getRemaining()
              + " bytes, and the limit is "
              + MAX_ARGUMENT_BYTES);
    }
    BigInteger unscaled = new BigInteger(content.readRaw(content.getRemaining()));
    if (this == BIG_DECIMAL) {
      return new BigDecimal(unscaled, scale);
    }
    return scale == 0 ? unscaled : null;
  }

  @Override
  public void writeKey(Object value, ByteWriter output) {
    BigDecimal decimal = toDecimal(value);
    KeyCodec.checkLength(decimal.unscaledValue().bitLength() / Byte.SIZE);
    output.writeByte(decimal.signum() + 1);
    if (decimal.signum() == 0) {
      return;
    }
    // Inverting every byte of a negative number sorts the greater magnitude first.
    int mask = decimal.signum() < 0 ? -1 : 0;
    output.writeLong(((long) decimal.precision() - decimal.scale()) ^ Long.MIN_VALUE ^ mask);
    String digits = decimal.stripTrailingZeros().unscaledValue().abs().toString();
    digits.chars().forEach(digit -> output.writeByte(digit ^ mask));
    output.writeByte(mask);
  }

  @Override
  public Object readKey(ByteReader input) {
    int signum = input.readByte() - 1;
    BigDecimal decimal = signum == 0 ? BigDecimal.ZERO : readNonZeroKey(input, signum < 0);
    if (this == BIG_INTEGER) {
      return decimal.toBigIntegerExact();
    }
    return decimal.scale() < 0 && decimal.scale() >= -MAX_RESTORED_ZEROS
        ? decimal.setScale(0)
        : decimal;
  }

  private static BigDecimal readNonZeroKey(ByteReader input, boolean isNegative) {
    int mask = isNegative ? -1 : 0;
    long exponent = input.readLong() ^ Long.MIN_VALUE ^ mask;
    int digitCount = input.getRemaining() - 1;
    StringBuilder digits = new StringBuilder(isNegative ? "-" : "");
    for (int index = 0; index < digitCount; index++) {
      digits.append((char) ((input.readByte() ^ mask) & 0xFF));
    }
    return new BigDecimal(
        new BigInteger(digits.toString()), Math.toIntExact(digitCount - exponent));
  }
}
