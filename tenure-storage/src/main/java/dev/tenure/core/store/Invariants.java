package dev.tenure.core.store;

/** The assertions of {@link UnitStore#checkInvariants}. */
final class Invariants {
  private Invariants() {}

  static void requireTrue(boolean condition, String violation, long address) {
    if (!condition) {
      throw new IllegalStateException(
          "the store has " + violation + " at address 0x" + Long.toHexString(address));
    }
  }

  static void requireEqual(String quantity, long expected, long actual) {
    if (expected != actual) {
      throw new IllegalStateException(
          "the store counts " + actual + " " + quantity + ", expected " + expected);
    }
  }
}
