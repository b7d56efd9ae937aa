package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.placement.ClusterMessage.Split;
import java.util.function.BiConsumer;

/**
 * Orders the planners by priority. Repairs always run. Balancing waits for a healthy cluster that
 * has the shards that it needs, and leaders and contexts move only while no replica does.
 */
final class SweepPlanner {
  private SweepPlanner() {}

  /**
   * Edits {@code draft}, and passes each split and the leader of its shard to {@code splitSender}.
   */
  static void planSweep(
      MapDraft draft, ControllerOptions options, BiConsumer<Address, Split> splitSender) {
    // The reports show the work that follows an opening only from the next sweep on.
    boolean wasGrowing = GrowthPlanner.isGrowing(draft.getMap());
    RepairPlanner.planRepairs(draft);
    if (!options.isBalancerEnabled() || !draft.isHealthy() || wasGrowing) {
      return;
    }
    if (!draft.getView().nodesWithGrowthWork().isEmpty()) {
      // The sizes of the shards are uneven only until that ends.
      ReplicaBalancer.planUrgentMoves(draft);
      return;
    }
    GrowthPlanner.planAddition(draft);
    if (GrowthPlanner.isGrowing(draft.getMap())) {
      return;
    }
    ReplicaBalancer.planMoves(draft);
    if (!draft.hasMoves()) {
      LeaderBalancer.planTransfers(draft);
      SplitPlanner.planSplits(draft, options.splitThresholdBytes(), splitSender);
    }
  }
}
