package dev.tenure.core.map;

/** How new contexts are assigned to shards. Stored maps depend on the order of the constants. */
public enum PlacementPolicy {
  /** A context with one owner lives with that owner; roots and shared contexts are hashed. */
  OWNERSHIP,
  /** Every context is hashed independently. */
  SCATTER
}
