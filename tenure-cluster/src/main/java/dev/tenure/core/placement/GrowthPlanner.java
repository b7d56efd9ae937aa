package dev.tenure.core.placement;

import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.unit.ShardLayout;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Adds shards to a cluster that has outgrown them. See journal/adding-shards.md.
 *
 * <p>Once {@link ProposalPlanner} has confirmed it, an added shard passes through three maps, and
 * every member that has not timed out installs each before the next: one that lists it as
 * <em>founding</em>, one in which it is not and so installs the application, and one that
 * <em>opens</em> it to contexts. So a backup cannot miss a shard with contexts, and a recovered map
 * lacks at most shards that never had any.
 */
final class GrowthPlanner {
  /** A loop that leads more than this many times the mean limits the rate to under 80%. */
  private static final double MAX_LEADER_IMBALANCE = 1.25;

  private GrowthPlanner() {}

  /** Returns whether added shards have yet to open. */
  static boolean isGrowing(ClusterMap map) {
    return map.shardLayout().openShardCount() < map.getShardCount();
  }

  /** Returns whether the members know {@code shard}, and its replicas all vote. */
  static boolean mayEndFounding(MapDraft draft, int shard) {
    ClusterMap map = draft.getMap();
    return shard < map.shardLayout().hashShardCount()
        || (draft.isInstalledEverywhere(map.getAssignment(shard).handoverVersion())
            && draft.getView().getReplicas(shard).stream()
                .noneMatch(replica -> replica.role() == ReplicaReport.Role.CATCHING_UP));
  }

  static void planOpening(MapDraft draft) {
    ClusterMap map = draft.getMap();
    List<Assignment> closed =
        map.assignments().subList(map.shardLayout().openShardCount() + 1, map.assignments().size());
    if (!closed.isEmpty()
        && closed.stream().noneMatch(Assignment::isFounding)
        && draft.getView().nodesWithGrowthWork().isEmpty()
        && IntStream.range(map.shardLayout().openShardCount(), map.getShardCount())
            .allMatch(shard -> draft.getView().findLeader(shard) != null)
        && draft.isInstalledEverywhere(
            closed.stream().mapToLong(Assignment::version).max().orElseThrow())) {
      draft.setShards(map.withAllShardsOpen(), "placement.shard_openings");
    }
  }

  /**
   * Chooses the shard count anew once a cell of nodes has joined. Fewer may only be replacing
   * others, and no shard is ever removed.
   */
  static void planAddition(MapDraft draft) {
    ClusterMap map = draft.getMap();
    int loopCount = map.getActiveMembers().size();
    int addedLoopCount = loopCount - map.sizedLoopCount();
    if (map.getMetadataGeneration() > 0
        // A restore needs the shards of its backup, and no others.
        || !draft.getView().restoringNodes().isEmpty()
        || loopCount == 0
        || addedLoopCount * map.getActiveProcesses().size() < map.replicationFactor() * loopCount) {
      return;
    }
    int shardCount = map.getShardCount();
    boolean isImbalanced =
        Math.ceilDiv(shardCount, loopCount) * loopCount > MAX_LEADER_IMBALANCE * shardCount;
    int defaultCount =
        Math.min(FoundingPlan.SHARDS_PER_LOOP * loopCount, ShardLayout.MAX_GROWN_SHARD_COUNT);
    draft.setShards(
        CellLayout.addShards(map, isImbalanced ? Math.max(shardCount, defaultCount) : shardCount),
        "placement.shard_count_reviews");
  }
}
