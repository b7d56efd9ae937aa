package dev.tenure.examples.registration.cli;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The cells of one row, by column name. Getters throw {@link InputException} for invalid cells. */
final class CsvRow {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;
  private static final char NO_BREAK_SPACE = 0xA0;

  /** A whole number with thousands separators or a zero fraction, such as 1,200 or 30.00. */
  private static final Pattern FORMATTED_INTEGER =
      Pattern.compile(
          "(?<digits>-?(?:[1-9]\\d{0,2}(?<grouping>[.,'’\\h])\\d{3}(?:\\k<grouping>\\d{3})*|\\d+))(?:[.,]0+)?");

  private static final Pattern AMBIGUOUS_INTEGER = Pattern.compile("-?[1-9]\\d{0,2}[.,]\\d{3}");

  /** What a spreadsheet makes of an id of digits: 74311.0, 74311.00, 72,570 or 7.43E+11. */
  private static final Pattern FORMATTED_ID =
      Pattern.compile(
          "\\d+[.,]0|\\d{4,}[.,]00|\\d{1,3}(,\\d{3})+(\\.0+)?|\\d([.,]\\d+)?[Ee]\\+\\d+");

  /** The runtime's limit for the id of a context. */
  private static final int MAX_ID_LENGTH = 1024;

  private static final Pattern TIME =
      Pattern.compile(
          "(?<hour>\\d{1,2}):(?<minute>[0-5]\\d)(?::00)?(?:\\h*(?<half>[ap])\\.?m\\.?)?",
          Pattern.CASE_INSENSITIVE);

  private final CsvRecord record;
  private final Map<String, Integer> columnIndexes;
  private final char separator;

  CsvRow(CsvRecord record, Map<String, Integer> columnIndexes, char separator) {
    this.record = record;
    this.columnIndexes = columnIndexes;
    this.separator = separator;
  }

  /** Returns the cell without surrounding white space. Spreadsheets omit trailing empty cells. */
  String getText(String column) {
    int index = Objects.requireNonNull(columnIndexes.get(column), column);
    String text = index < record.getFieldCount() ? record.getField(index) : "";
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      throw new InputException(
          column + " '" + text + "' is not valid UTF-8; save the file as \"CSV UTF-8\"");
    }
    return text.replace(NO_BREAK_SPACE, ' ').strip();
  }

  String getRequiredText(String column) {
    String text = getText(column);
    if (text.isEmpty()) {
      throw new InputException(column + " is empty");
    }
    return text;
  }

  String getId(String column) {
    String id = getRequiredText(column);
    if (id.length() > MAX_ID_LENGTH) {
      throw new InputException(
          column + " has " + id.length() + " characters, and the limit is " + MAX_ID_LENGTH);
    }
    if (FORMATTED_ID.matcher(id).matches()) {
      throw new InputException(
          column
              + " '"
              + id
              + "' looks like a formatted number; format the column as text, or rename the id");
    }
    return id;
  }

  int getCount(String column) {
    long count = getInteger(column);
    if (count < 0 || count > Integer.MAX_VALUE) {
      throw new InputException(
          column + " must be from 0 to " + Integer.MAX_VALUE + ", got " + count);
    }
    return (int) count;
  }

  long getInteger(String column) {
    String text = getRequiredText(column);
    try {
      BigDecimal number = new BigDecimal(removeSeparators(column, text));
      if (number.scale() < 0) {
        throw new InputException(
            column + " '" + text + "' may have been rounded; write it with all its digits");
      }
      return number.longValueExact();
    } catch (NumberFormatException | ArithmeticException e) {
      throw new InputException(column + " must be a whole number, got '" + text + "'", e);
    }
  }

  /** Returns a time such as 09:00, 9:00, 09:00:00 or 9:00 AM as minutes since midnight. */
  int getMinuteOfDay(String column) {
    String text = getRequiredText(column);
    Matcher matcher = TIME.matcher(text);
    if (matcher.matches()) {
      int hour = Integer.parseInt(matcher.group("hour"));
      int minute = Integer.parseInt(matcher.group("minute"));
      String half = matcher.group("half");
      if (half == null && hour * 60 + minute <= 24 * 60) {
        return hour * 60 + minute;
      }
      if (half != null && hour >= 1 && hour <= 12) {
        return (hour % 12 + (half.equalsIgnoreCase("p") ? 12 : 0)) * 60 + minute;
      }
    }
    throw new InputException(column + " must be a time of day as HH:MM, got '" + text + "'");
  }

  /** Returns whether the cell is a time with AM or PM. */
  boolean isTwelveHourTime(String column) {
    Matcher matcher = TIME.matcher(getText(column));
    return matcher.matches() && matcher.group("half") != null;
  }

  private String removeSeparators(String column, String text) {
    Matcher matcher = FORMATTED_INTEGER.matcher(text);
    if (!matcher.matches()) {
      return text;
    }
    String grouping = Objects.requireNonNullElse(matcher.group("grouping"), "");
    // A locale that separates fields with commas has no decimal comma.
    if (!grouping.isEmpty()
        && grouping.charAt(0) != separator
        && AMBIGUOUS_INTEGER.matcher(text).matches()) {
      throw new InputException(
          column + " '" + text + "' is ambiguous; write it without '" + grouping + "'");
    }
    return matcher.group("digits").replace(grouping, "");
  }
}
