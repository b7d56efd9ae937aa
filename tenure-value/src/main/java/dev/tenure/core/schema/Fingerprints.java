package dev.tenure.core.schema;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.value.StoredNames;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;

/**
 * A <em>fingerprint</em> tells a node which version of a method its caller was compiled against.
 * The high half is a hash of the {@link CallShape}. The low half has 16-bit hashes of the declared
 * result type, and of the parameter names, which a class file may lack. Pending follow-up events
 * depend on this function.
 */
public final class Fingerprints {
  /** The fingerprint of a system event, and of a follow-up event that is stored in format 1. */
  public static final long NONE = 0;

  private Fingerprints() {}

  static long computeFingerprint(CallShape shape, List<String> parameterNames) {
    ByteWriter writer = new ByteWriter();
    shape.writeTo(writer);
    long shapeHash = StoredNames.computeId(HexFormat.of().formatHex(writer.toByteArray()));
    int namesHash = StoredNames.computeId(String.join(",", parameterNames));
    int resultHash = StoredNames.computeId(shape.result().types().toString());
    return (shapeHash << Integer.SIZE) | (resultHash & 0xFFFF_0000L) | (namesHash >>> Short.SIZE);
  }

  /** Returns the 64-bit hash of the declared result type, which an idempotency key compares. */
  static long computeResultTypeHash(CallShape shape) {
    byte[] types = shape.result().types().toString().getBytes(StandardCharsets.UTF_8);
    return new ByteReader(Digests.digestValue(types)).readLong();
  }

  /** Returns an id of a method that changes with its declared result type. */
  static int computeResultId(int methodId, long resultTypeHash) {
    return methodId ^ (int) resultTypeHash;
  }

  /**
   * Returns the result id of formats 2 to 4, which depends on 16 bits of the result type's hash.
   */
  static int computeShortResultId(int methodId, long fingerprint) {
    return methodId ^ getShortResultTypeHash(fingerprint);
  }

  static int getShortResultTypeHash(long fingerprint) {
    return (int) fingerprint >>> Short.SIZE;
  }

  public static boolean haveSameShape(long first, long second) {
    return first >>> Integer.SIZE == second >>> Integer.SIZE;
  }
}
