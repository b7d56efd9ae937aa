package dev.tenure.core.hook;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.format.DateTimeFormatter;
import java.time.format.DecimalStyle;
import java.time.format.FormatStyle;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The defaults of application code, and replacements for the methods that use the JVM's. */
@SuppressWarnings("AnnotateFormatMethod") // Only rewritten code calls these methods.
public final class FixedLocale {
  /** Not the root locale, which abbreviates the names of months and days. */
  public static final Locale LOCALE = Locale.US;

  public static final Charset CHARSET = StandardCharsets.UTF_8;

  private FixedLocale() {}

  @Replaces(String.class)
  public static String format(String format, @Nullable Object[] arguments) {
    return format(LOCALE, format, arguments);
  }

  @Replaces(String.class)
  public static String formatted(String format, @Nullable Object[] arguments) {
    return format(LOCALE, format, arguments);
  }

  @Replaces(String.class)
  public static String format(
      Locale locale, String format, @Nullable Object @Nullable [] arguments) {
    RunScope scope = RunScope.getCurrent();
    scope.reserveBytes(OperandMeter.meterFormat(format, arguments, scope));
    for (int index = 0; arguments != null && index < arguments.length; index++) {
      if (arguments[index] instanceof BigDecimal) {
        OperandLimits.checkDecimalCall("format", new Object[] {arguments[index]});
      } else if (arguments[index] instanceof BigInteger) {
        OperandLimits.checkIntegerCall("format", new Object[] {arguments[index]});
      } else if (arguments[index] instanceof TemporalAccessor && format.contains("Z")) {
        // The conversion %tZ asks the rules whether daylight saving time applies.
        ZoneHooks.noteValue(arguments[index]);
      }
    }
    return String.format(locale, format, StableHashes.replaceFormatArguments(format, arguments));
  }

  @Replaces(DateTimeFormatter.class)
  public static DateTimeFormatter ofLocalizedDate(FormatStyle style) {
    return DateTimeFormatter.ofLocalizedDate(style).withLocale(LOCALE);
  }

  @Replaces(DateTimeFormatter.class)
  public static DateTimeFormatter ofLocalizedTime(FormatStyle style) {
    return DateTimeFormatter.ofLocalizedTime(style).withLocale(LOCALE);
  }

  @Replaces(DateTimeFormatter.class)
  public static DateTimeFormatter ofLocalizedDateTime(FormatStyle style) {
    return DateTimeFormatter.ofLocalizedDateTime(style).withLocale(LOCALE);
  }

  @Replaces(DateTimeFormatter.class)
  public static DateTimeFormatter ofLocalizedDateTime(
      FormatStyle dateStyle, FormatStyle timeStyle) {
    return DateTimeFormatter.ofLocalizedDateTime(dateStyle, timeStyle).withLocale(LOCALE);
  }

  @Replaces(DateTimeFormatter.class)
  public static DateTimeFormatter ofLocalizedPattern(String template) {
    return DateTimeFormatter.ofLocalizedPattern(template).withLocale(LOCALE);
  }

  @Replaces(DecimalStyle.class)
  public static DecimalStyle ofDefaultLocale() {
    return DecimalStyle.of(LOCALE);
  }
}
