package dev.tenure.core.value;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.Wtf8;

/**
 * Converts strings to CESU-8, which is UTF-8 with each surrogate encoded by itself. Unlike UTF-8,
 * it preserves unpaired surrogates, and its byte order is the order of {@link String#compareTo}.
 */
final class Text {
  private Text() {}

  static byte[] encode(String text) {
    return Wtf8.encodeWithSplitPairs(text);
  }

  static void writeText(String text, ByteWriter output) {
    if (!output.tryWriteAscii(text)) {
      output.writeRaw(encode(text));
    }
  }

  static void writeWithLength(String text, ByteWriter output) {
    int start = output.getSize();
    if (!output.writeVarInt(text.length()).tryWriteAscii(text)) {
      output.truncate(start);
      output.writeBytes(encode(text));
    }
  }

  static String decode(byte[] bytes, int offset, int length) {
    return Wtf8.decode(bytes, offset, length);
  }
}
