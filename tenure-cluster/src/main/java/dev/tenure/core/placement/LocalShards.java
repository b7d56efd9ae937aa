package dev.tenure.core.placement;

/** The contents of the shards on this node, as placement sees them. Never the metadata group. */
public interface LocalShards {
  /** Releases what the node holds for {@code shard}, whose replica has been deleted. */
  void removeShard(int shard);

  long getSizeBytes(int shard);

  /** Returns the memory of {@code shard} that counts against the node's storage limit. */
  long getHeapBytes(int shard);

  StorageUsage getStorageUsage();

  /**
   * Returns whether a shard that this node leads is an added one without the application, or has
   * yet to give contexts to added ones.
   */
  boolean hasGrowthWork();

  /** Returns whether an unfinished restore has fenced one of this node's replicas. */
  boolean isRestoring();

  /** Returns a count that increases with each event that this node serves as the shard's leader. */
  long getEventCount(int shard);

  /** Returns whether the timers of a leader on this loop were late within the last second. */
  boolean wasLatelySaturated();

  /**
   * Starts to move about {@code byteCount} bytes of contexts to {@code destinationShard}, unless
   * this node is already splitting, or does not lead, {@code shard}.
   */
  void splitShard(int shard, int destinationShard, long byteCount);
}
