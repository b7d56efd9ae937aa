package dev.tenure.testkit;

/**
 * What a {@link FaultInjector} can do to a cluster. Each fault ends after a random time unless it
 * says otherwise.
 */
public enum Fault {
  PAUSE,
  /** A node runs for only a part of every 100 ms. */
  THROTTLE,
  CRASH,
  POWER_LOSS,
  /** Every node loses power, and they return at different times. */
  CLUSTER_POWER_LOSS,
  /** A node, or a random set of nodes and clients, is cut off from the others. */
  PARTITION,
  ONE_WAY_PARTITION,
  /** The link between two nodes is cut, in one direction or both. */
  LINK_CUT,
  /** A node loses packets, and each loss holds up its link until the retransmission. */
  PACKET_LOSS,
  /** A node is deposed during a pause, and then keeps acting as leader until it times out. */
  STALE_LEADER,
  /** Messages are lost, duplicated and delayed. */
  UNRELIABLE_NETWORK,
  /** Messages of a few random kinds are delayed or duplicated, while the others are not. */
  REORDERING,
  /** The first copies of the clients' requests are held until the faults are healed. */
  DELAYED_REQUESTS,
  /** A wall clock is wrong by up to an hour, in either direction. */
  CLOCK_JUMP,
  SLOW_DISK,
  DISK_STALL,
  /** A disk is full until its node is restarted. */
  DISK_FULL,
  /** Syncs fail until the machine is power cycled. */
  SYNC_FAILURE,
  EMPTY_DISK,
  /** A node returns with an earlier copy of its disk. */
  OLD_DISK,
  CORRUPT_DISK,
  /** A node never returns. At most one is lost, and only from a cluster of four or more. */
  NODE_LOSS,
  /** A new node joins, and stays. At most three do. */
  NODE_JOIN,
  /** The leader of a shard hands over to another replica, which takes milliseconds. */
  LEADER_CHANGE,
  /** An operator moves a replica or a leader, or drains a node, permanently. */
  REBALANCE,
  /** A context or a subtree moves to another shard, and stays there. */
  CONTEXT_MOVE,
  /** A few counters of each shard are split into shares, until they merge by themselves. */
  COUNTER_SPLIT;

  /**
   * Returns whether the node returns without proof that its disk is current. It may then need an
   * answer from every other replica, so together with {@link #NODE_LOSS} a shard can stay
   * unavailable until an operator recovers it.
   */
  public boolean needsAllReplicas() {
    return switch (this) {
      case POWER_LOSS, CLUSTER_POWER_LOSS, SYNC_FAILURE, EMPTY_DISK, OLD_DISK, CORRUPT_DISK -> true;
      default -> false;
    };
  }
}
