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
}
