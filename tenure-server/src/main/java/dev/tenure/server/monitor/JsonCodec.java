package dev.tenure.server.monitor;

import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** This package's JSON encoding. Its first use loads Jackson, so the event loop never uses it. */
final class JsonCodec {
  static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private JsonCodec() {}
}
