package dev.tenure.core.backup;

import dev.tenure.core.placement.PlacementPolicy;
import java.time.Instant;

/**
 * What a backup states about its cluster.
 *
 * @param startTime the backup has every event that was acknowledged before this time
 */
public record BackupHeader(int shardCount, PlacementPolicy policy, Instant startTime) {}
