package dev.tenure.benchmarks.harness;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What all servers of a system used during a run, its warm-up included.
 *
 * @param meanSyncMs null if the system does not report it, or has not synced
 * @param snapshotCount the snapshots or checkpoints that the servers took
 */
public record ServerUsage(long cpuMs, @Nullable Double meanSyncMs, long snapshotCount) {
  /** Converts the changes of {@link TenureCluster#fetchCounters}. */
  public static ServerUsage ofCounters(Map<String, Long> changes) {
    long syncCount = changes.getOrDefault("log.syncs", 0L);
    Long syncUs = changes.get("disk.log_sync_microseconds");
    return new ServerUsage(
        changes.getOrDefault("process.cpu_ms", 0L),
        syncCount == 0 || syncUs == null ? null : syncUs / 1e3 / syncCount,
        changes.getOrDefault("replication.snapshots_taken", 0L));
  }
}
