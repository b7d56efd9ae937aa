package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the controller learned in one sweep.
 *
 * @param responsiveMembers the members that answered their last poll, as they describe themselves
 * @param timedOutNodes the members that have been silent for the failure timeout
 * @param replicasByShard the reports of the responsive members
 * @param eventRates the sustained events per second of each shard that was observed for long enough
 * @param storageByNode the storage of each responsive member's process
 * @param mapVersions the version of the map that each member last reported as installed
 * @param nodesWithGrowthWork see {@link LocalShards#hasGrowthWork}
 * @param restoringNodes see {@link LocalShards#isRestoring}
 */
record ClusterView(
    Map<Address, Member> responsiveMembers,
    Set<Address> timedOutNodes,
    Map<Integer, List<ReplicaReport>> replicasByShard,
    Map<Integer, Double> eventRates,
    Map<Address, StorageUsage> storageByNode,
    Map<Address, Long> mapVersions,
    Set<Address> nodesWithGrowthWork,
    Set<Address> restoringNodes) {
  boolean isResponsive(Address node) {
    return responsiveMembers.containsKey(node);
  }

  List<ReplicaReport> getReplicas(int shard) {
    return replicasByShard.getOrDefault(shard, List.of());
  }

  @Nullable ReplicaReport findLeader(int shard) {
    return ReplicaReport.findLeader(getReplicas(shard));
  }

  /** Returns the memory that {@code node} has yet to allocate for a replica of {@code shard}. */
  long getMissingBytes(int shard, Address node) {
    long largestBytes = 0;
    long presentBytes = 0;
    for (ReplicaReport replica : getReplicas(shard)) {
      largestBytes = Math.max(largestBytes, replica.heapBytes());
      if (replica.node().equals(node)) {
        presentBytes = replica.heapBytes();
      }
    }
    return largestBytes - presentBytes;
  }

  /** Returns the memory that {@code node} has allocated for a replica of {@code shard}. */
  long getPresentBytes(int shard, Address node) {
    return getReplicas(shard).stream()
        .filter(replica -> replica.node().equals(node))
        .mapToLong(ReplicaReport::heapBytes)
        .sum();
  }

  /** Returns the size that the leader of {@code shard} reported, or 0 if it has none. */
  long getSizeBytes(int shard) {
    ReplicaReport leader = findLeader(shard);
    return leader == null ? 0 : leader.sizeBytes();
  }
}
