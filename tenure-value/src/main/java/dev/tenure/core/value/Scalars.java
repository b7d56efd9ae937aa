package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.math.BigInteger;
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
import java.util.Currency;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The table of immutable JDK classes that are values. Stored data depends on these conversions. */
final class Scalars {
  private static final Map<Class<?>, Scalar> TABLE = new LinkedHashMap<>();

  static {
    TABLE.put(String.class, new StringScalar());
    TABLE.put(Boolean.class, new BooleanScalar());
    TABLE.put(BigDecimal.class, DecimalScalar.BIG_DECIMAL);
    TABLE.put(BigInteger.class, DecimalScalar.BIG_INTEGER);
    addInteger(Byte.class, value -> value, number -> (byte) number);
    addInteger(Short.class, value -> value, number -> (short) number);
    addInteger(Character.class, value -> value, number -> (char) number);
    addInteger(Integer.class, value -> value, number -> (int) number);
    addInteger(Long.class, value -> value, number -> number);
    addInteger(Float.class, value -> toSortableBits(value), bits -> (float) fromSortableBits(bits));
    addInteger(Double.class, Scalars::toSortableBits, Scalars::fromSortableBits);
    addInteger(LocalDate.class, LocalDate::toEpochDay, LocalDate::ofEpochDay);
    addInteger(LocalTime.class, LocalTime::toNanoOfDay, LocalTime::ofNanoOfDay);
    addInteger(Year.class, Year::getValue, number -> Year.of((int) number));
    addPair(Instant.class, Instant::getEpochSecond, Instant::getNano, Instant::ofEpochSecond);
    addPair(Duration.class, Duration::getSeconds, Duration::getNano, Duration::ofSeconds);
    addPair(UUID.class, UUID::getMostSignificantBits, UUID::getLeastSignificantBits, UUID::new);
    addPair(
        YearMonth.class,
        YearMonth::getYear,
        YearMonth::getMonthValue,
        (year, month) -> YearMonth.of(Math.toIntExact(year), Math.toIntExact(month)));
    addPair(
        MonthDay.class,
        MonthDay::getMonthValue,
        MonthDay::getDayOfMonth,
        (month, day) -> MonthDay.of(Math.toIntExact(month), Math.toIntExact(day)));
    addPair(
        LocalDateTime.class,
        value -> value.toLocalDate().toEpochDay(),
        value -> value.toLocalTime().toNanoOfDay(),
        (day, nanos) -> LocalDate.ofEpochDay(day).atTime(LocalTime.ofNanoOfDay(nanos)));
    addFormatted(OffsetDateTime.class, OffsetDateTime::toString, OffsetDateTime::parse);
    addFormatted(OffsetTime.class, OffsetTime::toString, OffsetTime::parse);
    addFormatted(ZonedDateTime.class, ZonedDateTime::toString, Scalars::parseZonedTime);
    addFormatted(ZoneId.class, ZoneId::getId, ZoneId::of);
    addFormatted(ZoneOffset.class, ZoneOffset::getId, ZoneOffset::of);
    addFormatted(Period.class, Period::toString, Period::parse);
    addFormatted(Currency.class, Currency::getCurrencyCode, Currency::getInstance);
  }

  private Scalars() {}

  /** Returns the encodings of {@code type}, which may be primitive, or null if it is no scalar. */
  static @Nullable Scalar findScalar(Class<?> type) {
    return TABLE.get(type.isPrimitive() ? MethodType.methodType(type).wrap().returnType() : type);
  }

  static Set<Class<?>> listClasses() {
    return TABLE.keySet();
  }

  /** Keeps the offset in {@code text}, which a JDK with other time zone rules may have computed. */
  private static ZonedDateTime parseZonedTime(String text) {
    ZonedDateTime parsed = ZonedDateTime.parse(text);
    int zoneIndex = text.indexOf('[');
    if (zoneIndex < 0) {
      return parsed;
    }
    OffsetDateTime written = OffsetDateTime.parse(text.substring(0, zoneIndex));
    return written.getOffset().equals(parsed.getOffset())
        ? parsed
        : Instances.allocateZonedTime(written, parsed.getZone());
  }

  /** Returns bits whose signed order is that of {@link Double#compare}. */
  private static long toSortableBits(double value) {
    return invertNegative(Double.doubleToLongBits(value));
  }

  private static double fromSortableBits(long bits) {
    return Double.longBitsToDouble(invertNegative(bits));
  }

  private static long invertNegative(long bits) {
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }

  private static <T> void addInteger(
      Class<T> type, ToLongFunction<T> toLong, LongFunction<T> factory) {
    TABLE.put(type, new IntegerScalar<>(type, toLong, factory));
  }

  private static <T> void addPair(
      Class<T> type,
      ToLongFunction<T> major,
      ToLongFunction<T> minor,
      BiFunction<Long, Long, T> factory) {
    TABLE.put(type, new PairScalar<>(type, major, minor, factory));
  }

  private static <T> void addFormatted(
      Class<T> type, Function<T, String> formatter, Function<String, T> parser) {
    TABLE.put(type, new FormattedScalar<>(type, formatter, parser));
  }

  private record StringScalar() implements Scalar.Ordered {
    @Override
    public void writeValue(Object value, ByteWriter output) {
      Text.writeWithLength((String) value, output.writeByte(Tag.TEXT));
    }

    @Override
    public @Nullable Object readValue(int tag, ValueReader reader) {
      return tag == Tag.TEXT ? reader.readText() : null;
    }

    @Override
    public void writeKey(Object value, ByteWriter output) {
      Text.writeText((String) value, output);
    }

    @Override
    public int estimateKeyBytes(Object value) {
      return Math.min(((String) value).length(), KeyCodec.MAX_BYTES);
    }

    @Override
    public Object readKey(ByteReader input) {
      int length = input.getRemaining();
      return Text.decode(input.getBuffer(), input.skipBytes(length), length);
    }
  }

  private record BooleanScalar() implements Scalar.Ordered {
    @Override
    public void writeValue(Object value, ByteWriter output) {
      output.writeByte((Boolean) value ? Tag.TRUE : Tag.FALSE);
    }

    @Override
    public @Nullable Object readValue(int tag, ValueReader reader) {
      return (tag == Tag.TRUE || tag == Tag.FALSE) ? tag == Tag.TRUE : null;
    }

    @Override
    public void writeKey(Object value, ByteWriter output) {
      output.writeBoolean((Boolean) value);
    }

    @Override
    public Object readKey(ByteReader input) {
      return input.readBoolean();
    }
  }

  /** A class that maps to a {@code long} monotonically. */
  private record IntegerScalar<T>(Class<T> type, ToLongFunction<T> toLong, LongFunction<T> factory)
      implements Scalar.Ordered {
    @Override
    public void writeValue(Object value, ByteWriter output) {
      output.writeByte(Tag.INTEGER).writeSignedVarLong(toLong.applyAsLong(type.cast(value)));
    }

    @Override
    public @Nullable Object readValue(int tag, ValueReader reader) {
      if (tag != Tag.INTEGER) {
        return null;
      }
      long number = reader.input.readSignedVarLong();
      if (type == Integer.class && number == (int) number) {
        return (int) number;
      }
      T value = factory.apply(number);
      if (toLong.applyAsLong(value) != number) {
        throw new MalformedDataException(number + " is out of range for " + type.getSimpleName());
      }
      return value;
    }

    @Override
    public void writeKey(Object value, ByteWriter output) {
      output.writeLong(toLong.applyAsLong(type.cast(value)) ^ Long.MIN_VALUE);
    }

    @Override
    public Object readKey(ByteReader input) {
      return factory.apply(input.readLong() ^ Long.MIN_VALUE);
    }
  }

  /** A class that maps to two {@code long}s, ordered by {@code major} and then by {@code minor}. */
  private record PairScalar<T>(
      Class<T> type,
      ToLongFunction<T> major,
      ToLongFunction<T> minor,
      BiFunction<Long, Long, T> factory)
      implements Scalar.Ordered {
    @Override
    public void writeValue(Object value, ByteWriter output) {
      output.writeByte(Tag.LIST).writeVarInt(2);
      output.writeByte(Tag.INTEGER).writeSignedVarLong(major.applyAsLong(type.cast(value)));
      output.writeByte(Tag.INTEGER).writeSignedVarLong(minor.applyAsLong(type.cast(value)));
    }

    @Override
    public @Nullable Object readValue(int tag, ValueReader reader) {
      ByteReader input = reader.input;
      if (tag != Tag.LIST || input.readVarInt() != 2 || input.readByte() != Tag.INTEGER) {
        return null;
      }
      long first = input.readSignedVarLong();
      return input.readByte() == Tag.INTEGER
          ? factory.apply(first, input.readSignedVarLong())
          : null;
    }

    @Override
    public void writeKey(Object value, ByteWriter output) {
      output.writeLong(major.applyAsLong(type.cast(value)) ^ Long.MIN_VALUE);
      output.writeLong(minor.applyAsLong(type.cast(value)) ^ Long.MIN_VALUE);
    }

    @Override
    public Object readKey(ByteReader input) {
      return factory.apply(input.readLong() ^ Long.MIN_VALUE, input.readLong() ^ Long.MIN_VALUE);
    }
  }

  /** A class that is stored in its standard text form. */
  private record FormattedScalar<T>(
      Class<T> type, Function<T, String> formatter, Function<String, T> parser) implements Scalar {
    @Override
    public void writeValue(Object value, ByteWriter output) {
      output.writeByte(Tag.TEXT).writeString(formatter.apply(type.cast(value)));
    }

    @Override
    public @Nullable Object readValue(int tag, ValueReader reader) {
      return tag == Tag.TEXT ? parser.apply(reader.readText()) : null;
    }
  }
}
