package dev.tenure.server.http;

import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.value.TreeEncoder;
import dev.tenure.core.value.ValueCodecs;
import java.lang.invoke.MethodType;
import java.lang.reflect.Parameter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The arguments in a request's body: an array by position, or an object by parameter name. Input
 * that does not fit causes an {@link IllegalArgumentException}.
 */
final class JsonArguments {
  /** Bounds the memory of a parsed body, which is far larger than its text. */
  private static final int MAX_TOKEN_COUNT = 1_000_000;

  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxTokenCount(MAX_TOKEN_COUNT).build())
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
          .build();

  private final @Nullable Object tree;

  JsonArguments(byte[] body) {
    try {
      tree = body.length == 0 ? List.of() : MAPPER.readValue(body, Object.class);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          "the body is not valid JSON: " + e.getOriginalMessage(), e);
    }
  }

  /** Returns the arguments in the order of the parameters of {@code method}. */
  List<?> listArguments(MethodModel method) {
    List<String> names = listParameterNames(method);
    if (tree instanceof List<?> arguments && arguments.size() == names.size()) {
      return arguments;
    }
    if (tree instanceof Map<?, ?> arguments && arguments.keySet().equals(Set.copyOf(names))) {
      return names.stream().map(arguments::get).toList();
    }
    throw new IllegalArgumentException(
        "expected a JSON array of "
            + names.size()
            + " arguments, or an object with the members "
            + names);
  }

  byte[] encodeArguments(MethodModel method, ValueCodecs codecs) {
    List<?> arguments = listArguments(method);
    List<String> names = listParameterNames(method);
    TreeEncoder encoder = new TreeEncoder(codecs, JsonArguments::parseScalar);
    for (int index = 0; index < names.size(); index++) {
      encoder.appendValue(
          names.get(index), method.getParameterTypes().get(index), arguments.get(index));
    }
    return encoder.toByteArray();
  }

  static List<String> listParameterNames(MethodModel method) {
    return Arrays.stream(method.getExecutable().getParameters()).map(Parameter::getName).toList();
  }

  /** Only a string converts to another kind: 20270108 must not become a day since the epoch. */
  private static @Nullable Object parseScalar(Object scalar, Class<?> type) {
    Class<?> boxedType = MethodType.methodType(type).wrap().returnType();
    if (!(scalar instanceof String
        || (scalar instanceof Number && Number.class.isAssignableFrom(boxedType)))) {
      return null;
    }
    // The two frequent conversions avoid Jackson, which would serialize and parse the number again.
    if (scalar instanceof Integer number && boxedType == Long.class) {
      return number.longValue();
    } else if (scalar instanceof Number number && boxedType == Double.class) {
      return number.doubleValue();
    }
    try {
      // Jackson would wrap the values from 128 to 255 around.
      return boxedType == Byte.class
          ? Byte.valueOf(scalar.toString())
          : MAPPER.convertValue(scalar, boxedType);
    } catch (JacksonException | IllegalArgumentException _) {
      return null;
    }
  }
}
