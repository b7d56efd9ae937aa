package dev.tenure.server.http;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** The answer to an HTTP request. */
public record RouteResponse(
    HttpStatus status, String contentType, Body body, Map<String, String> headers) {
  static final String JSON_CONTENT_TYPE = "application/json";

  /** The content of a response. */
  public sealed interface Body {}

  /** Content that is complete in memory. */
  @SuppressWarnings("ArrayRecordComponent")
  record Document(byte[] bytes) implements Body {}

  /** Content that is complete in memory, and whose capacity the request has already reserved. */
  @SuppressWarnings("ArrayRecordComponent")
  record Chunks(byte[][] chunks) implements Body {}

  /** Content of {@code length} bytes that is produced only as fast as the client reads it. */
  record Stream(long length, Producer producer) implements Body {}

  /** Server-sent events, of which there may be no end. Whoever takes the response closes them. */
  non-sealed interface Events extends Body, AutoCloseable {
    /** Flushes {@code output} at least every few seconds. */
    void writeTo(OutputStream output) throws IOException;

    @Override
    void close();
  }

  /** Writes the same bytes on every call. */
  @FunctionalInterface
  interface Producer {
    void writeTo(OutputStream output) throws IOException;
  }

  public RouteResponse(HttpStatus status, String contentType, byte[] body) {
    this(status, contentType, new Document(body), Map.of());
  }

  public static RouteResponse ofText(HttpStatus status, String text) {
    return new RouteResponse(
        status, "text/plain; charset=utf-8", text.getBytes(StandardCharsets.UTF_8));
  }

  /** Encodes {@code value}, which consists of maps, lists, records and scalars. */
  static RouteResponse ofJson(HttpStatus status, Object value) {
    return new RouteResponse(status, JSON_CONTENT_TYPE, JsonTreeWriter.encodeLine(value));
  }

  public static RouteResponse ofError(HttpStatus status, String message) {
    return ofJson(status, Map.of("error", message));
  }

  void writeBodyTo(OutputStream output) throws IOException {
    switch (body) {
      case Document(byte[] bytes) -> output.write(bytes);
      case Chunks(byte[][] chunks) -> {
        for (byte[] chunk : chunks) {
          output.write(chunk);
        }
      }
      case Stream stream -> stream.producer().writeTo(output);
      case Events events -> events.writeTo(output);
    }
  }

  RouteResponse withHeaders(Map<String, String> newHeaders) {
    return new RouteResponse(status, contentType, body, newHeaders);
  }
}
