package dev.tenure.testkit;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.Redistribution;
import dev.tenure.core.replication.GroupStatus;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds work that a {@link SimulatedCluster} without faults or traffic still has to finish. */
final class Quiescence {
  private Quiescence() {}

  /** Describes one piece of pending work, or returns null if there is none. */
  static @Nullable String findPendingWork(SimulatedCluster cluster) {
    for (int shard = ClusterMap.METADATA_SHARD; shard < cluster.getShardCount(); shard++) {
      String work = findReplicationWork(cluster, shard);
      if (work == null && shard != ClusterMap.METADATA_SHARD) {
        work = findEventWork(cluster, shard);
      }
      if (work != null) {
        return "shard " + shard + " has " + work;
      }
    }
    return findGrowthWork(cluster);
  }

  private static @Nullable String findGrowthWork(SimulatedCluster cluster) {
    ShardLayout layout = cluster.getShardLayout();
    // A node that is down delays the opening by the failure timeout.
    if (layout.openShardCount() < layout.shardCount()
        && cluster.getNodes().stream().allMatch(SimulatedNode::isRunning)) {
      return "added shards have yet to open: " + layout;
    }
    for (int shard = 0;
        layout.hashShardCount() < layout.shardCount() && shard < layout.shardCount();
        shard++) {
      ShardHost host = cluster.findLeaderLoop(shard).orElseThrow().getShardHost();
      if (Redistribution.isDue(Objects.requireNonNull(host.getStore(shard)), layout)) {
        return "shard " + shard + " has yet to give contexts to added shards";
      }
    }
    return null;
  }

  /** Returns the total length of the logs of all shards, each of which has a leader. */
  static long countLogEntries(SimulatedCluster cluster) {
    return IntStream.range(0, cluster.getShardCount())
        .mapToLong(shard -> getLeaderStatus(cluster, shard).lastIndex())
        .sum();
  }

  /** Returns the running voters of {@code shard}, which has a leader. */
  static List<SimulatedLoop> getRunningVoters(SimulatedCluster cluster, int shard) {
    List<Address> voters = getLeaderStatus(cluster, shard).voters();
    return cluster.getLoops().stream()
        .filter(loop -> loop.isRunning() && voters.contains(loop.getAddress()))
        .toList();
  }

  private static @Nullable String findReplicationWork(SimulatedCluster cluster, int shard) {
    if (cluster.findLeaderLoop(shard).isEmpty()) {
      return "no leader: "
          + cluster.getLoops().stream()
              .map(loop -> "\n  " + loop + " " + loop.getReplicaStatus(shard))
              .collect(Collectors.joining());
    }
    GroupStatus leader = getLeaderStatus(cluster, shard);
    for (SimulatedLoop voter : getRunningVoters(cluster, shard)) {
      GroupStatus status = voter.getReplicaStatus(shard);
      if (status == null
          || status.isRecovering()
          || status.term() != leader.term()
          || status.appliedIndex() != leader.lastIndex()) {
        return "a replica on "
            + voter
            + " that is not current: "
            + status
            + "; the leader has "
            + leader;
      }
    }
    return null;
  }

  private static @Nullable String findEventWork(SimulatedCluster cluster, int shard) {
    ShardHost host = cluster.findLeaderLoop(shard).orElseThrow().getShardHost();
    UnitStore store = Objects.requireNonNull(host.getStore(shard));
    byte[] firstFutureKey =
        new ByteWriter().writeLong(cluster.getTime().toEpochMilli() + 1).toByteArray();
    if (!store.getAllUnits(SystemContexts.PREPARES).isEmpty()) {
      return "an undecided prepare";
    } else if (!store.getAllUnits(SystemContexts.DECISIONS).isEmpty()) {
      return "a decision that a participant has not applied";
    } else if (!store
        .scanUnits(SystemContexts.OUTBOX, UnitKeys.MIN, firstFutureKey, false, 1)
        .isEmpty()) {
      return "a follow-up event that is due";
    }
    return Objects.requireNonNull(host.getLeader(shard)).isIdle()
        ? null
        : "a request, attempt or grant";
  }

  private static GroupStatus getLeaderStatus(SimulatedCluster cluster, int shard) {
    return Objects.requireNonNull(
        cluster.findLeaderLoop(shard).orElseThrow().getReplicaStatus(shard));
  }
}
