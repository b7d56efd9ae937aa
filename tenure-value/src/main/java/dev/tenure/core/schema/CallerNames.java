package dev.tenure.core.schema;

import java.util.regex.Pattern;

/** The syntax of the name of a role or token. */
public final class CallerNames {
  public static final Pattern PATTERN = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{0,31}");

  private CallerNames() {}

  /** Throws {@link IllegalArgumentException} unless {@code name} can be that of a role or token. */
  public static void requireValidName(String name) {
    if (!PATTERN.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "expected a letter and at most 31 further letters, digits, '_' or '-', got '"
              + name
              + "'");
    }
  }
}
