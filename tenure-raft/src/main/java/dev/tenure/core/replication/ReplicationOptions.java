package dev.tenure.core.replication;

/**
 * The size limits of one node's replication.
 *
 * @param segmentBytes the size of a preallocated log segment
 * @param minLogBytes the log size below which no snapshot is taken; above it, the log may grow to a
 *     multiple of the size of the snapshots
 * @param entryCacheBytes the memory for applied entries that a lagging follower may still need
 * @param diskBytes how much the log and the snapshots can total
 */
public record ReplicationOptions(
    int segmentBytes, long minLogBytes, long entryCacheBytes, long diskBytes) {
  public static final ReplicationOptions DEFAULT =
      new ReplicationOptions(4 << 20, 64 << 20, 16 << 20);

  /** Limits so small that a short simulation reuses segments and takes and transfers snapshots. */
  public static final ReplicationOptions SMALL = new ReplicationOptions(8 << 10, 24 << 10, 8 << 10);

  /** Creates the options for a disk of unlimited size. */
  public ReplicationOptions(int segmentBytes, long minLogBytes, long entryCacheBytes) {
    this(segmentBytes, minLogBytes, entryCacheBytes, Long.MAX_VALUE);
  }

  /** Returns these options for a disk of {@code newDiskBytes}. */
  public ReplicationOptions fitToDisk(long newDiskBytes) {
    return new ReplicationOptions(segmentBytes, minLogBytes, entryCacheBytes, newDiskBytes);
  }

  /**
   * Returns the size at which the log takes no more writes. Segments are never deleted, so the
   * other half of the disk must hold the snapshots, and a successor of each.
   */
  long getMaxLogBytes() {
    return Math.max(4L * segmentBytes, diskBytes / 2);
  }
}
