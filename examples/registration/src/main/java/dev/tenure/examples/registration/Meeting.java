package dev.tenure.examples.registration;

/**
 * When a section meets each week.
 *
 * @param days letters of {@link #DAY_LETTERS}; empty for a section with no fixed meeting
 * @param startMinute minutes since midnight, inclusive
 * @param endMinute minutes since midnight, exclusive
 */
public record Meeting(String days, int startMinute, int endMinute) {
  public static final String DAY_LETTERS = "MTWRFSU";

  private static final int MINUTES_PER_DAY = 24 * 60;

  public boolean conflictsWith(Meeting other) {
    if (startMinute >= other.endMinute || other.startMinute >= endMinute) {
      return false;
    }
    for (int index = 0; index < days.length(); index++) {
      if (other.days.indexOf(days.charAt(index)) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Throws {@link IllegalArgumentException} unless the days and the times are possible. */
  void requireValid() {
    for (int index = 0; index < days.length(); index++) {
      if (DAY_LETTERS.indexOf(days.charAt(index)) < 0) {
        throw new IllegalArgumentException(
            "days must be letters of " + DAY_LETTERS + ", got '" + days + "'");
      }
    }
    if (!days.isEmpty()
        && (startMinute < 0 || endMinute <= startMinute || endMinute > MINUTES_PER_DAY)) {
      throw new IllegalArgumentException(
          "a meeting cannot last from minute " + startMinute + " to minute " + endMinute);
    }
  }
}
