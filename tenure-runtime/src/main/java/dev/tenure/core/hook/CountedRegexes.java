package dev.tenure.core.hook;

import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replacements that give every regular expression its input as a {@link CountedText}. */
public final class CountedRegexes {
  /** A pattern of this length cannot backtrack, and {@link String#split} has a fast path for it. */
  private static final int MAX_SIMPLE_PATTERN_LENGTH = 2;

  /** The most pattern elements that a short run may visit between two reads of the input. */
  private static final int MAX_UNCOUNTED_ELEMENTS = 2_048;

  private CountedRegexes() {}

  @Replaces(Pattern.class)
  public static Pattern compile(String regex) {
    return compile(regex, 0);
  }

  @Replaces(Pattern.class)
  public static Pattern compile(String regex, int flags) {
    RunScope scope = RunScope.getCurrent();
    if ((flags & Pattern.CANON_EQ) != 0) {
      // The pattern is expanded with the permutations of its combining marks.
      scope.requireWorker();
    }
    scope.meterSteps(regex.length());
    return Pattern.compile(regex, flags);
  }

  @Replaces(Pattern.class)
  public static Matcher matcher(Pattern pattern, CharSequence input) {
    return pattern.matcher(countInput(pattern, input));
  }

  @Replaces(Pattern.class)
  public static boolean matches(String regex, CharSequence input) {
    return matcher(compile(regex), input).matches();
  }

  @Replaces(Pattern.class)
  public static String[] split(Pattern pattern, CharSequence input) {
    return split(pattern, input, 0);
  }

  @Replaces(Pattern.class)
  public static String[] split(Pattern pattern, CharSequence input, int limit) {
    return pattern.split(countInput(pattern, input), limit);
  }

  @Replaces(Pattern.class)
  public static String[] splitWithDelimiters(Pattern pattern, CharSequence input, int limit) {
    return pattern.splitWithDelimiters(countInput(pattern, input), limit);
  }

  @Replaces(Pattern.class)
  public static Stream<String> splitAsStream(Pattern pattern, CharSequence input) {
    return pattern.splitAsStream(countInput(pattern, input));
  }

  @Replaces(Pattern.class)
  public static Predicate<String> asPredicate(Pattern pattern) {
    return input -> matcher(pattern, input).find();
  }

  @Replaces(Pattern.class)
  public static Predicate<String> asMatchPredicate(Pattern pattern) {
    return input -> matcher(pattern, input).matches();
  }

  @Replaces(Matcher.class)
  public static Matcher reset(Matcher matcher, CharSequence input) {
    return matcher.reset(countInput(matcher.pattern(), input));
  }

  @Replaces(Matcher.class)
  public static String replaceAll(Matcher matcher, String replacement) {
    meterReplacement(matcher, replacement);
    return matcher.replaceAll(replacement);
  }

  @Replaces(Matcher.class)
  public static String replaceFirst(Matcher matcher, String replacement) {
    meterReplacement(matcher, replacement);
    return matcher.replaceFirst(replacement);
  }

  @Replaces(Matcher.class)
  public static String replaceAll(Matcher matcher, Function<MatchResult, String> replacer) {
    return matcher.replaceAll(meterReplacer(replacer));
  }

  @Replaces(Matcher.class)
  public static String replaceFirst(Matcher matcher, Function<MatchResult, String> replacer) {
    return matcher.replaceFirst(meterReplacer(replacer));
  }

  @Replaces(String.class)
  public static boolean matches(String input, String regex) {
    return matcher(compile(regex), input).matches();
  }

  @Replaces(String.class)
  public static String replaceAll(String input, String regex, String replacement) {
    return replaceAll(matcher(compile(regex), input), replacement);
  }

  @Replaces(String.class)
  public static String replaceFirst(String input, String regex, String replacement) {
    return replaceFirst(matcher(compile(regex), input), replacement);
  }

  @Replaces(String.class)
  public static String[] split(String input, String regex) {
    return split(input, regex, 0);
  }

  @Replaces(String.class)
  public static String[] split(String input, String regex, int limit) {
    return regex.length() <= MAX_SIMPLE_PATTERN_LENGTH
        ? input.split(regex, limit)
        : split(compile(regex), input, limit);
  }

  @Replaces(String.class)
  public static String[] splitWithDelimiters(String input, String regex, int limit) {
    return splitWithDelimiters(compile(regex), input, limit);
  }

  private static CountedText countInput(Pattern pattern, CharSequence input) {
    RunScope scope = RunScope.getCurrent();
    if (scope.isShort()) {
      String regex = pattern.pattern();
      OperandMeter.meterLength(regex.length(), scope);
      long pathCount =
          (pattern.flags() & Pattern.LITERAL) != 0 ? 1 : RegexPaths.countEmptyPaths(regex);
      if (pathCount * regex.length() > MAX_UNCOUNTED_ELEMENTS) {
        scope.requireWorker();
      }
      // A search can try each position without reading it.
      OperandMeter.meterContent(input, scope);
      OperandMeter.meterProduct(
          input.length(), pathCount * regex.length() / Hooks.ELEMENTS_PER_STEP, scope);
    }
    return new CountedText(input);
  }

  /** Each position can match, and each group reference can copy the input. */
  private static void meterReplacement(Matcher matcher, @Nullable String replacement) {
    if (replacement != null) {
      OperandMeter.meterProduct(
          matcher.reset().regionEnd(), replacement.length(), RunScope.getCurrent());
    }
  }

  private static Function<MatchResult, String> meterReplacer(
      Function<MatchResult, String> replacer) {
    Objects.requireNonNull(replacer);
    return match -> {
      String replacement = replacer.apply(match);
      RunScope scope = RunScope.getCurrent();
      OperandMeter.meterContent(replacement, scope);
      OperandMeter.meterProduct(match.end() - match.start(), replacement.length(), scope);
      return replacement;
    };
  }
}
