package dev.tenure.core.recovery;

import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.topic.Topics;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Gives each recovered partition the subscriptions of the healthy ones, or of all if none is
 * healthy. Without a subscription's record, a partition would not keep its later messages.
 */
final class SubscriptionRepair {
  private SubscriptionRepair() {}

  static void repairSubscriptions(RecoverySession session) throws IOException {
    List<Integer> partitions =
        IntStream.range(0, Topics.getPartitionCount(session.getShardLayout().hashShardCount()))
            .boxed()
            .toList();
    List<Integer> fenced = partitions.stream().filter(session::isFenced).toList();
    Map<byte[], Unit> subscriptions = new TreeMap<>(UnitKeys.ORDER);
    for (int partition : partitions) {
      if (!session.isFenced(partition) || fenced.size() == partitions.size()) {
        session
            .runOnShard(RecoveryTarget.LIST_SUBSCRIPTIONS, partition, _ -> {})
            .readList(Unit::readFrom)
            .forEach(unit -> subscriptions.putIfAbsent(unit.key(), unit));
      }
    }
    for (int partition : fenced) {
      session.runOnShard(
          RecoveryTarget.REPLACE_SUBSCRIPTIONS,
          partition,
          writer -> writer.writeList(List.copyOf(subscriptions.values()), Unit::writeTo));
    }
  }
}
