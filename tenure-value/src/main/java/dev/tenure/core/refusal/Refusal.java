package dev.tenure.core.refusal;

import dev.tenure.RefusalCode;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.nio.charset.StandardCharsets;

/**
 * Why an event was refused. Code decides by {@code cause}, and never reads {@code reason}.
 *
 * @param reason the explanation for people
 * @param retryAfterMs how long a caller should wait before it tries again
 * @param applicationDigest with {@link RefusalCause#STALE_APPLICATION}, the first eight bytes of
 *     the digest of the current application; otherwise 0
 */
public record Refusal(RefusalCause cause, String reason, int retryAfterMs, long applicationDigest) {
  /** Starts an encoded refusal. No text in UTF-8 contains this byte. */
  private static final byte MARKER = (byte) 0xff;

  private static final RefusalCause[] CAUSES = RefusalCause.values();

  /** Also decodes a reason in UTF-8 alone, which is how formats 1 to 4 stored a refusal. */
  public static Refusal decode(byte[] bytes) {
    if (bytes.length == 0 || bytes[0] != MARKER) {
      return RefusalCause.UNSPECIFIED.createRefusal(new String(bytes, StandardCharsets.UTF_8));
    }
    ByteReader reader = new ByteReader(bytes, 1, bytes.length - 1);
    return new Refusal(
        reader.readEnum(CAUSES), reader.readString(), reader.readVarInt(), reader.readLong());
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeByte(MARKER)
        .writeEnum(cause)
        .writeString(reason)
        .writeVarInt(retryAfterMs)
        .writeLong(applicationDigest)
        .toByteArray();
  }

  public RefusalCode getCode() {
    return cause.getCode();
  }

  /** Returns this refusal with {@code suffix} appended to its reason. */
  public Refusal appendToReason(String suffix) {
    return new Refusal(cause, reason + suffix, retryAfterMs, applicationDigest);
  }

  public Refusal withRetryAfterMs(int newRetryAfterMs) {
    return new Refusal(cause, reason, newRetryAfterMs, applicationDigest);
  }
}
