package dev.tenure.core.schema;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.List;

/**
 * The hashes that tell apart the calls with one idempotency key. Stored outcomes and request ids
 * depend on their encoding.
 *
 * <p>Two calls are the same if their call hashes or their source hashes are equal, or if the call
 * hash of one is an alias of the other. A deployment can change how a text is encoded, and a Java
 * client has no text.
 *
 * @param shortHashes all that an outcome or id of formats 2 to 4 has, and compared only with one of
 *     those: 24 bits for the call, 24 for the source and 16 for the result type
 * @param callHash of the target, the method and the arguments; 0 only before format 5
 * @param sourceHash of the text that the call was converted from; 0 without one
 * @param resultTypeHash of the declared result type
 * @param aliasHashes from {@link CallAliases}. Only a node has them, and no request id
 */
public record KeyFingerprints(
    long shortHashes, long callHash, long sourceHash, long resultTypeHash, List<Long> aliasHashes) {
  /** The length of the encoding, unless the fingerprint {@linkplain #isAbsent is absent}. */
  public static final int BYTES = 4 * Long.BYTES;

  /** Matches every call. It is that of a request without a key, and of any in format 1. */
  public static final KeyFingerprints NONE = new KeyFingerprints(0, 0, 0, 0);

  private static final int SHORT_HASH_BITS = 24;
  private static final int SHORT_HASH_MASK = (1 << SHORT_HASH_BITS) - 1;

  public KeyFingerprints(long shortHashes, long callHash, long sourceHash, long resultTypeHash) {
    this(shortHashes, callHash, sourceHash, resultTypeHash, List.of());
  }

  /** Returns {@link #shortHashes}, which is never 0. {@code sourceHash} is 0 without a text. */
  public static long combineShortHashes(int callHash, int sourceHash, int resultTypeHash) {
    long hashes =
        ((long) shortenHash(callHash) << SHORT_HASH_BITS)
            | (sourceHash == 0 ? 0 : shortenHash(sourceHash));
    return (hashes << Short.SIZE) | (char) resultTypeHash;
  }

  /** The encoding of an earlier format is a prefix of this one's, and ends its input. */
  public static KeyFingerprints readFrom(ByteReader reader) {
    long shortHashes = reader.hasRemaining() ? reader.readLong() : 0;
    if (shortHashes == 0) {
      return NONE;
    }
    return reader.hasRemaining()
        ? new KeyFingerprints(shortHashes, reader.readLong(), reader.readLong(), reader.readLong())
        : new KeyFingerprints(shortHashes, 0, 0, 0);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(shortHashes);
    if (!isAbsent()) {
      writer.writeLong(callHash).writeLong(sourceHash).writeLong(resultTypeHash);
    }
  }

  public KeyFingerprints withAliasHashes(List<Long> hashes) {
    return new KeyFingerprints(shortHashes, callHash, sourceHash, resultTypeHash, hashes);
  }

  public boolean isAbsent() {
    return shortHashes == 0;
  }

  public boolean matchesCall(KeyFingerprints other) {
    if (isAbsent() || other.isAbsent()) {
      return true;
    } else if (callHash == 0 || other.callHash == 0) {
      return getShortCallHash() == other.getShortCallHash()
          || (getShortSourceHash() != 0 && getShortSourceHash() == other.getShortSourceHash());
    }
    return callHash == other.callHash
        || (sourceHash != 0 && sourceHash == other.sourceHash)
        || aliasHashes.contains(other.callHash)
        || other.aliasHashes.contains(callHash);
  }

  public boolean matchesResultType(KeyFingerprints other) {
    if (isAbsent() || other.isAbsent()) {
      return true;
    } else if (callHash == 0 || other.callHash == 0) {
      return (short) shortHashes == (short) other.shortHashes;
    }
    return resultTypeHash == other.resultTypeHash;
  }

  private static int shortenHash(int hash) {
    return Math.max(1, hash & SHORT_HASH_MASK);
  }

  private long getShortCallHash() {
    return shortHashes >>> (Short.SIZE + SHORT_HASH_BITS);
  }

  private long getShortSourceHash() {
    return (shortHashes >>> Short.SIZE) & SHORT_HASH_MASK;
  }
}
