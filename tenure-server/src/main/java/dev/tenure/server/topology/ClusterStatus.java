package dev.tenure.server.topology;

import dev.tenure.core.backup.BackupService;
import dev.tenure.core.deployment.DeploymentService;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.ClusterClock;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.core.placement.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster, gathered from its nodes directly, so it needs no metadata leader.
 *
 * @param map the newest map that any of them has
 * @param nodes the status of each node process that answered
 * @param handshakeFailures the reason for each node that runs, but failed the handshake
 */
public record ClusterStatus(
    ClusterMap map, Map<Address, NodeStatus> nodes, Map<Address, String> handshakeFailures) {
  /**
   * Is 1 on a node that can have been a cluster of its own, and has no other seed. With a disk from
   * that time, it would know nobody to ask whether the disk is current.
   */
  public static final String SOLE_SEED_GAUGE = "node.is_sole_seed";

  /** Returns the reports of the reachable replicas of {@code shard}. */
  public List<ReplicaReport> getReplicas(int shard) {
    return map.getAssignment(shard).getHosts().stream()
        .flatMap(
            host -> getNodeReplicas(host).stream().filter(replica -> replica.node().equals(host)))
        .filter(replica -> replica.shard() == shard)
        .toList();
  }

  /** Returns the reports of all loops of {@code node}, which are none if it is unreachable. */
  public List<ReplicaReport> getNodeReplicas(Address node) {
    NodeStatus status = nodes.get(node.getProcess());
    return status == null ? List.of() : status.replicas();
  }

  public @Nullable ReplicaReport findLeader(int shard) {
    return ReplicaReport.findLeader(getReplicas(shard));
  }

  /** Returns whether {@code shard} has a leader and exactly the replicas that the map assigns. */
  public boolean isSettled(int shard) {
    ReplicaReport leader = findLeader(shard);
    Assignment assignment = map.getAssignment(shard);
    return leader != null
        && leader.isSettled()
        && leader.assignmentVersion() == assignment.version()
        && assignment.retiring().isEmpty();
  }

  /** Returns whether the preferred leader of {@code shard} leads it. */
  public boolean hasPreferredLeader(int shard) {
    ReplicaReport leader = findLeader(shard);
    return leader != null && leader.node().equals(map.getAssignment(shard).getPreferredLeader());
  }

  /** Returns why {@code node} is not ready, or the empty string if it is. */
  public String getNodeProblem(Address node) {
    NodeStatus status = nodes.get(node);
    return status == null ? handshakeFailures.getOrDefault(node, "unreachable") : status.problem();
  }

  /**
   * Returns one line for each node that is not ready, is degraded, has a skewed clock, refuses
   * events for its regional rules or lacks seeds, and then for each shard that lacks a leader or a
   * current voter.
   */
  public List<String> getProblems() {
    List<String> problems = new ArrayList<>();
    for (Address node : map.getProcesses()) {
      String problem = getNodeProblem(node);
      if (!problem.isEmpty()) {
        problems.add("node " + node + ": " + problem);
      }
      NodeStatus status = nodes.get(node);
      if (status != null && !status.degradation().isEmpty()) {
        problems.add("node " + node + " is degraded: " + status.degradation());
      }
      long skewMs = status == null ? 0 : status.gauges().getOrDefault(ClusterClock.SKEW_GAUGE, 0L);
      if (skewMs != 0) {
        problems.add("node %s: its clock differs from its peers' by %d ms".formatted(node, skewMs));
      }
      if (status != null
          && status.gauges().getOrDefault(DeploymentService.RULES_MISMATCH_GAUGE, 0L) != 0) {
        problems.add(
            "node %s: it refuses events because its JDK has other time zone rules or currency data than the cluster"
                .formatted(node));
      }
      if (status != null
          && status.gauges().getOrDefault(SOLE_SEED_GAUGE, 0L) != 0
          && map.getProcesses().size() > 1) {
        problems.add(
            "node %s: its --seeds name no other node, so it would lead alone from an old copy of its disk; restart it with the other nodes in --seeds and without --initial-nodes"
                .formatted(node));
      }
    }
    for (int shard : map.getShardIds()) {
      long voterCount = countCurrentVoters(shard);
      int expectedCount = map.getAssignment(shard).replicas().size();
      if (findLeader(shard) == null) {
        problems.add("shard " + getShardName(shard) + " has no leader");
      } else if (voterCount < expectedCount) {
        problems.add(
            "shard %s has %d of %d current voters"
                .formatted(getShardName(shard), voterCount, expectedCount));
      }
    }
    if (sumGauges().getOrDefault(BackupService.FENCED_SHARDS_GAUGE, 0L) > 0) {
      problems.add("a restore is running or was interrupted; if so, run it again");
    }
    if (hasUnfinishedRecovery()) {
      problems.add(
          "a recovered shard runs no events yet; run 'tenure recover' once every shard has a leader");
    }
    return problems;
  }

  /**
   * Returns one line for each replica that {@code node} still has, with what delays its removal.
   */
  public List<String> describeDrainBlockers(Address node) {
    List<String> blockers = new ArrayList<>();
    if (findLeader(ClusterMap.METADATA_SHARD) == null) {
      blockers.add("the metadata group has no leader");
    }
    for (Member loop : map.getLoops(node)) {
      for (int shard : map.getHostedShards(loop.address())) {
        blockers.add(
            "shard %s on %s %s"
                .formatted(
                    getShardName(shard), loop.address(), describeMoveDelay(shard, loop.address())));
      }
    }
    return blockers;
  }

  /** Returns whether a shard runs no events until it is reconciled after a forced recovery. */
  public boolean hasUnfinishedRecovery() {
    return sumGauges().getOrDefault(BackupService.RECOVERING_SHARDS_GAUGE, 0L) > 0;
  }

  /**
   * Returns whether enough replicas of {@code shard} answer and vote to elect a leader, whether or
   * not its retiring replicas are still members. A removed replica may not know of its removal.
   */
  public boolean hasMajority(int shard) {
    Assignment assignment = map.getAssignment(shard);
    return hasMajorityAmong(shard, assignment.getHosts())
        && hasMajorityAmong(shard, assignment.replicas());
  }

  private boolean hasMajorityAmong(int shard, List<Address> hosts) {
    long voterCount =
        getReplicas(shard).stream()
            .filter(replica ->
                hosts.contains(replica.node()) && replica.role() != ReplicaReport.Role.CATCHING_UP)
            .count();
    return 2 * voterCount > hosts.size();
  }

  /** Returns the number of reachable replicas of {@code shard} that vote. */
  public long countCurrentVoters(int shard) {
    return getReplicas(shard).stream()
        .filter(replica -> replica.role() != ReplicaReport.Role.CATCHING_UP)
        .count();
  }

  /** Returns the sum of each counter over the reachable nodes. */
  public SortedMap<String, Long> sumCounters() {
    return sumValues(NodeStatus::counters);
  }

  /** Returns the sum of each gauge over the reachable nodes. */
  public SortedMap<String, Long> sumGauges() {
    return sumValues(NodeStatus::gauges);
  }

  private SortedMap<String, Long> sumValues(Function<NodeStatus, Map<String, Long>> selector) {
    SortedMap<String, Long> sums = new TreeMap<>();
    nodes
        .values()
        .forEach(node ->
            selector.apply(node).forEach((name, value) -> sums.merge(name, value, Long::sum)));
    return sums;
  }

  private String describeMoveDelay(int shard, Address source) {
    Assignment assignment = map.getAssignment(shard);
    if (findLeader(shard) == null) {
      return "has no leader";
    } else if (assignment.replicas().contains(source)) {
      return "has no destination yet: an active node that answers, has storage for it, and is in fewer than two moves";
    }
    List<Address> missingVoters = new ArrayList<>(assignment.replicas());
    getReplicas(shard).stream()
        .filter(replica -> replica.role() != ReplicaReport.Role.CATCHING_UP)
        .forEach(replica -> missingVoters.remove(replica.node()));
    return missingVoters.isEmpty()
        ? "waits for its leader to remove it"
        : "waits for " + missingVoters + " to answer and catch up";
  }

  /** Returns the number of {@code shard}, or {@code metadata}. */
  public static String getShardName(int shard) {
    return shard == ClusterMap.METADATA_SHARD ? "metadata" : Integer.toString(shard);
  }
}
