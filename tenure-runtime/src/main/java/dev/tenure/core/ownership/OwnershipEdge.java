package dev.tenure.core.ownership;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The value of an {@link UnitKeys#OWNERS} unit, which the member stores. Deleting an owner deletes
 * its edges, so a validated edge proves that its owner exists.
 *
 * @param referenceCount how many references to the member the owner's fields hold
 * @param ownerIncarnation the incarnation in the owner's header
 */
public record OwnershipEdge(int referenceCount, long ownerIncarnation) {
  public static OwnershipEdge decode(byte[] value) {
    ByteReader reader = new ByteReader(value);
    return new OwnershipEdge(reader.readVarInt(), reader.readLong());
  }

  /** Returns the {@link #ownerIncarnation} of the edge at {@code reader}. */
  public static long readOwnerIncarnation(ByteReader reader) {
    reader.readVarInt();
    return reader.readLong();
  }

  /** Returns the value of this edge with one reference fewer, or null if it has only one. */
  public byte @Nullable [] encodeDecremented() {
    return encodeWithCount(referenceCount - 1);
  }

  /** Returns the value of this edge with {@code newCount} references, or null if that is 0. */
  public byte @Nullable [] encodeWithCount(int newCount) {
    return newCount > 0 ? new OwnershipEdge(newCount, ownerIncarnation).encode() : null;
  }

  byte[] encode() {
    return new ByteWriter(16).writeVarInt(referenceCount).writeLong(ownerIncarnation).toByteArray();
  }
}
