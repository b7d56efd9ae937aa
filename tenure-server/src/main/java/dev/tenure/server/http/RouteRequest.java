package dev.tenure.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** An authorized HTTP request that has matched a route. */
public final class RouteRequest implements AutoCloseable {
  static final int MAX_BODY_BYTES = 4 << 20;

  private static final int CHUNK_BYTES = 2 << 10;

  private final HttpExchange exchange;
  private final List<String> template;
  private final List<String> segments;
  private final Semaphore bodyBytePermits;
  private int reservedBytes;
  private long receivedNs = System.nanoTime();

  RouteRequest(
      HttpExchange exchange,
      List<String> template,
      List<String> segments,
      Semaphore bodyBytePermits) {
    this.exchange = exchange;
    this.template = template;
    this.segments = segments;
    this.bodyBytePermits = bodyBytePermits;
  }

  /** Returns the decoded path segment that the route's template has as {@code {name}}. */
  public String getPathParameter(String name) {
    return segments.get(template.indexOf("{" + name + "}"));
  }

  public @Nullable String findQueryParameter(String name) {
    String query = Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    return Arrays.stream(query.split("&"))
        .filter(pair -> pair.startsWith(name + "="))
        .map(pair -> decodeComponent(pair.substring(name.length() + 1)))
        .findFirst()
        .orElse(null);
  }

  public @Nullable String findHeader(String name) {
    String value = exchange.getRequestHeaders().getFirst(name);
    return value == null ? null : decodeUtf8(value);
  }

  public byte[] readBody() throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    InputStream input = exchange.getRequestBody();
    byte[] chunk = new byte[CHUNK_BYTES];
    for (int length = input.read(chunk); length >= 0; length = input.read(chunk)) {
      reserveBodyBytes(length);
      body.write(chunk, 0, length);
    }
    receivedNs = System.nanoTime();
    return body.toByteArray();
  }

  /** Returns when the request, with its body if that was read, had arrived. */
  long getReceivedNs() {
    return receivedNs;
  }

  @Override
  public void close() {
    bodyBytePermits.release(reservedBytes);
    reservedBytes = 0;
  }

  private void reserveBodyBytes(int byteCount) {
    if (reservedBytes + byteCount > MAX_BODY_BYTES) {
      throw new HttpException(
          HttpStatus.CONTENT_TOO_LARGE,
          "the body exceeds the limit of " + MAX_BODY_BYTES + " bytes");
    }
    if (!bodyBytePermits.tryAcquire(byteCount)) {
      throw new HttpException(
          HttpStatus.TOO_MANY_REQUESTS,
          "overloaded: this node has too many large requests pending");
    }
    reservedBytes += byteCount;
  }

  /** Splits before it decodes, so that a segment may contain {@code %2F}. */
  static List<String> splitPath(String rawPath) {
    return Arrays.stream(rawPath.split("/", -1))
        .map(segment -> decodeComponent(segment.replace("+", "%2B")))
        .toList();
  }

  private static String decodeComponent(String component) {
    return URLDecoder.decode(decodeUtf8(component), UTF_8);
  }

  /** The JDK's server turns each byte of a request's head into one character. */
  private static String decodeUtf8(String text) {
    return new String(text.getBytes(ISO_8859_1), UTF_8);
  }
}
