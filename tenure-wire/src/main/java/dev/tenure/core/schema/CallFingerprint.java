package dev.tenure.core.schema;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.request.KeyFingerprints;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.value.CanonicalValues;
import java.security.MessageDigest;

/**
 * Tells apart the calls that share an idempotency key. Stored outcomes hold fingerprints, so they
 * cover only the call itself: its kind, target, method and arguments, and no version.
 */
public final class CallFingerprint {
  private CallFingerprint() {}

  /**
   * Returns the fingerprint, which is never 0, of the encoded {@link Invocation} {@code payload}.
   */
  public static long computeFingerprint(byte[] payload) {
    MessageDigest digest = Digests.createDigest();
    int resultTypeHash = 0;
    try {
      Invocation call = Invocation.decode(payload);
      ByteWriter header = new ByteWriter().writeEnum(call.kind()).writeInt(call.methodId());
      call.target().writeTo(header);
      resultTypeHash = Fingerprints.getResultTypeHash(call.fingerprint());
      digest.update(header.toByteArray());
      digest.update(CanonicalValues.canonicalizeValues(call.arguments()));
    } catch (MalformedDataException _) {
      // The run rejects this payload, and that outcome is stored too.
      digest.update(payload);
    }
    return KeyFingerprints.combineHashes(
        new ByteReader(digest.digest()).readInt(),
        VersionPin.readSourceHash(payload),
        resultTypeHash);
  }
}
