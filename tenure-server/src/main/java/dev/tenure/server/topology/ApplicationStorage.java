package dev.tenure.server.topology;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.core.store.StorageMeter;
import java.io.IOException;
import java.util.Map;

/**
 * Checks, before a command changes anything, that the nodes have storage for the copies of the
 * application that it adds. Each replica of each shard has one.
 */
final class ApplicationStorage {
  private static final double MEBIBYTE = 1 << 20;

  private ApplicationStorage() {}

  /** Throws unless each replica can store {@code bundleBytes} beside the current application. */
  static void requireRoomForDeployment(ClusterStatus status, long bundleBytes) throws IOException {
    requireRoom(status, status.map(), 0, bundleBytes, "the application was not deployed");
  }

  /** Throws unless the shards that {@code grownMap} adds can store {@code bundleBytes}. */
  static void requireRoomForShards(ClusterStatus status, ClusterMap grownMap, long bundleBytes)
      throws IOException {
    requireRoom(status, grownMap, status.map().getShardCount(), bundleBytes, "no shard was added");
  }

  private static void requireRoom(
      ClusterStatus status, ClusterMap map, int firstShard, long bundleBytes, String failureSummary)
      throws IOException {
    for (Map.Entry<Address, NodeStatus> node : status.nodes().entrySet()) {
      long copyCount =
          map.getShardIds().stream()
              .filter(shard -> shard != ClusterMap.METADATA_SHARD && shard >= firstShard)
              .flatMap(shard -> map.getAssignment(shard).getHosts().stream())
              .filter(node.getKey()::sharesProcessWith)
              .count();
      long usedBytes = node.getValue().gauges().getOrDefault("store.used_bytes", 0L);
      long limitBytes = node.getValue().gauges().getOrDefault("store.limit_bytes", Long.MAX_VALUE);
      long reserveBytes = limitBytes / StorageMeter.RESERVE_DIVISOR;
      // A deployment returns the reserve when it deletes the previous copies. Shards keep it.
      boolean hasReserve = firstShard == 0 || usedBytes - limitBytes < reserveBytes;
      if (copyCount * bundleBytes
          > Math.max(limitBytes - usedBytes, hasReserve ? reserveBytes : 0)) {
        throw new IOException(
            "%s: storage full: node %s uses %.1f of its storage limit of %.1f MiB, and needs %.1f MiB for a copy of the application on each of %d replicas; delete data, add nodes, give them more memory or shrink the application"
                .formatted(
                    failureSummary,
                    node.getKey(),
                    usedBytes / MEBIBYTE,
                    limitBytes / MEBIBYTE,
                    copyCount * bundleBytes / MEBIBYTE,
                    copyCount));
      }
    }
  }
}
