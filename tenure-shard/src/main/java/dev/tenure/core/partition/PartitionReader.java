package dev.tenure.core.partition;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.topic.PartitionBacklog;
import dev.tenure.core.topic.SubscriptionName;
import dev.tenure.core.topic.TopicMessage;
import dev.tenure.core.topic.Topics;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the partitions in one shard's store, and defines their layout. Every key starts with the
 * topic.
 *
 * <ul>
 *   <li>{@link SystemContexts#PARTITIONS} has a {@link PartitionRecord} for each topic.
 *   <li>{@link SystemContexts#SUBSCRIPTIONS} has {@link SubscriptionRecord}s by name.
 *   <li>{@link SystemContexts#MESSAGES} has, by sequence number, each message after its end offset.
 * </ul>
 */
public final class PartitionReader {
  private static final int MAX_LISTED_TOPIC_COUNT = 1_000;

  /** A message, and the position after it. */
  record StoredMessage(Position end, TopicMessage message) {
    static StoredMessage decode(Unit unit) {
      long sequence =
          new ByteReader(unit.key(), unit.key().length - Long.BYTES, Long.BYTES).readLong();
      ByteReader reader = new ByteReader(unit.value());
      return new StoredMessage(
          new Position(sequence, reader.readVarLong()), TopicMessage.readFrom(reader));
    }
  }

  private final UnitStore store;
  private final int partitionCount;

  public PartitionReader(UnitStore store, int shardCount) {
    this.store = store;
    this.partitionCount = Topics.getPartitionCount(shardCount);
  }

  static byte[] createTopicKey(String topic) {
    return new ByteWriter().writeString(topic).toByteArray();
  }

  static byte[] createSubscriptionKey(SubscriptionName subscription) {
    return subscription.writeTo(new ByteWriter()).toByteArray();
  }

  static byte[] createMessageKey(String topic, long sequence) {
    return new ByteWriter().writeString(topic).writeLong(sequence).toByteArray();
  }

  /** Returns every message that the partition of {@code topic} holds, in order. */
  public List<TopicMessage> listMessages(String topic) {
    return readMessages(topic, readPartition(topic).start(), Integer.MAX_VALUE, Long.MAX_VALUE)
        .stream()
        .map(StoredMessage::message)
        .toList();
  }

  /** Returns the backlog of every subscription. */
  public List<PartitionBacklog> listSubscriptionBacklogs() {
    List<PartitionBacklog> backlogs = new ArrayList<>();
    for (Unit unit : store.getAllUnits(SystemContexts.SUBSCRIPTIONS)) {
      SubscriptionName name = SubscriptionName.readFrom(new ByteReader(unit.key()));
      backlogs.add(
          measureBacklog(name.topic(), name.name(), SubscriptionRecord.decode(unit.value())));
    }
    return backlogs;
  }

  /** Returns what the first topics without a subscription retain. */
  List<PartitionBacklog> listRetainedBacklogs() {
    List<PartitionBacklog> backlogs = new ArrayList<>();
    for (Unit unit :
        store.scanUnits(
            SystemContexts.PARTITIONS, UnitKeys.MIN, UnitKeys.MAX, false, MAX_LISTED_TOPIC_COUNT)) {
      PartitionRecord partition = PartitionRecord.decode(unit.value());
      if (!partition.hasSubscription() && !partition.start().equals(partition.end())) {
        backlogs.add(
            measureBacklog(
                new ByteReader(unit.key()).readString(),
                /* name= */ "",
                new SubscriptionRecord(0, getRetainedBytes(), partition.start(), 0, 0)));
      }
    }
    return backlogs;
  }

  long getRetainedBytes() {
    return computeShare(Topics.RETAINED_BYTES);
  }

  /** Returns one partition's share of {@code topicBytes}. */
  long computeShare(long topicBytes) {
    return Math.ceilDiv(topicBytes, partitionCount);
  }

  PartitionRecord readPartition(String topic) {
    return PartitionRecord.decode(store.getValue(SystemContexts.PARTITIONS, createTopicKey(topic)));
  }

  public static boolean hasSubscription(UnitStore store, SubscriptionName name) {
    return store.getValue(SystemContexts.SUBSCRIPTIONS, createSubscriptionKey(name)) != null;
  }

  @Nullable SubscriptionRecord findSubscription(SubscriptionName name) {
    byte[] value = store.getValue(SystemContexts.SUBSCRIPTIONS, createSubscriptionKey(name));
    return value == null ? null : SubscriptionRecord.decode(value);
  }

  Map<SubscriptionName, SubscriptionRecord> readSubscriptions(String topic) {
    byte[] prefix = createTopicKey(topic);
    Map<SubscriptionName, SubscriptionRecord> subscriptions = new LinkedHashMap<>();
    for (Unit unit :
        store.scanUnits(
            SystemContexts.SUBSCRIPTIONS,
            prefix,
            UnitKeys.getPrefixEnd(prefix),
            false,
            Integer.MAX_VALUE)) {
      subscriptions.put(
          SubscriptionName.readFrom(new ByteReader(unit.key())),
          SubscriptionRecord.decode(unit.value()));
    }
    return subscriptions;
  }

  /** Returns the messages after {@code position}, up to the one that reaches {@code maxBytes}. */
  List<StoredMessage> readMessages(String topic, Position position, int maxCount, long maxBytes) {
    return store
        .scanUnitsUpToBytes(
            SystemContexts.MESSAGES,
            createMessageKey(topic, position.sequence() + 1),
            createMessageKey(topic, Long.MAX_VALUE),
            false,
            maxCount,
            maxBytes)
        .stream()
        .map(StoredMessage::decode)
        .toList();
  }

  @Nullable StoredMessage findMessage(String topic, long sequence) {
    byte[] key = createMessageKey(topic, sequence);
    byte[] value = store.getValue(SystemContexts.MESSAGES, key);
    return value == null ? null : StoredMessage.decode(new Unit(key, value));
  }

  private PartitionBacklog measureBacklog(String topic, String name, SubscriptionRecord record) {
    PartitionRecord partition = readPartition(topic);
    StoredMessage oldest = findMessage(topic, record.position().sequence() + 1);
    return new PartitionBacklog(
        topic,
        name,
        record.creationId(),
        partition.end().sequence() - record.position().sequence(),
        partition.end().offset() - record.position().offset(),
        record.maxBytes(),
        oldest == null ? 0 : oldest.message().timeUs(),
        partition.discardedCount());
  }
}
