package dev.tenure.core.partition;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/**
 * The stored state of a subscription in one partition. The lease is stored so that a change of
 * leader does not give a batch to a second subscriber.
 *
 * @param maxBytes the partition's share of the backlog's limit
 * @param leaseId 0 if there is no lease
 */
record SubscriptionRecord(
    long creationId, long maxBytes, Position position, long leaseId, int leaseMs) {
  static SubscriptionRecord decode(byte[] value) {
    ByteReader reader = new ByteReader(value);
    return new SubscriptionRecord(
        reader.readLong(),
        reader.readVarLong(),
        Position.readFrom(reader),
        reader.readLong(),
        reader.readVarInt());
  }

  byte[] encode() {
    return position
        .writeTo(new ByteWriter().writeLong(creationId).writeVarLong(maxBytes))
        .writeLong(leaseId)
        .writeVarInt(leaseMs)
        .toByteArray();
  }

  SubscriptionRecord withCreationId(long newCreationId) {
    return new SubscriptionRecord(newCreationId, maxBytes, position, leaseId, leaseMs);
  }

  SubscriptionRecord withMaxBytes(long newMaxBytes) {
    return new SubscriptionRecord(creationId, newMaxBytes, position, leaseId, leaseMs);
  }

  SubscriptionRecord withPosition(Position newPosition) {
    return new SubscriptionRecord(creationId, maxBytes, newPosition, leaseId, leaseMs);
  }

  SubscriptionRecord withLease(long newLeaseId, int newLeaseMs) {
    return new SubscriptionRecord(creationId, maxBytes, position, newLeaseId, newLeaseMs);
  }

  long getMaxOffset() {
    return position.offset() + maxBytes;
  }
}
