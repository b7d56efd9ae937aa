package dev.tenure.server.http;

import static java.util.Map.entry;

import dev.tenure.core.value.TreeEncoder;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.util.Base64;
import java.util.Currency;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/**
 * Converts JSON scalars to the JDK's classes. Each class has one syntax, and a conversion that
 * would guess, drop a part or overflow fails.
 */
final class JsonScalars {
  /** About as many digits as an event accepts in an argument from any client. */
  static final int MAX_NUMBER_LENGTH = 100_000;

  private static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][+-]?[0-9]+)?");
  private static final Set<String> NON_FINITE_NUMBERS = Set.of("NaN", "Infinity", "-Infinity");

  private static final Map<Class<?>, Function<String, @Nullable Object>> NUMBER_PARSERS =
      Map.of(
          Byte.class, Byte::valueOf,
          Short.class, Short::valueOf,
          Integer.class, Integer::valueOf,
          Long.class, Long::valueOf,
          BigInteger.class, text -> NumberInput.parseBigInteger(text, /* useFastParser= */ true),
          BigDecimal.class, JsonScalars::parseDecimal,
          Float.class, text -> requireInRange(text, Float.valueOf(text)),
          Double.class, text -> requireInRange(text, Double.valueOf(text)));

  private static final Map<Class<?>, Function<String, @Nullable Object>> TEXT_PARSERS =
      Map.ofEntries(
          entry(Boolean.class, JsonScalars::parseBoolean),
          entry(Character.class, JsonScalars::parseCharacter),
          entry(byte[].class, Base64.getDecoder()::decode),
          entry(UUID.class, JsonScalars::parseUuid),
          entry(Currency.class, Currency::getInstance),
          entry(Instant.class, JsonScalars::parseInstant),
          entry(Duration.class, Duration::parse),
          entry(Period.class, Period::parse),
          entry(Year.class, Year::parse),
          entry(YearMonth.class, YearMonth::parse),
          entry(MonthDay.class, MonthDay::parse),
          entry(LocalDate.class, LocalDate::parse),
          entry(LocalTime.class, LocalTime::parse),
          entry(LocalDateTime.class, LocalDateTime::parse),
          entry(OffsetTime.class, OffsetTime::parse),
          entry(OffsetDateTime.class, OffsetDateTime::parse),
          entry(ZonedDateTime.class, JsonScalars::parseZonedTime),
          entry(ZoneId.class, ZoneId::of),
          entry(ZoneOffset.class, ZoneOffset::of));

  private static final Set<Class<?>> FRACTION_CLASSES =
      Set.of(Float.class, Double.class, BigDecimal.class);

  /** The formats of OpenAPI's registry. */
  private static final Map<Class<?>, String> FORMATS =
      Map.ofEntries(
          entry(Byte.class, "int8"),
          entry(Short.class, "int16"),
          entry(Integer.class, "int32"),
          entry(Long.class, "int64"),
          entry(Float.class, "float"),
          entry(Double.class, "double"),
          entry(byte[].class, "byte"),
          entry(UUID.class, "uuid"),
          entry(Instant.class, "date-time"),
          entry(OffsetDateTime.class, "date-time"),
          entry(LocalDate.class, "date"));

  private JsonScalars() {}

  /** Returns null unless {@code scalar} denotes a {@code type}. */
  static @Nullable Object parseScalar(Object scalar, Class<?> type) {
    Class<?> boxedType =
        type.isPrimitive() ? MethodType.methodType(type).wrap().returnType() : type;
    try {
      if (NUMBER_PARSERS.containsKey(boxedType)) {
        return (scalar instanceof Number
                || scalar instanceof TreeEncoder.NumberLiteral
                || (scalar instanceof String text && isNumber(text)))
            ? NUMBER_PARSERS.get(boxedType).apply(scalar.toString())
            : null;
      }
      return scalar instanceof String text && TEXT_PARSERS.containsKey(boxedType)
          ? TEXT_PARSERS.get(boxedType).apply(text)
          : null;
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException _) {
      return null;
    }
  }

  /** Returns the JSON Schema of the form in which a result has a {@code type}. */
  static Map<String, Object> describeScalar(Class<?> type) {
    Class<?> boxedType = MethodType.methodType(type).wrap().returnType();
    Map<String, Object> schema = new TreeMap<>();
    if (NUMBER_PARSERS.containsKey(boxedType)) {
      schema.put("type", FRACTION_CLASSES.contains(boxedType) ? "number" : "integer");
    } else {
      schema.put("type", boxedType == Boolean.class ? "boolean" : "string");
    }
    if (FORMATS.containsKey(boxedType)) {
      schema.put("format", FORMATS.get(boxedType));
    } else if (!type.isPrimitive() && type != String.class) {
      schema.put("description", type.getName());
    }
    return schema;
  }

  /** The JDK's parser takes quadratic time. */
  private static BigDecimal parseDecimal(String text) {
    return NumberInput.parseBigDecimal(text, /* useFastParser= */ true);
  }

  private static boolean isNumber(String text) {
    return text.length() <= MAX_NUMBER_LENGTH
        && (NUMBER.matcher(text).matches() || NON_FINITE_NUMBERS.contains(text));
  }

  /** Returns {@code value}, or null if rounding {@code text} made it infinite or zero. */
  private static @Nullable Object requireInRange(String text, Number value) {
    double rounded = value.doubleValue();
    boolean hasOverflowed = Double.isInfinite(rounded) && !NON_FINITE_NUMBERS.contains(text);
    boolean hasUnderflowed = rounded == 0 && parseDecimal(text).signum() != 0;
    return (hasOverflowed || hasUnderflowed) ? null : value;
  }

  private static @Nullable Object parseBoolean(String text) {
    return (text.equals("true") || text.equals("false")) ? Boolean.valueOf(text) : null;
  }

  private static @Nullable Object parseCharacter(String text) {
    return text.length() == 1 ? text.charAt(0) : null;
  }

  /** {@link UUID#fromString} pads a short group, and truncates a long one. */
  private static @Nullable Object parseUuid(String text) {
    UUID value = UUID.fromString(text);
    return value.toString().equalsIgnoreCase(text) ? value : null;
  }

  /** {@link ZonedDateTime#parse} replaces an offset that this node's rules for the zone lack. */
  private static @Nullable Object parseZonedTime(String text) {
    TemporalAccessor parsed = DateTimeFormatter.ISO_ZONED_DATE_TIME.parse(text);
    ZonedDateTime time = ZonedDateTime.from(parsed);
    return time.getOffset().equals(ZoneOffset.from(parsed)) ? time : null;
  }

  /** {@link Instant#parse} reads a leap second as the second before it. */
  private static @Nullable Object parseInstant(String text) {
    TemporalAccessor parsed = DateTimeFormatter.ISO_INSTANT.parse(text);
    return parsed.query(DateTimeFormatter.parsedLeapSecond()) ? null : Instant.from(parsed);
  }
}
