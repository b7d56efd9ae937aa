package dev.tenure.core.schema;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.value.CanonicalValues;

/**
 * Tells apart the calls that share an idempotency key. Stored outcomes hold fingerprints, so they
 * cover only the call itself: its kind, target, method and arguments, and no version.
 */
public final class CallFingerprint {
  private CallFingerprint() {}

  /** Returns the fingerprint of the encoded {@link Invocation} {@code payload}. */
  public static KeyFingerprints computeFingerprint(byte[] payload) {
    try {
      Invocation call = Invocation.decode(payload);
      return combineHashes(
          payload,
          hashCall(call, CanonicalValues.canonicalizeArguments(call.arguments())),
          hashCall(call, CanonicalValues.canonicalizeValues(call.arguments())),
          call.resultTypeHash(),
          Fingerprints.getShortResultTypeHash(call.fingerprint()));
    } catch (MalformedDataException unused) {
      // The run rejects this payload, and that outcome is stored too.
      long hash = new ByteReader(Digests.digestValue(payload)).readLong();
      return combineHashes(payload, hash, hash, 0, 0);
    }
  }

  static long hashCall(Invocation call, byte[] canonicalArguments) {
    ByteWriter writer = new ByteWriter().writeEnum(call.kind()).writeInt(call.methodId());
    call.target().writeTo(writer);
    writer.writeRaw(canonicalArguments);
    return new ByteReader(Digests.digestValue(writer.getBuffer(), 0, writer.getSize())).readLong();
  }

  /** {@code unorderedCallHash} ignores the order of every set and map, as formats 2 to 4 did. */
  private static KeyFingerprints combineHashes(
      byte[] payload,
      long callHash,
      long unorderedCallHash,
      long resultTypeHash,
      int shortResultTypeHash) {
    long sourceHash = VersionPin.readSourceHash(payload);
    long shortHashes =
        KeyFingerprints.combineShortHashes(
            (int) (unorderedCallHash >>> Integer.SIZE),
            (int) (sourceHash >>> Integer.SIZE),
            shortResultTypeHash);
    return new KeyFingerprints(
        shortHashes, callHash == 0 ? 1 : callHash, sourceHash, resultTypeHash);
  }
}
