package dev.tenure.examples.registration.cli;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The cells of one row, by column name. Getters throw {@link InputException} for invalid cells. */
final class CsvRow {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;
  private static final char NO_BREAK_SPACE = 0xA0;

  /** A whole number with thousands separators or a zero fraction, such as 1,200 or 30.00. */
  private static final Pattern FORMATTED_INTEGER =
      Pattern.compile(
          "(?<digits>-?(?:[1-9]\\d{0,2}(?<grouping>[.,'’\\h])\\d{3}(?:\\k<grouping>\\d{3})*|\\d+))(?:[.,]0+)?");

  private static final Pattern AMBIGUOUS_INTEGER = Pattern.compile("-?[1-9]\\d{0,2}[.,]\\d{3}");

  private static final Pattern SPLIT_NUMBER = Pattern.compile("[1-9]\\d{0,2},\\d{3}(\\.0+)?");

  /** Credits with three decimals, which in another column could be thousands. */
  private static final Pattern DECIMAL_CREDITS =
      Pattern.compile("(?<whole>\\d{1,3})[.,](?<fraction>\\d{3})");

  /** What a spreadsheet makes of an id of digits: 74311.0, 74311.00, 72,570 or 7.43E+11. */
  private static final Pattern FORMATTED_ID =
      Pattern.compile(
          "\\d+[.,]0|\\d{4,}[.,]00|\\d{1,3}(,\\d{3})+(\\.0+)?|\\d([.,]\\d+)?[Ee]\\+\\d+");

  /** The runtime's limit for the id of a context. */
  private static final int MAX_ID_LENGTH = 1024;

  /** 9:00, 09:00:00 or 0900; with AM or PM, also 9 and 9.00, which alone could be a fraction. */
  private static final Pattern TIME =
      Pattern.compile(
          "(?<hour>\\d{1,2})(?:(?::|\\.(?=.*[ap]))?(?<minute>[0-5]\\d)(?::00)?|(?=\\h*[ap]))"
              + "(?:\\h*(?<half>[ap])\\.?(?:m\\.?)?)?",
          Pattern.CASE_INSENSITIVE);

  private final CsvRecord record;
  private final BitSet quotedIndexes;
  private final Map<String, Integer> columnIndexes;
  private final char separator;

  CsvRow(
      CsvRecord record, BitSet quotedIndexes, Map<String, Integer> columnIndexes, char separator) {
    this.record = record;
    this.quotedIndexes = quotedIndexes;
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
    checkSplitNumber(column);
    return toCount(column, getInteger(column));
  }

  /** Returns a course's credits. Those are never thousands, so 4.000 is 4. */
  int getCredits(String column) {
    Matcher matcher = DECIMAL_CREDITS.matcher(getText(column));
    if (!matcher.matches()) {
      return toCount(column, getInteger(column));
    } else if (!matcher.group("fraction").equals("000")) {
      throw new InputException(column + " must be a whole number, got '" + getText(column) + "'");
    }
    return Integer.parseInt(matcher.group("whole"));
  }

  /** Like {@link #getCredits}, but a limit of thousands can stand for no limit. */
  int getCreditLimit(String column) {
    String text = getText(column);
    boolean mayBeThousands = text.matches("1[.,]000") || (separator == ',' && text.contains(","));
    return mayBeThousands ? getCount(column) : getCredits(column);
  }

  /** An unquoted 2,200 shifts the later values of its row, and the last into an ignored column. */
  private void checkSplitNumber(String column) {
    int nextIndex = Objects.requireNonNull(columnIndexes.get(column), column) + 1;
    if (separator != ','
        || nextIndex >= record.getFieldCount()
        || quotedIndexes.get(nextIndex - 1)
        || quotedIndexes.get(nextIndex)
        || IntStream.range(nextIndex, record.getFieldCount())
            .allMatch(
                index -> columnIndexes.containsValue(index) || record.getField(index).isBlank())) {
      return;
    }
    String pair = getText(column) + "," + record.getField(nextIndex).stripTrailing();
    if (SPLIT_NUMBER.matcher(pair).matches()) {
      throw new InputException(
          ("%s and the next field may be the one number %s; write \"%s\" or \"%s\" with the quotes,"
                  + " or delete the columns that are not read")
              .formatted(column, pair, pair, getText(column)));
    }
  }

  private static int toCount(String column, long count) {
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

  /** Returns a {@link #TIME} as minutes since midnight. */
  int getMinuteOfDay(String column) {
    String text = getRequiredText(column);
    Matcher matcher = TIME.matcher(text);
    if (matcher.matches()) {
      int hour = Integer.parseInt(matcher.group("hour"));
      int minute = Integer.parseInt(Objects.requireNonNullElse(matcher.group("minute"), "0"));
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
      String alternative =
          text.endsWith("000") ? " or " + text.substring(0, text.length() - 4) : "";
      throw new InputException(
          column
              + " '"
              + text
              + "' is ambiguous; write "
              + text.replace(grouping, "")
              + alternative);
    }
    return matcher.group("digits").replace(grouping, "");
  }
}
