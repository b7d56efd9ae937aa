package dev.tenure.core.schema;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * An optional prefix of a client's payload, which names the only application that may run it. A
 * node pins what it converted from JSON, since names and types differ between versions. A pin
 * without an invocation runs no code, and so only asks whether the application is current. With an
 * idempotency key, it also returns the key's outcome, and stores none if there is none.
 *
 * @param digestPrefix the first eight bytes of the digest of the application's code
 */
public record VersionPin(long digestPrefix) {

  /** No invocation starts with this byte, since that is its format version. */
  private static final byte MARKER = (byte) 0x80;

  private static final int LENGTH = 1 + 2 * Long.BYTES;

  /** Returns the pin of the application with the hexadecimal {@code digest}. */
  public static VersionPin ofDigest(String digest) {
    return new VersionPin(HexFormat.fromHexDigitsToLong(digest, 0, 2 * Long.BYTES));
  }

  /** Returns a reader of the invocation in {@code payload}, which may have a pin. */
  public static ByteReader skipPin(byte[] payload) {
    return new ByteReader(payload, getLength(payload), payload.length - getLength(payload));
  }

  /** Returns whether {@code payload} is a pin without an invocation. */
  public static boolean isQuery(byte[] payload) {
    return payload.length == LENGTH && payload[0] == MARKER;
  }

  /** Returns the length of the pin in {@code payload}, which is 0 if it has none. */
  static int getLength(byte[] payload) {
    return payload.length >= LENGTH && payload[0] == MARKER ? LENGTH : 0;
  }

  public static @Nullable VersionPin findInPayload(byte[] payload) {
    return getLength(payload) == 0
        ? null
        : new VersionPin(new ByteReader(payload, 1, Long.BYTES).readLong());
  }

  /** Returns the hash that {@link #pinPayload(byte[], long)} was given, or 0 without a pin. */
  static long readSourceHash(byte[] payload) {
    return getLength(payload) == 0
        ? 0
        : new ByteReader(payload, 1 + Long.BYTES, Long.BYTES).readLong();
  }

  /** Returns the pin of the current application if {@code refusal} is that of a stale pin. */
  public static @Nullable VersionPin findInRefusal(Refusal refusal) {
    return refusal.cause() == RefusalCause.STALE_APPLICATION
        ? new VersionPin(refusal.applicationDigest())
        : null;
  }

  /** Returns the refusal of other pins while this one is current. */
  public Refusal createRefusal() {
    String reason =
        "stale application: the cluster runs " + HexFormat.of().toHexDigits(digestPrefix);
    return new Refusal(RefusalCause.STALE_APPLICATION, reason, /* retryAfterMs= */ 0, digestPrefix);
  }

  public byte[] pinPayload(byte[] invocation) {
    return pinPayload(invocation, /* sourceHash= */ 0);
  }

  /** {@code sourceHash} identifies the text that was converted to {@code invocation}, or is 0. */
  public byte[] pinPayload(byte[] invocation, long sourceHash) {
    return new ByteWriter(LENGTH + invocation.length)
        .writeByte(MARKER)
        .writeLong(digestPrefix)
        .writeLong(sourceHash)
        .writeRaw(invocation)
        .toByteArray();
  }
}
