package dev.tenure.core.value;

import dev.tenure.core.codec.ByteWriter;
import java.nio.charset.StandardCharsets;

/**
 * Converts strings to CESU-8, which is UTF-8 with each surrogate encoded by itself. Unlike UTF-8,
 * it preserves unpaired surrogates, and its byte order is the order of {@link String#compareTo}.
 */
final class Text {
  private static final byte SURROGATE_LEAD = (byte) 0xED;

  private Text() {}

  static byte[] encode(String text) {
    ByteWriter writer = null;
    int start = 0;
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if (Character.isSurrogate(next)) {
        writer = writer == null ? new ByteWriter() : writer;
        writer.writeRaw(text.substring(start, index).getBytes(StandardCharsets.UTF_8));
        writer
            .writeByte(SURROGATE_LEAD)
            .writeByte(0x80 | ((next >> 6) & 0x3F))
            .writeByte(0x80 | (next & 0x3F));
        start = index + 1;
      }
    }
    byte[] rest = text.substring(start).getBytes(StandardCharsets.UTF_8);
    return writer == null ? rest : writer.writeRaw(rest).toByteArray();
  }

  static String decode(byte[] bytes, int offset, int length) {
    StringBuilder builder = null;
    int start = offset;
    int end = offset + length;
    for (int index = offset; index < end - 2; index++) {
      if (bytes[index] == SURROGATE_LEAD && index >= start) {
        builder = builder == null ? new StringBuilder(length) : builder;
        builder.append(new String(bytes, start, index - start, StandardCharsets.UTF_8));
        builder.append(
            (char) (0xD000 | ((bytes[index + 1] & 0x3F) << 6) | (bytes[index + 2] & 0x3F)));
        start = index + 3;
      }
    }
    String rest = new String(bytes, start, end - start, StandardCharsets.UTF_8);
    return builder == null ? rest : builder.append(rest).toString();
  }
}
