package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;

/** SHA-256 digests, which stand for large values and for key ranges in guards. */
public final class Digests {
  private Digests() {}

  public static byte[] digestValue(byte[] value) {
    return createDigest().digest(value);
  }

  /** Returns the digest of {@code units}, which are in ascending key order. */
  public static byte[] digestUnits(List<Unit> units) {
    MessageDigest digest = createDigest();
    ByteWriter writer = new ByteWriter();
    for (Unit unit : units) {
      writer.truncate(0);
      unit.writeTo(writer);
      digest.update(writer.getBuffer(), 0, writer.getSize());
    }
    return digest.digest();
  }

  /** Returns a new SHA-256 digest. */
  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform provides SHA-256", e);
    }
  }
}
