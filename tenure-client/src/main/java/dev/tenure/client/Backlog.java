package dev.tenure.client;

import dev.tenure.core.topic.PartitionBacklog;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages of a topic that a subscription has not acknowledged.
 *
 * @param subscription null for the messages that a topic without a subscription retains
 * @param usedPercent how much of its share of {@code maxBytes} the fullest partition uses
 * @param oldestTime when the oldest message was published, or null if there is none
 * @param discardedCount how many messages the topic has discarded while it had no subscription
 */
public record Backlog(
    String topic,
    @Nullable String subscription,
    long messageCount,
    long byteCount,
    long maxBytes,
    int usedPercent,
    @Nullable Instant oldestTime,
    long discardedCount) {
  /** Sums the {@code parts} of one backlog, which has {@code partitionCount} equal shares. */
  static Backlog sumPartitions(List<PartitionBacklog> parts, int partitionCount) {
    PartitionBacklog first = parts.getFirst();
    return new Backlog(
        first.topic(),
        first.subscription().isEmpty() ? null : first.subscription(),
        parts.stream().mapToLong(PartitionBacklog::messageCount).sum(),
        parts.stream().mapToLong(PartitionBacklog::byteCount).sum(),
        first.maxBytes() * partitionCount,
        parts.stream().mapToInt(PartitionBacklog::getUsedPercent).max().orElseThrow(),
        parts.stream()
            .filter(part -> part.messageCount() > 0)
            .map(part -> Instant.EPOCH.plus(part.oldestTimeUs(), ChronoUnit.MICROS))
            .min(Instant::compareTo)
            .orElse(null),
        parts.stream().mapToLong(PartitionBacklog::discardedCount).sum());
  }
}
