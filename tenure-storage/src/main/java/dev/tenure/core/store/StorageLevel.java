package dev.tenure.core.store;

/** How full a node's replicas are. Each level also refuses what the earlier ones refuse. */
public enum StorageLevel {
  NORMAL,
  /** From 80% of the limit: the node warns. */
  NEARLY_FULL,
  /** From the limit: no event may grow a shard, except by assigning small values. */
  FULL,
  /** From 9/8 of the limit: small values count as growth too. */
  OVERFULL,
  /** The same, with 1/8 of the limit in outcomes: no large or keyed outcome is added. */
  OUTCOMES_FULL,
  /** From 5/4 of the limit, with 1/4 in outcomes: no outcome is added until some expire. */
  EXHAUSTED;

  public boolean isAtLeast(StorageLevel other) {
    return compareTo(other) >= 0;
  }
}
