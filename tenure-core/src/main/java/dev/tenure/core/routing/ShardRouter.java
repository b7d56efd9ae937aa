package dev.tenure.core.routing;

import dev.tenure.core.environment.Address;
import java.util.function.IntConsumer;

/** Tracks which node leads each shard. Its answers are hints: safety never depends on them. */
public interface ShardRouter {
  /** Returns the presumed leader of {@code shard}; initially its preferred replica. */
  Address getLeader(int shard);

  /**
   * Reports that the presumed leader of {@code shard} is silent or denies leading it. The router
   * asks the shard's replicas, at a bounded rate however often this is called.
   */
  void suspectLeader(int shard);

  /**
   * Returns whether the reachable replicas of a suspected {@code shard} have been unable to start
   * an election for longer than a failover takes. Silence alone never shows this, since the shard
   * may only be slow.
   *
   * @param sinceNs when the caller's request started. The replicas must have confirmed the loss
   *     since then, because the majority may have just returned
   */
  default boolean isMajorityLost(int shard, long sinceNs) {
    return false;
  }

  /**
   * Calls {@code listener} with a shard whenever its presumed leader or that leader's term changes.
   */
  void addLeaderListener(IntConsumer listener);
}
