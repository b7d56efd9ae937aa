package dev.tenure.core.topic;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Message;
import org.jspecify.annotations.Nullable;

/** A request to the leader of one partition. Repeating it loses no message. */
public sealed interface TopicRequest extends Message {
  int MAX_WAIT_MS = 2_000;
  int MAX_LEASE_MS = 3_600_000;
  int MAX_BATCH_COUNT = 1_000;

  static TopicRequest readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> new ListBacklogs();
      case 1 ->
          new Create(
              SubscriptionName.readFrom(reader),
              reader.readLong(),
              reader.readVarInt(),
              reader.hasRemaining() ? reader.readString() : null);
      case 2 -> new Delete(SubscriptionName.readFrom(reader), reader.readLong());
      case 3 ->
          new Poll(
              SubscriptionName.readFrom(reader),
              reader.readLong(),
              Math.min(reader.readVarInt(), MAX_BATCH_COUNT),
              Math.min(reader.readVarInt(), MAX_WAIT_MS),
              Math.min(reader.readVarInt(), MAX_LEASE_MS));
      case 4 ->
          new Acknowledge(
              SubscriptionName.readFrom(reader), Receipt.readFrom(reader), reader.readBoolean());
      default -> throw new MalformedDataException("unknown topic request " + tag);
    };
  }

  /** Is answered with {@link TopicResponse.Backlogs}. */
  record ListBacklogs() implements TopicRequest {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(0);
    }
  }

  /**
   * Creates a subscription unless it exists.
   *
   * @param maxBacklogMib for all partitions together. 0 keeps the current or the default limit
   * @param completeName present only in a request to partition 0, which orders the creations: a
   *     subscription that every partition has, or the empty string. The answer is then {@link
   *     TopicResponse.NextCreation}. Version 8 ignores this component, and answers as without it
   */
  record Create(
      SubscriptionName subscription,
      long creationId,
      int maxBacklogMib,
      @Nullable String completeName)
      implements TopicRequest {
    @Override
    public void writeTo(ByteWriter writer) {
      subscription.writeTo(writer.writeByte(1)).writeLong(creationId).writeVarInt(maxBacklogMib);
      if (completeName != null) {
        writer.writeString(completeName);
      }
    }
  }

  /** Deletes a subscription if it has {@code creationId}, so a late copy spares its successor. */
  record Delete(SubscriptionName subscription, long creationId) implements TopicRequest {
    @Override
    public void writeTo(ByteWriter writer) {
      subscription.writeTo(writer.writeByte(2)).writeLong(creationId);
    }
  }

  /**
   * Waits until the partition has unacknowledged messages and no other lease. It is then answered
   * with a {@link TopicResponse.Batch}, and otherwise with {@link TopicResponse.Done}.
   *
   * @param maxCount 0 to take no lease, and get an empty batch
   */
  record Poll(SubscriptionName subscription, long leaseId, int maxCount, int waitMs, int leaseMs)
      implements TopicRequest {
    @Override
    public void writeTo(ByteWriter writer) {
      subscription
          .writeTo(writer.writeByte(3))
          .writeLong(leaseId)
          .writeVarInt(maxCount)
          .writeVarInt(waitMs)
          .writeVarInt(leaseMs);
    }
  }

  /** Advances the position past the receipt's processed messages, and renews or ends its lease. */
  record Acknowledge(SubscriptionName subscription, Receipt receipt, boolean renewsLease)
      implements TopicRequest {
    @Override
    public void writeTo(ByteWriter writer) {
      receipt.writeTo(subscription.writeTo(writer.writeByte(4))).writeBoolean(renewsLease);
    }
  }
}
