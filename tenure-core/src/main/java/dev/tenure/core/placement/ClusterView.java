package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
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
 */
record ClusterView(
    Map<Address, Member> responsiveMembers,
    Set<Address> timedOutNodes,
    Map<Integer, List<ReplicaReport>> replicasByShard,
    Map<Integer, Double> eventRates) {
  boolean isResponsive(Address node) {
    return responsiveMembers.containsKey(node);
  }

  List<ReplicaReport> getReplicas(int shard) {
    return replicasByShard.getOrDefault(shard, List.of());
  }

  @Nullable ReplicaReport findLeader(int shard) {
    return ReplicaReport.findLeader(getReplicas(shard));
  }

  /** Returns the size that the leader of {@code shard} reported, or 0 if it has none. */
  long getSizeBytes(int shard) {
    ReplicaReport leader = findLeader(shard);
    return leader == null ? 0 : leader.sizeBytes();
  }
}
