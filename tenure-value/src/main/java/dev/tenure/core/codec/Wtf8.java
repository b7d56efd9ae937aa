package dev.tenure.core.codec;

import java.nio.charset.StandardCharsets;

/**
 * Converts strings to WTF-8, which is UTF-8 with each unpaired surrogate encoded like any other
 * three-byte character. UTF-8 replaces those with {@code ?}, so two strings would share one
 * encoding.
 */
public final class Wtf8 {
  /** Up to this length, a loop over the characters beats the JDK's vector code. */
  static final int MAX_SHORT_LENGTH = 64;

  private static final byte SURROGATE_LEAD = (byte) 0xED;

  private Wtf8() {}

  public static byte[] encode(String text) {
    return encode(text, /* joinsPairs= */ true);
  }

  /** Encodes every surrogate by itself, paired or not, which gives CESU-8. */
  public static byte[] encodeWithSplitPairs(String text) {
    return encode(text, /* joinsPairs= */ false);
  }

  private static byte[] encode(String text, boolean joinsPairs) {
    ByteWriter writer = null;
    int start = 0;
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if (!Character.isSurrogate(next)) {
        continue;
      }
      if (joinsPairs && Character.isSupplementaryCodePoint(text.codePointAt(index))) {
        index++;
        continue;
      }
      writer = writer == null ? new ByteWriter() : writer;
      writer.writeRaw(text.substring(start, index).getBytes(StandardCharsets.UTF_8));
      writer
          .writeByte(SURROGATE_LEAD)
          .writeByte(0x80 | ((next >> 6) & 0x3F))
          .writeByte(0x80 | (next & 0x3F));
      start = index + 1;
    }
    byte[] rest = text.substring(start).getBytes(StandardCharsets.UTF_8);
    return writer == null ? rest : writer.writeRaw(rest).toByteArray();
  }

  /** Decodes the result of either encoding method. */
  @SuppressWarnings("deprecation") // That constructor only copies, which is right for ASCII.
  public static String decode(byte[] bytes, int offset, int length) {
    int end = offset + length;
    int index = offset;
    while (index < end && bytes[index] >= 0) {
      index++;
    }
    return index == end
        ? new String(bytes, /* hibyte= */ 0, offset, length)
        : decodeNonAscii(bytes, offset, length);
  }

  private static String decodeNonAscii(byte[] bytes, int offset, int length) {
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
