package dev.tenure.server.topology;

import dev.tenure.core.environment.Address;
import dev.tenure.core.placement.ReplicaReport;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * How to recover a shard that has permanently lost its majority.
 *
 * @param survivor the reachable replica with the most recent log, which becomes the only voter
 * @param lostNodes the hosts of the shard that do not answer
 */
public record RecoveryPlan(ReplicaReport survivor, List<Address> lostNodes) {
  /**
   * Returns the plan, or throws {@link IllegalArgumentException} if there is nothing to recover.
   */
  public static RecoveryPlan of(ClusterStatus status, int shard) {
    status.map().requireShard(shard);
    String name = ClusterStatus.getShardName(shard);
    ReplicaReport leader = status.findLeader(shard);
    if (leader != null) {
      throw new IllegalArgumentException(
          "shard " + name + " needs no recovery: " + leader.node() + " leads it");
    }
    List<Address> lostNodes = status.map().getAssignment(shard).getHosts();
    List<ReplicaReport> replicas = status.getReplicas(shard);
    if (replicas.isEmpty()) {
      throw new IllegalArgumentException(
          "no replica of shard %s answers; restore a backup, or start an empty node at one of %s to recover the shard without its data"
              .formatted(name, lostNodes));
    }
    replicas.forEach(replica -> lostNodes.remove(replica.node()));
    Comparator<ReplicaReport> recency =
        Comparator.comparingLong(ReplicaReport::commitIndex)
            .thenComparingLong(ReplicaReport::lastIndex);
    return new RecoveryPlan(Collections.max(replicas, recency), lostNodes);
  }
}
