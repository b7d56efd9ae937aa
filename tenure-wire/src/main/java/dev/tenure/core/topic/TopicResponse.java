package dev.tenure.core.topic;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Message;
import java.util.List;

/** The answer to a {@link TopicRequest}. */
public sealed interface TopicResponse extends Message {
  static TopicResponse readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> new Done();
      case 1 -> new Failure(reader.readEnum(FailureKind.values()), reader.readString());
      case 2 -> new Batch(reader.readVarLong(), reader.readList(TopicMessage::readFrom));
      case 3 -> new Backlogs(reader.readList(PartitionBacklog::readFrom));
      case 4 -> new NextCreation(SubscriptionName.readFrom(reader), reader.readLong());
      default -> throw new MalformedDataException("unknown topic response " + tag);
    };
  }

  /** Why a request failed. The wire format depends on the order of the constants. */
  enum FailureKind {
    INVALID,
    NO_SUBSCRIPTION,
    /** Another subscriber has taken the lease that was to be renewed. The position has advanced. */
    LEASE_LOST,
    /** No leader answered in time. The request may have taken effect. */
    UNAVAILABLE,
    CLOSED,
    /** The token is revoked, or lacks the role of a subscriber. */
    FORBIDDEN
  }

  /** A success without data. */
  record Done() implements TopicResponse {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(0);
    }
  }

  /**
   * The subscription that the other partitions must get next. It is the requested one, or else the
   * topic's only one, which must be complete first so that it gets all retained messages.
   */
  record NextCreation(SubscriptionName subscription, long creationId) implements TopicResponse {
    @Override
    public void writeTo(ByteWriter writer) {
      subscription.writeTo(writer.writeByte(4)).writeLong(creationId);
    }
  }

  /** A request that did not succeed. */
  record Failure(FailureKind kind, String reason) implements TopicResponse {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(1).writeEnum(kind).writeString(reason);
    }
  }

  /** Consecutive messages of a partition, of which the first has {@code firstSequence}. */
  record Batch(long firstSequence, List<TopicMessage> messages) implements TopicResponse {
    /** Returns the receipt for the first {@code count} messages. */
    public Receipt createReceipt(long leaseId, int count) {
      return new Receipt(
          leaseId,
          firstSequence + messages.size() - 1,
          messages.getLast().nonce(),
          messages.size() - count);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(2).writeVarLong(firstSequence).writeList(messages, TopicMessage::writeTo);
    }
  }

  /** Every subscription, and the first topics that have messages and no subscription. */
  record Backlogs(List<PartitionBacklog> backlogs) implements TopicResponse {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(3).writeList(backlogs, PartitionBacklog::writeTo);
    }
  }
}
