package dev.tenure.core.partition;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.partition.PartitionReader.StoredMessage;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.topic.SubscriptionName;
import dev.tenure.core.topic.TopicMessage;
import dev.tenure.core.topic.Topics;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Changes the partitions of the shard that this node leads. The store has all their state, so
 * replication, backups and the rollback of a term need no code here. Event loop only.
 */
public final class PartitionLog {
  /** Counts for a message in a backlog, apart from its content and its topic. */
  private static final int MESSAGE_OVERHEAD_BYTES = 16;

  private static final int DELETION_SLICE_COUNT = 2_048;
  private static final long DELETION_SLICE_BYTES = 4 << 20;

  /** A topic without a subscription discards about this much at a time. */
  private static final int DISCARD_SLICE_BYTES = 16 << 10;

  final PartitionReader reader;

  /** Receives the topic of each append. */
  Consumer<String> appendListener = _ -> {};

  /** Receives a topic that has discarded more messages than an append may delete. */
  Consumer<String> discardListener = _ -> {};

  private final ShardLog log;
  private final Counters counters;

  public PartitionLog(ShardLog log, int shardCount, Counters counters) {
    this.log = log;
    this.counters = counters;
    this.reader = new PartitionReader(log.getStore(), shardCount);
  }

  /**
   * Returns the refusal of the part {@code contexts} if it publishes to a full backlog, else null.
   * Parts that are granted may still commit, so a backlog can exceed its limit by those.
   */
  public @Nullable Refusal findRefusal(List<ContextClaims> contexts) {
    for (int index = 0; index < contexts.size() && contexts.get(index).level() == 0; index++) {
      ContextClaims claims = contexts.get(index);
      if (SystemContexts.isPublication(claims.context()) && claims.hasEffect()) {
        String topic = Topics.getTopic(claims.context());
        PartitionRecord partition = reader.readPartition(topic);
        if (partition.hasSubscription() && partition.end().offset() >= partition.maxOffset()) {
          return createFullRefusal(topic, partition);
        }
      }
    }
    return null;
  }

  /** Appends the messages of a decided event's {@code claims} on a publication context. */
  public void appendMessages(ContextClaims claims, ClaimCursor claim) {
    String topic = Topics.getTopic(claims.context());
    PartitionRecord partition = reader.readPartition(topic);
    Position end = partition.end();
    for (claim.moveTo(claims); claim.advanceToUpdate(); ) {
      ByteReader messages =
          new ByteReader(claim.getData(), claim.getValueOffset(), claim.getValueLength());
      while (messages.hasRemaining()) {
        int start = messages.getPosition();
        var _ = TopicMessage.readFrom(messages);
        int length = messages.getPosition() - start;
        end =
            new Position(
                end.sequence() + 1,
                end.offset() + length + topic.length() + MESSAGE_OVERHEAD_BYTES);
        log.writeUnit(
            SystemContexts.MESSAGES,
            PartitionReader.createMessageKey(topic, end.sequence()),
            new ByteWriter(length + Long.BYTES)
                .writeVarLong(end.offset())
                .writeRaw(claim.getData(), start, length)
                .toByteArray());
      }
    }
    counters
        .getCounter("topic.published_messages")
        .add(end.sequence() - partition.end().sequence());
    Position start =
        partition.hasSubscription()
            ? partition.start()
            : discardOldest(topic, partition.start(), end);
    long discardedCount =
        partition.discardedCount() + start.sequence() - partition.start().sequence();
    writePartition(topic, new PartitionRecord(start, end, partition.maxOffset(), discardedCount));
    appendListener.accept(topic);
  }

  /**
   * Makes the subscriptions those of {@code units}, which another partition stores. One that is new
   * here gets every message that this partition has.
   */
  public void replaceSubscriptions(List<Unit> units) {
    Set<SubscriptionName> names = new HashSet<>();
    for (Unit unit : units) {
      SubscriptionName name = SubscriptionName.readFrom(new ByteReader(unit.key()));
      names.add(name);
      if (reader.findSubscription(name) == null) {
        Position start = reader.readPartition(name.topic()).start();
        writeSubscription(
            name, SubscriptionRecord.decode(unit.value()).withPosition(start).withLease(0, 0));
      }
    }
    for (Unit unit : log.getStore().getAllUnits(SystemContexts.SUBSCRIPTIONS)) {
      SubscriptionName name = SubscriptionName.readFrom(new ByteReader(unit.key()));
      if (!names.contains(name)) {
        writeSubscription(name, null);
      }
    }
  }

  /** Stores a change of the lease alone. */
  void writeLease(SubscriptionName name, SubscriptionRecord record) {
    log.writeUnit(
        SystemContexts.SUBSCRIPTIONS, PartitionReader.createSubscriptionKey(name), record.encode());
  }

  /**
   * Stores a subscription, or deletes it if {@code record} is null. The partition then starts at
   * the earliest position of any, and the caller must {@link #deleteUnneededMessages}.
   */
  void writeSubscription(SubscriptionName name, @Nullable SubscriptionRecord record) {
    log.writeUnit(
        SystemContexts.SUBSCRIPTIONS,
        PartitionReader.createSubscriptionKey(name),
        record == null ? null : record.encode());
    PartitionRecord partition = reader.readPartition(name.topic());
    Position start = partition.end();
    long maxOffset = 0;
    for (SubscriptionRecord other : reader.readSubscriptions(name.topic()).values()) {
      start = other.position().sequence() < start.sequence() ? other.position() : start;
      maxOffset = maxOffset == 0 ? other.getMaxOffset() : Math.min(maxOffset, other.getMaxOffset());
    }
    writePartition(
        name.topic(),
        new PartitionRecord(start, partition.end(), maxOffset, partition.discardedCount()));
  }

  /** Deletes a slice of the messages before the partition's start. Returns whether it found any. */
  boolean deleteUnneededMessages(String topic) {
    List<Unit> units =
        log.getStore()
            .scanUnitsUpToBytes(
                SystemContexts.MESSAGES,
                PartitionReader.createMessageKey(topic, 0),
                PartitionReader.createMessageKey(
                    topic, reader.readPartition(topic).start().sequence() + 1),
                false,
                DELETION_SLICE_COUNT,
                DELETION_SLICE_BYTES);
    units.forEach(unit -> log.writeUnit(SystemContexts.MESSAGES, unit.key(), null));
    return !units.isEmpty();
  }

  /** Deletes what a topic without a subscription cannot retain, and returns its new start. */
  private Position discardOldest(String topic, Position start, Position end) {
    Position newStart = start;
    while (end.offset() - newStart.offset() > reader.getRetainedBytes()) {
      for (StoredMessage oldest :
          reader.readMessages(topic, newStart, DELETION_SLICE_COUNT, DISCARD_SLICE_BYTES)) {
        newStart = oldest.end();
        // The deletions join the event's log entry, whose size is limited.
        if (newStart.sequence() - start.sequence() <= DELETION_SLICE_COUNT) {
          log.writeUnit(
              SystemContexts.MESSAGES,
              PartitionReader.createMessageKey(topic, newStart.sequence()),
              null);
        }
        counters.increment("topic.discarded_messages");
      }
    }
    if (newStart.sequence() - start.sequence() > DELETION_SLICE_COUNT) {
      discardListener.accept(topic);
    }
    return newStart;
  }

  private void writePartition(String topic, PartitionRecord partition) {
    log.writeUnit(
        SystemContexts.PARTITIONS, PartitionReader.createTopicKey(topic), partition.encode());
  }

  private Refusal createFullRefusal(String topic, PartitionRecord partition) {
    counters.increment("topic.full_refusals");
    SubscriptionName fullest =
        reader.readSubscriptions(topic).entrySet().stream()
            .filter(entry -> entry.getValue().getMaxOffset() == partition.maxOffset())
            .map(Map.Entry::getKey)
            .findFirst()
            .orElseThrow();
    return RefusalCause.BACKLOG_FULL.createRefusal(
        "storage full: the backlog of "
            + fullest
            + " has reached its limit; run its subscriber, raise the limit or delete the subscription");
  }
}
