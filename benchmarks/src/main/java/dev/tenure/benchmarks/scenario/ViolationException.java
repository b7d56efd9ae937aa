package dev.tenure.benchmarks.scenario;

/** A wrong answer or a wrong final state. */
public final class ViolationException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ViolationException(String message) {
    super(message);
  }

  public static <T> void requireEqual(String subject, T expected, T actual) {
    if (!expected.equals(actual)) {
      throw new ViolationException(subject + " is " + actual + ", expected " + expected);
    }
  }
}
