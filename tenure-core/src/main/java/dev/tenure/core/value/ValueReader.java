package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The input and the state of one decoding. */
final class ValueReader {
  final ByteReader input;
  final ContextResolver resolver;
  private final byte[] bytes;
  private int depth;

  ValueReader(byte[] bytes, int offset, ContextResolver resolver) {
    this.input = new ByteReader(bytes, offset, bytes.length - offset);
    this.resolver = resolver;
    this.bytes = bytes;
  }

  @Nullable Object readValue(ValueCodec codec) {
    int tag = input.readByte();
    if (tag == Tag.NULL && !codec.isPrimitive()) {
      return null;
    }
    checkDepth(++depth);
    Object value = codec.readValue(tag, this);
    depth--;
    return value;
  }

  /** Reads a value that extends to the end of the input. */
  @Nullable Object readLastValue(ValueCodec codec) {
    Object value = readValue(codec);
    requireEnd();
    return value;
  }

  String readText() {
    int length = input.readVarInt();
    return Text.decode(bytes, input.skipBytes(length), length);
  }

  void requireEnd() {
    if (input.hasRemaining()) {
      throw new MalformedDataException(input.getRemaining() + " bytes follow the last value");
    }
  }

  static void checkDepth(int depth) {
    if (depth > ValueCodec.MAX_DEPTH) {
      throw new MalformedDataException(
          "a value is nested deeper than the limit of " + ValueCodec.MAX_DEPTH);
    }
  }
}
