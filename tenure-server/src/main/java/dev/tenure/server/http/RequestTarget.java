package dev.tenure.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tenure.core.codec.Wtf8;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The path and query of a request. Text that is not UTF-8 is an {@link IllegalArgumentException},
 * because a replacement character would make it name another context. An id may have an unpaired
 * surrogate, so that is accepted as in {@link Wtf8}.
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
    byte[] bytes;
    try {
      bytes = URLDecoder.decode(component, ISO_8859_1).getBytes(ISO_8859_1);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(describeMalformed(component), e);
    }
    String text = Wtf8.decode(bytes, 0, bytes.length);
    if (!Arrays.equals(Wtf8.encode(text), bytes)) {
      throw new IllegalArgumentException(describeMalformed(component));
    }
    return text;
  }

  private static String describeMalformed(String component) {
    return "'" + component + "' in the URL is not percent-encoded UTF-8";
  }
}
