package dev.tenure.server.topology;

import dev.tenure.core.environment.Address;
import dev.tenure.core.placement.ReplicaReport;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to recover a shard that has permanently lost its majority.
 *
 * @param survivor the reachable replica with the most recent log, which becomes the only voter
 * @param resetNodes the other reachable replicas, which are emptied and copy the survivor
 * @param lostNodes the hosts of the shard that do not answer
 */
public record RecoveryPlan(
    ReplicaReport survivor, List<Address> resetNodes, List<Address> lostNodes) {
  private static final Comparator<ReplicaReport> RECENCY =
      Comparator.comparingLong(ReplicaReport::lastTerm).thenComparingLong(ReplicaReport::lastIndex);

  /**
   * Returns the plan that keeps {@code requestedSurvivor}, or any most recent replica if it is
   * null.
   *
   * @throws IllegalArgumentException if there is nothing to recover, or if {@code
   *     requestedSurvivor} does not answer or lags behind another replica
   */
  public static RecoveryPlan of(
      ClusterStatus status, int shard, @Nullable Address requestedSurvivor) {
    status.map().requireShard(shard);
    String name = ClusterStatus.getShardName(shard);
    ReplicaReport leader = status.findLeader(shard);
    if (leader != null) {
      throw new IllegalArgumentException(
          "shard " + name + " needs no recovery: " + leader.node() + " leads it");
    }
    List<Address> hosts = status.map().getAssignment(shard).getHosts();
    List<ReplicaReport> replicas = status.getReplicas(shard);
    if (replicas.isEmpty()) {
      throw new IllegalArgumentException(
          "no replica of shard %s answers; restore a backup, or start an empty node at one of %s to recover the shard without its data"
              .formatted(name, hosts));
    }
    if (status.hasMajority(shard)) {
      throw new IllegalArgumentException(
          "shard %s has not lost its majority: %d of its %d replicas answer and vote"
              .formatted(name, status.countCurrentVoters(shard), hosts.size()));
    }
    ReplicaReport survivor = selectSurvivor(replicas, requestedSurvivor);
    List<Address> reachableNodes = replicas.stream().map(ReplicaReport::node).toList();
    return new RecoveryPlan(
        survivor,
        reachableNodes.stream().filter(node -> !node.equals(survivor.node())).toList(),
        hosts.stream().filter(node -> !reachableNodes.contains(node)).toList());
  }

  /**
   * Throws {@link IllegalArgumentException} if this plan discards a replica that does not answer.
   * No timeout distinguishes a lost host from a paused one that has the most recent log.
   */
  public void requireNoLostNodes() {
    if (!lostNodes.isEmpty()) {
      throw new IllegalArgumentException(
          "nothing was changed: the replicas on %s do not answer, and may have events that the one on %s lacks; to discard them, pass --survivor %s"
              .formatted(lostNodes, survivor.node(), survivor.node()));
    }
  }

  private static ReplicaReport selectSurvivor(
      List<ReplicaReport> replicas, @Nullable Address requestedSurvivor) {
    ReplicaReport mostRecent = Collections.max(replicas, RECENCY);
    if (requestedSurvivor == null) {
      return mostRecent;
    }
    return replicas.stream()
        .filter(replica -> replica.node().equals(requestedSurvivor))
        .filter(replica -> RECENCY.compare(replica, mostRecent) == 0)
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "nothing was changed: --survivor is %s, but the most recent replica that answers is on %s"
                    .formatted(requestedSurvivor, mostRecent.node())));
  }
}
