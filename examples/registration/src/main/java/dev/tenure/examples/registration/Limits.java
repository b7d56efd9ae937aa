package dev.tenure.examples.registration;

/** Validates the limits that a catalog sets. */
final class Limits {
  private Limits() {}

  /** Returns {@code value}, which is the parameter {@code name}. */
  static int requireNonNegative(String name, int value) {
    if (value < 0) {
      throw new IllegalArgumentException(name + " must not be negative, got " + value);
    }
    return value;
  }
}
