package dev.tenure.server.http;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.json.JsonMapper;

/** The answer to an HTTP request. */
public record RouteResponse(HttpStatus status, String contentType, byte[] body) {
  /** A holder class, so that a node which answers only in text never loads Jackson. */
  private static final class Json {
    static final JsonMapper MAPPER =
        JsonMapper.builder().enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID).build();
  }

  public static RouteResponse ofText(HttpStatus status, String text) {
    return new RouteResponse(
        status, "text/plain; charset=utf-8", text.getBytes(StandardCharsets.UTF_8));
  }

  /** Encodes {@code value}, which consists of maps, lists, records, scalars and JSON nodes. */
  public static RouteResponse ofJson(HttpStatus status, Object value) {
    byte[] json = Json.MAPPER.writeValueAsBytes(value);
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    return new RouteResponse(status, "application/json", line);
  }

  static RouteResponse ofError(HttpStatus status, String message) {
    return ofJson(status, Map.of("error", message));
  }
}
