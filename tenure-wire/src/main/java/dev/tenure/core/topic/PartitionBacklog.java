package dev.tenure.core.topic;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/**
 * The messages of one partition that a subscription has not acknowledged.
 *
 * @param subscription empty for the messages that a topic without a subscription retains
 * @param maxBytes the partition's share of the limit
 * @param oldestTimeUs the time of the first message, or 0 if there is none
 * @param discardedCount how many messages the partition has discarded without a subscription
 */
public record PartitionBacklog(
    String topic,
    String subscription,
    long creationId,
    long messageCount,
    long byteCount,
    long maxBytes,
    long oldestTimeUs,
    long discardedCount) {
  public static final int NEARLY_FULL_PERCENT = 80;

  static PartitionBacklog readFrom(ByteReader reader) {
    return new PartitionBacklog(
        reader.readString(),
        reader.readString(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeString(topic)
        .writeString(subscription)
        .writeLong(creationId)
        .writeVarLong(messageCount)
        .writeVarLong(byteCount)
        .writeVarLong(maxBytes)
        .writeVarLong(oldestTimeUs)
        .writeVarLong(discardedCount);
  }

  public int getUsedPercent() {
    return (int) (100 * byteCount / maxBytes);
  }
}
