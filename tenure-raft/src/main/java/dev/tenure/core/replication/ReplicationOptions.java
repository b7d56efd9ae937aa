package dev.tenure.core.replication;

/**
 * The size limits of one node's replication.
 *
 * @param segmentBytes the size of a preallocated log segment
 * @param minLogBytes the log size below which no snapshot is taken; above it, the log may grow to a
 *     multiple of the size of the snapshots
 * @param entryCacheBytes the memory for applied entries that a lagging follower may still need
 */
public record ReplicationOptions(int segmentBytes, long minLogBytes, long entryCacheBytes) {
  public static final ReplicationOptions DEFAULT =
      new ReplicationOptions(4 << 20, 64 << 20, 16 << 20);

  /** Limits so small that a short simulation reuses segments and takes and transfers snapshots. */
  public static final ReplicationOptions SMALL = new ReplicationOptions(8 << 10, 24 << 10, 8 << 10);

  /**
   * Leaves space for a compaction threshold of up to 1.5 times {@link #minLogBytes}, the growth
   * during a compaction, spare segments and snapshots.
   */
  private static final int DISK_TO_LOG_RATIO = 8;

  /**
   * Returns these options with {@link #minLogBytes} lowered, if needed, to fit {@code diskBytes}.
   */
  public ReplicationOptions fitToDisk(long diskBytes) {
    long fittingBytes = Math.max(segmentBytes, diskBytes / DISK_TO_LOG_RATIO);
    return new ReplicationOptions(
        segmentBytes, Math.min(minLogBytes, fittingBytes), entryCacheBytes);
  }
}
