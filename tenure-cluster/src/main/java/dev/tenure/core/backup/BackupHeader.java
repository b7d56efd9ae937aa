package dev.tenure.core.backup;

import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.unit.ShardLayout;
import java.time.Instant;

/**
 * What a backup states about its cluster.
 *
 * @param clusterId {@link dev.tenure.core.map.ClusterMap#NO_CLUSTER} in format version 1
 * @param startTime the backup has every event that was acknowledged before this time
 */
public record BackupHeader(
    long clusterId, ShardLayout shardLayout, PlacementPolicy policy, Instant startTime) {
  public int shardCount() {
    return shardLayout.shardCount();
  }
}
