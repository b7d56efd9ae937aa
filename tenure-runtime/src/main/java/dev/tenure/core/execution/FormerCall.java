package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/**
 * How the running version treats the invocations that an earlier version of a method encoded.
 *
 * @param classId the concrete class of the target
 * @param displayName the earlier method's name in messages, such as {@code Course.enroll}
 * @param successorId the id of the method that runs instead, unless {@code support} is {@code NONE}
 */
public record FormerCall(
    int classId,
    int methodId,
    long fingerprint,
    String displayName,
    Support support,
    int successorId) {
  /** Which invocations keep their meaning. Stored data depends on the order of the constants. */
  public enum Support {
    NONE,
    /** The arguments can be read, but a client would misread the result. */
    FOLLOW_UPS,
    ALL
  }

  static FormerCall readFrom(ByteReader reader) {
    return new FormerCall(
        reader.readInt(),
        reader.readInt(),
        reader.readLong(),
        reader.readString(),
        reader.readEnum(Support.values()),
        reader.readInt());
  }

  void writeTo(ByteWriter writer) {
    writer.writeInt(classId).writeInt(methodId).writeLong(fingerprint).writeString(displayName);
    writer.writeEnum(support).writeInt(successorId);
  }
}
