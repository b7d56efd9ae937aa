package dev.tenure.server.http;

import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.value.TreeEncoder;
import dev.tenure.core.value.ValueCodecs;
import dev.tenure.core.value.ValueType;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Parameter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * The arguments in a request's body: an array by position, or an object by parameter name. Input
 * that does not fit causes an {@link IllegalArgumentException}.
 */
final class JsonArguments {
  /** Bounds the memory of a parsed body, which is far larger than its text. */
  private static final int MAX_TOKEN_COUNT = 1_000_000;

  /** Bounds the tokens of all parsed bodies together. A body has at most one for each byte. */
  private static final Semaphore TOKEN_PERMITS = new Semaphore(MAX_TOKEN_COUNT, true);

  /** Leaves most of the 6 s in which a request can start to run. */
  private static final long PERMIT_TIMEOUT_SECONDS = 2;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxTokenCount(MAX_TOKEN_COUNT)
                  .maxNumberLength(JsonScalars.MAX_NUMBER_LENGTH)
                  .build())
          .enable(StreamReadFeature.USE_FAST_BIG_NUMBER_PARSER)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          // The table of names would keep clients' input after their requests.
          .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .recyclerPool(JsonRecyclerPools.newBoundedPool(16))
          .build();

  /** A {@code double} needs its sign, and a {@link BigDecimal} its scale. */
  private record NegativeZero(String text) implements TreeEncoder.NumberLiteral {
    @Override
    public Number getDefaultValue() {
      return -0.0;
    }

    @Override
    public String toString() {
      return text;
    }
  }

  private final @Nullable Object tree;

  private JsonArguments(@Nullable Object tree) {
    this.tree = tree;
  }

  /** Parses {@code body} for {@code converter}, which must neither block nor keep its argument. */
  static <T> T convertBody(byte[] body, Function<JsonArguments, T> converter) {
    int permitCount = Math.min(body.length, MAX_TOKEN_COUNT);
    acquirePermits(permitCount);
    try {
      return converter.apply(new JsonArguments(body.length == 0 ? List.of() : parseBody(body)));
    } finally {
      TOKEN_PERMITS.release(permitCount);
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
    List<String> missingNames =
        tree instanceof Map<?, ?> members
            ? names.stream().filter(name -> !members.containsKey(name)).toList()
            : List.of();
    throw new IllegalArgumentException(
        "expected a JSON array of "
            + names.size()
            + " arguments, or an object with the members "
            + names
            + (missingNames.isEmpty() ? "" : "; the object lacks " + missingNames));
  }

  /** {@code resolvedTypes} are the parameter types of {@code method} in the target's class. */
  TreeEncoder encodeArguments(
      MethodModel method, List<ValueType> resolvedTypes, ValueCodecs codecs) {
    List<?> arguments = listArguments(method);
    List<String> names = listParameterNames(method);
    TreeEncoder encoder =
        new TreeEncoder(codecs, JsonScalars::parseScalar, JacksonAnnotations::getMembers);
    for (int index = 0; index < names.size(); index++) {
      encoder.appendValue(
          names.get(index),
          method.getParameterTypes().get(index),
          resolvedTypes.get(index),
          arguments.get(index));
    }
    return encoder;
  }

  static List<String> listParameterNames(MethodModel method) {
    return Arrays.stream(method.getExecutable().getParameters()).map(Parameter::getName).toList();
  }

  private static void acquirePermits(int permitCount) {
    try {
      if (TOKEN_PERMITS.tryAcquire(permitCount, PERMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new HttpException(
        HttpStatus.TOO_MANY_REQUESTS, "overloaded: this node is parsing too many large bodies");
  }

  private static @Nullable Object parseBody(byte[] body) {
    // The parser would replace malformed bytes, and so change a string.
    if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(body), StandardCharsets.UTF_8)) {
      throw new IllegalArgumentException("the body is not UTF-8");
    }
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), body)) {
      Object tree = parser.nextToken() == null ? List.of() : readTree(parser);
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException("the body is not valid JSON: it has several values");
      }
      return tree;
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          "the body is not valid JSON: " + e.getOriginalMessage(), e);
    }
  }

  private static @Nullable Object readTree(JsonParser parser) {
    return switch (parser.currentToken()) {
      case START_ARRAY -> {
        List<@Nullable Object> elements = new ArrayList<>(0);
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readTree(parser));
        }
        yield elements;
      }
      case START_OBJECT -> {
        Map<String, @Nullable Object> members = new LinkedHashMap<>(2);
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          members.put(name, readTree(parser));
        }
        yield members;
      }
      case VALUE_STRING -> parser.getString();
      case VALUE_NUMBER_INT -> retainSign(parser, parser.getNumberValue());
      case VALUE_NUMBER_FLOAT -> retainSign(parser, parser.getDecimalValue());
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      default -> null;
    };
  }

  private static Object retainSign(JsonParser parser, Number value) {
    boolean isZero = value instanceof BigDecimal decimal ? decimal.signum() == 0 : value.equals(0);
    return isZero && parser.getString().startsWith("-")
        ? new NegativeZero(parser.getString())
        : value;
  }
}
