package dev.tenure.core.partition;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of one topic's partition. It has all that a publisher needs, so the cost of a
 * message does not depend on the number of subscriptions.
 *
 * @param start messages before it are deleted, or are about to be
 * @param maxOffset the offset at which the first backlog is full, or 0 without a subscription
 */
record PartitionRecord(Position start, Position end, long maxOffset, long discardedCount) {
  static PartitionRecord decode(byte @Nullable [] value) {
    if (value == null) {
      return new PartitionRecord(Position.ORIGIN, Position.ORIGIN, 0, 0);
    }
    ByteReader reader = new ByteReader(value);
    return new PartitionRecord(
        Position.readFrom(reader),
        Position.readFrom(reader),
        reader.readVarLong(),
        reader.readVarLong());
  }

  byte[] encode() {
    return end.writeTo(start.writeTo(new ByteWriter()))
        .writeVarLong(maxOffset)
        .writeVarLong(discardedCount)
        .toByteArray();
  }

  boolean hasSubscription() {
    return maxOffset != 0;
  }
}
