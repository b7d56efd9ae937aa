package dev.tenure.server.topology;

import dev.tenure.core.environment.Address;
import dev.tenure.core.placement.ReplicaReport;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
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
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Comparator<ReplicaReport> RECENCY =
      Comparator.comparingLong(ReplicaReport::lastTerm).thenComparingLong(ReplicaReport::lastIndex);

  /** Queries the nodes of a cluster. */
  @FunctionalInterface
  public interface StatusSource {
    ClusterStatus fetchStatus() throws IOException;
  }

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
    ReplicaReport survivor = Collections.max(replicas, RECENCY);
    List<Address> reachableNodes = replicas.stream().map(ReplicaReport::node).toList();
    return new RecoveryPlan(
        survivor,
        reachableNodes.stream().filter(node -> !node.equals(survivor.node())).toList(),
        hosts.stream().filter(node -> !reachableNodes.contains(node)).toList());
  }

  /**
   * Polls {@code source} until every host of {@code shard} answers or {@code timeout} has passed,
   * since a silent host may be paused and have the most recent log. Returns the last status.
   *
   * @throws IllegalArgumentException if the shard no longer needs a recovery, or if the most recent
   *     replica stops answering
   */
  public static ClusterStatus awaitSilentHosts(
      ClusterStatus status, int shard, StatusSource source, Duration timeout) throws IOException {
    long startNs = System.nanoTime();
    ClusterStatus currentStatus = status;
    RecoveryPlan plan = of(status, shard);
    while (!plan.lostNodes.isEmpty() && System.nanoTime() - startNs < timeout.toNanos()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      currentStatus = source.fetchStatus();
      ReplicaReport mostRecent = plan.survivor;
      plan = of(currentStatus, shard);
      if (RECENCY.compare(plan.survivor, mostRecent) < 0) {
        throw new IllegalArgumentException(
            "nothing was changed: the most recent replica, on %s, has stopped answering"
                .formatted(mostRecent.node()));
      }
    }
    return currentStatus;
  }

  /**
   * Throws {@link IllegalArgumentException} unless this plan keeps {@code expectedSurvivor}. Null
   * accepts any plan but one that keeps an empty replica while a host does not answer.
   */
  public void requireSurvivor(@Nullable Address expectedSurvivor) {
    if (expectedSurvivor != null && !expectedSurvivor.equals(survivor.node())) {
      throw new IllegalArgumentException(
          "nothing was changed: --survivor is %s, but the most recent replica that answers is on %s"
              .formatted(expectedSurvivor, survivor.node()));
    }
    if (expectedSurvivor == null && survivor.lastIndex() == 0 && !lostNodes.isEmpty()) {
      throw new IllegalArgumentException(
          "nothing was changed: every replica that answers is empty, and those on %s may have data; to discard it, pass --survivor %s"
              .formatted(lostNodes, survivor.node()));
    }
  }
}
