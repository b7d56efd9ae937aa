package dev.tenure.core.request;

/**
 * The layout of the fingerprint that tells apart the calls with one idempotency key. It has 24 bits
 * of a hash of the encoded call, 24 of a hash of the text that the call was converted from, if any,
 * and 16 of the declared result type. Stored outcomes depend on it.
 *
 * <p>Two calls are the same if either of the first two parts is equal. A deployment can change how
 * a text is encoded, and a Java client has no text.
 */
public final class KeyFingerprints {
  private static final int HASH_BITS = 24;
  private static final int HASH_MASK = (1 << HASH_BITS) - 1;

  private KeyFingerprints() {}

  /** {@code sourceHash} is 0 for a call without a text. The result is never 0. */
  public static long combineHashes(int callHash, int sourceHash, int resultTypeHash) {
    long hashes =
        ((long) shortenHash(callHash) << HASH_BITS)
            | (sourceHash == 0 ? 0 : shortenHash(sourceHash));
    return (hashes << Short.SIZE) | (char) resultTypeHash;
  }

  static boolean isSameCall(long first, long second) {
    return getCallHash(first) == getCallHash(second)
        || (getSourceHash(first) != 0 && getSourceHash(first) == getSourceHash(second));
  }

  static boolean haveSameResultType(long first, long second) {
    return (short) first == (short) second;
  }

  private static int shortenHash(int hash) {
    return Math.max(1, hash & HASH_MASK);
  }

  private static long getCallHash(long fingerprint) {
    return fingerprint >>> (Short.SIZE + HASH_BITS);
  }

  private static long getSourceHash(long fingerprint) {
    return (fingerprint >>> Short.SIZE) & HASH_MASK;
  }
}
