package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;

/** SHA-256 digests, which stand for large values and for key ranges in guards. */
public final class Digests {
  /** Creating a digest costs more than digesting a few units. */
  private static final ThreadLocal<MessageDigest> DIGESTS =
      ThreadLocal.withInitial(Digests::createDigest);

  private Digests() {}

  public static byte[] digestValue(byte[] value) {
    return borrowDigest().digest(value);
  }

  /** Returns the digest of the value inside {@code data}. */
  public static byte[] digestValue(byte[] data, int offset, int length) {
    MessageDigest digest = borrowDigest();
    digest.update(data, offset, length);
    return digest.digest();
  }

  /** Returns the digest of {@code units}, which are in ascending key order. */
  public static byte[] digestUnits(List<Unit> units) {
    MessageDigest digest = borrowDigest();
    ByteWriter prefix = new ByteWriter(Long.BYTES);
    for (int index = 0; index < units.size(); index++) {
      addBytes(digest, prefix, units.get(index).key());
      addBytes(digest, prefix, units.get(index).value());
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

  /** An error, such as a stack overflow, may have interrupted this thread's previous use. */
  private static MessageDigest borrowDigest() {
    MessageDigest digest = DIGESTS.get();
    digest.reset();
    return digest;
  }

  private static void addBytes(MessageDigest digest, ByteWriter prefix, byte[] bytes) {
    prefix.truncate(0);
    prefix.writeVarInt(bytes.length);
    digest.update(prefix.getBuffer(), 0, prefix.getSize());
    digest.update(bytes);
  }
}
