package dev.tenure.examples.registration.cli;

import dev.tenure.examples.registration.Meeting;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Converts the days of one file's rows to {@link Meeting#DAY_LETTERS}.
 *
 * <p>A day is a letter or an English name of any usual length. TU, TH, FR and SU are both a name
 * and two letters, so a value with one of them is read in the notation that the file's rows show. A
 * file with such a value needs a second pass, once all rows have been seen.
 *
 * <p>They are one day if a row has names, such as TTH, and none has the letter R, H or U for a day.
 * Among rows that have only letters, SU is Saturday and Sunday, and TH is two days beside an H.
 * Otherwise they are errors.
 */
final class DayParser {
  /** What a row shows about its file. */
  private enum Notation {
    /** A day has several letters. */
    NAMES,
    /** Every day of a value has one letter. */
    LETTERS,
    /** Thursday is R, or Sunday is U, which no name begins with. */
    R_OR_U,
    /** Thursday is H. */
    H
  }

  /** One day as the value spells it, in upper case, and as a letter of a {@link Meeting}. */
  private record Day(String spelling, char letter) {}

  private static final List<String> DAY_NAMES =
      List.of("Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun");

  /** Group N is day N of {@link #DAY_NAMES}, counted from 1. The longest name matches. */
  private static final Pattern DAY =
      Pattern.compile(
          "(MONDAYS?|MON|MO|M)|(TUESDAYS?|TUES?|TU|T(?!H))|(WEDNESDAYS?|WEDS?|WE|W)"
              + "|(THURSDAYS?|THURS?|THU|TH|R|H)|(FRIDAYS?|FRI|FR|F)"
              + "|(SATURDAYS?|SAT|SA|S(?!U))|(SUNDAYS?|SUN|SU|U)");

  private static final Set<String> AMBIGUOUS_NAMES = Set.of("TU", "TH", "FR", "SU");

  private static final Pattern SEPARATORS = Pattern.compile("\\bAND\\b|[\\s,;/&+._\\p{Pd}]+");

  /** M-W is two or three days. M-W-F and -T-R--- are lists. */
  private static final Pattern RANGE =
      Pattern.compile("(?<![\\p{Pd}\\w])\\w+\\.?\\p{Pd}\\w++(?!\\.?\\p{Pd})");

  private static final Pattern SPACED_DASH = Pattern.compile("\\h*(\\p{Pd})\\h*");

  private final Set<Notation> notations = EnumSet.noneOf(Notation.class);
  private boolean hasAmbiguousValue;
  private boolean isSecondPass;

  /** Ends the first pass, and returns whether any of its results was provisional. */
  boolean beginSecondPass() {
    isSecondPass = true;
    return hasAmbiguousValue;
  }

  /** Returns one letter for each day of {@code text}, or throws {@link InputException}. */
  String parseDays(String text) {
    List<Day> days = splitDays(text);
    List<String> tokens = days.stream().map(Day::spelling).toList();
    String asNames =
        days.stream().map(day -> String.valueOf(day.letter())).collect(Collectors.joining());
    int repeatedIndex = findRepeatedDay(asNames);
    if (repeatedIndex >= 0) {
      String day = formatDays(asNames.substring(repeatedIndex, repeatedIndex + 1));
      throw new InputException(
          "days '%s' has %s twice; write R for Thursday and U for Sunday".formatted(text, day));
    } else if (RANGE.matcher(SPACED_DASH.matcher(text).replaceAll("$1")).find()) {
      throw new InputException("days '" + text + "' may be a range; list each day, without '-'");
    }
    if (tokens.contains("R") || tokens.contains("U")) {
      notations.add(Notation.R_OR_U);
    }
    if (tokens.contains("H")) {
      notations.add(Notation.H);
    }
    List<String> names = tokens.stream().filter(token -> token.length() > 1).toList();
    String asLetters = text.toUpperCase(Locale.ROOT).replace('H', 'R');
    // Separators and capitals show where a day ends.
    boolean mayBeLetters =
        AMBIGUOUS_NAMES.containsAll(names)
            && text.matches("[A-Z]+|[a-z]+")
            && findRepeatedDay(asLetters) < 0;
    if (names.isEmpty() || !mayBeLetters) {
      notations.add(names.isEmpty() ? Notation.LETTERS : Notation.NAMES);
      return asNames;
    }
    hasAmbiguousValue = true;
    return isSecondPass ? selectReading(text, names, asNames, asLetters) : asNames;
  }

  private String selectReading(String text, List<String> names, String asNames, String asLetters) {
    boolean hasLetterForName =
        notations.contains(Notation.R_OR_U) || notations.contains(Notation.H);
    if (notations.contains(Notation.NAMES)) {
      if (!hasLetterForName) {
        return asNames;
      }
    } else if (names.stream().allMatch(name -> isTwoDays(name, hasLetterForName))) {
      return asLetters;
    }
    throw new InputException(
        "days '%s' is ambiguous; write %s, or %s"
            .formatted(text, formatDays(asNames), formatDays(asLetters)));
  }

  /** People write TU and FR for one day even among letters, so those are never two days. */
  private boolean isTwoDays(String name, boolean hasLetterForName) {
    return switch (name) {
      case "SU" -> hasLetterForName || notations.contains(Notation.LETTERS);
      case "TH" -> notations.contains(Notation.H);
      default -> false;
    };
  }

  private static List<Day> splitDays(String text) {
    List<Day> days = new ArrayList<>();
    for (String word : SEPARATORS.split(text.toUpperCase(Locale.ROOT), -1)) {
      Matcher matcher = DAY.matcher(word);
      for (int start = 0; start < word.length(); start = matcher.end()) {
        if (!matcher.region(start, word.length()).lookingAt()) {
          throw createSyntaxError(text);
        }
        int dayIndex = 0;
        while (matcher.group(dayIndex + 1) == null) {
          dayIndex++;
        }
        days.add(new Day(matcher.group(), Meeting.DAY_LETTERS.charAt(dayIndex)));
      }
    }
    if (days.isEmpty()) {
      throw createSyntaxError(text);
    }
    return days;
  }

  /** Returns the index of a letter that occurs twice, or -1. */
  private static int findRepeatedDay(String letters) {
    for (int index = 0; index < letters.length(); index++) {
      if (letters.indexOf(letters.charAt(index)) < index) {
        return index;
      }
    }
    return -1;
  }

  private static String formatDays(String letters) {
    return letters
        .chars()
        .mapToObj(letter -> DAY_NAMES.get(Meeting.DAY_LETTERS.indexOf(letter)))
        .collect(Collectors.joining(" "));
  }

  private static InputException createSyntaxError(String text) {
    return new InputException(
        "days must be letters of %s or names such as Tue and Th, got '%s'"
            .formatted(Meeting.DAY_LETTERS, text));
  }
}
