package dev.tenure.core.hook;

/**
 * Bounds the work of a regular expression between two reads of its input, which steps cannot count.
 *
 * <p>A matcher backtracks without reading only among several ways to match the empty string. Those
 * come from alternatives, and from quantifiers of something that may consume no character. The
 * pattern is scanned, not parsed, so a metacharacter in a class or a quotation raises the bound
 * too.
 */
final class RegexPaths {
  /** More than any short run can afford. */
  static final int UNBOUNDED = 1 << 20;

  private RegexPaths() {}

  /** Returns an upper bound of the ways in which {@code regex} can proceed without reading. */
  static long countEmptyPaths(String regex) {
    long pathCount = 1;
    boolean consumesCharacter = false;
    for (int index = 0; index < regex.length() && pathCount < UNBOUNDED; index++) {
      char character = regex.charAt(index);
      if (character == '\\' && index + 1 < regex.length()) {
        char escaped = regex.charAt(++index);
        if (escaped == 'c' || escaped == 'Q') {
          // These change the meaning of a following backslash.
          int end = escaped == 'c' ? index : regex.indexOf("\\E", index);
          index = end < 0 ? regex.length() : end + 1;
          consumesCharacter = false;
        } else if ("pP".indexOf(escaped) >= 0 && regex.startsWith("{", index + 1)) {
          index = Math.max(index, regex.indexOf('}', index));
          consumesCharacter = true;
        } else {
          consumesCharacter = !Character.isLetterOrDigit(escaped) || "dDsSwW".indexOf(escaped) >= 0;
        }
        continue;
      }
      pathCount *=
          switch (character) {
            case '|' -> 2;
            case '?' -> consumesCharacter || isModifier(regex, index) ? 1 : 2;
            case '*', '+' -> consumesCharacter ? 1 : 2;
            case '{' -> consumesCharacter ? 1 : 2 + parseMinimum(regex, index + 1);
            default -> 1;
          };
      consumesCharacter = Character.isLetter(character) || "].-_@/,".indexOf(character) >= 0;
    }
    return Math.min(pathCount, UNBOUNDED);
  }

  /**
   * Returns whether the question mark at {@code index} starts a group or makes a quantifier lazy.
   */
  private static boolean isModifier(String regex, int index) {
    return index > 0 && "(*+".indexOf(regex.charAt(index - 1)) >= 0;
  }

  private static int parseMinimum(String regex, int start) {
    int minimum = 0;
    for (int index = start; index < regex.length() && minimum < UNBOUNDED; index++) {
      char character = regex.charAt(index);
      if (character == ',' || character == '}') {
        return minimum;
      } else if (character < '0' || character > '9') {
        break;
      }
      minimum = 10 * minimum + character - '0';
    }
    return UNBOUNDED;
  }
}
