package dev.tenure.core.escrow;

/** Arithmetic that stops at the bounds of {@code long}. */
final class Saturating {
  private Saturating() {}

  static long subtract(long left, long right) {
    long difference = left - right;
    return (difference < left) == (right > 0)
        ? difference
        : right > 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }
}
