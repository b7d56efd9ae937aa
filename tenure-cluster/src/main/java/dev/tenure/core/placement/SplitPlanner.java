package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.placement.ClusterMessage.Split;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Pairs the shards that have outgrown the others with the smallest shards. A shard has outgrown
 * them if it exceeds both the threshold and twice their mean size. A split moves at most a quarter
 * of the difference between the two, so the destination stays the smaller even if a request is
 * repeated.
 */
final class SplitPlanner {
  private SplitPlanner() {}

  /** Passes each split to {@code sender}, with the leader that should carry it out. */
  static void planSplits(MapDraft draft, long thresholdBytes, BiConsumer<Address, Split> sender) {
    if (draft.getMap().policy() != PlacementPolicy.OWNERSHIP) {
      return;
    }
    List<ReplicaReport> leaders =
        IntStream.range(0, draft.getMap().shardLayout().openShardCount())
            .mapToObj(shard -> Objects.requireNonNull(draft.getView().findLeader(shard)))
            .sorted(Comparator.comparingLong(ReplicaReport::sizeBytes))
            .toList();
    long totalBytes = leaders.stream().mapToLong(ReplicaReport::sizeBytes).sum();
    for (int rank = 0; rank < leaders.size() / 2; rank++) {
      ReplicaReport source = leaders.reversed().get(rank);
      ReplicaReport destination = leaders.get(rank);
      long otherMeanBytes = (totalBytes - source.sizeBytes()) / (leaders.size() - 1);
      if (source.sizeBytes() <= Math.max(thresholdBytes, 2 * otherMeanBytes)) {
        return;
      }
      sender.accept(
          source.node(),
          new Split(
              source.shard(),
              destination.shard(),
              (source.sizeBytes() - destination.sizeBytes()) / 4));
    }
  }
}
