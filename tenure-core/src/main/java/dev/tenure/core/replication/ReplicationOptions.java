package dev.tenure.core.replication;

/**
 * The size limits of one node's replication.
 *
 * @param segmentBytes the size of a preallocated log segment
 * @param minLogBytes the log size below which no snapshot is taken; above it, the log may grow to a
 *     multiple of the size of the snapshots
 * @param entryCacheBytes the memory for applied entries that a lagging follower may still need
 * @param syncPausePercent the pause after each log sync, as a percentage of the mean sync time.
 *     With 40 nodes on one disk, 100 cut the syncs by 40% at no higher latency. It is 0 by default
 *     because on a dedicated disk it can only add latency; set it when many nodes share one. See
 *     journal/log-syncs.md.
 */
public record ReplicationOptions(
    int segmentBytes, long minLogBytes, long entryCacheBytes, int syncPausePercent) {
  public static final ReplicationOptions DEFAULT =
      new ReplicationOptions(4 << 20, 64 << 20, 16 << 20, 0);

  /** Limits so small that a short simulation reuses segments and takes and transfers snapshots. */
  public static final ReplicationOptions SMALL =
      new ReplicationOptions(8 << 10, 24 << 10, 8 << 10, 0);

  /** Validates {@code syncPausePercent}. */
  public ReplicationOptions {
    if (syncPausePercent < 0 || syncPausePercent > 400) {
      throw new IllegalArgumentException(
          "the sync pause must be from 0 to 400 percent, got " + syncPausePercent);
    }
  }

  public ReplicationOptions withSyncPausePercent(int percent) {
    return new ReplicationOptions(segmentBytes, minLogBytes, entryCacheBytes, percent);
  }
}
