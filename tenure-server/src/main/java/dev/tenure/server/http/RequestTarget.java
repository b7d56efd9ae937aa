package dev.tenure.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The path and query of a request. Text that is not UTF-8 is an {@link IllegalArgumentException},
 * because a replacement character would make it name another context.
 */
record RequestTarget(List<String> segments, String rawQuery) {
  /** More than any route has. The rest of a longer path stays one segment. */
  private static final int MAX_SEGMENT_COUNT = 16;

  /** What a proxy may put before the path. */
  private static final Pattern ORIGIN = Pattern.compile("^(?i)https?://[^/]*");

  /** {@code text} has one character for each byte of the request line. */
  static RequestTarget parse(String text) {
    String[] parts = ORIGIN.matcher(text).replaceFirst("").split("\\?", 2);
    // Split before decoding, so that a segment may contain %2F.
    List<String> segments =
        Arrays.stream(parts[0].split("/", MAX_SEGMENT_COUNT))
            .map(segment -> decodeComponent(segment.replace("+", "%2B")))
            .toList();
    return new RequestTarget(segments, parts.length == 2 ? parts[1] : "");
  }

  @Nullable String findQueryParameter(String name) {
    return Arrays.stream(rawQuery.split("&"))
        .filter(pair -> pair.startsWith(name + "="))
        .map(pair -> decodeComponent(pair.substring(name.length() + 1)))
        .findFirst()
        .orElse(null);
  }

  private static String decodeComponent(String component) {
    try {
      byte[] bytes = URLDecoder.decode(component, ISO_8859_1).getBytes(ISO_8859_1);
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "'" + component + "' in the URL is not percent-encoded UTF-8", e);
    }
  }
}
