package dev.tenure.server.topology;

import dev.tenure.core.environment.Address;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.core.placement.Assignment;
import dev.tenure.core.placement.ClusterMap;
import dev.tenure.core.placement.Member;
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
 * @param nodes the status of each member that answered
 */
public record ClusterStatus(ClusterMap map, Map<Address, NodeStatus> nodes) {
  /** Returns the reports of the reachable replicas of {@code shard}. */
  public List<ReplicaReport> getReplicas(int shard) {
    return map.getAssignment(shard).getHosts().stream()
        .flatMap(host -> getNodeReplicas(host).stream())
        .filter(replica -> replica.shard() == shard)
        .toList();
  }

  /** Returns the reports of {@code node}, which are none if it is unreachable. */
  public List<ReplicaReport> getNodeReplicas(Address node) {
    NodeStatus status = nodes.get(node);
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
    return status == null ? "unreachable" : status.problem();
  }

  /** Returns one line for each shard that has no leader and each node that is not ready. */
  public List<String> getProblems() {
    List<String> problems = new ArrayList<>();
    for (int shard : map.getShardIds()) {
      if (findLeader(shard) == null) {
        problems.add("shard " + getShardName(shard) + " has no leader");
      }
    }
    for (Member member : map.members()) {
      String problem = getNodeProblem(member.address());
      if (!problem.isEmpty()) {
        problems.add("node " + member.address() + ": " + problem);
      }
    }
    return problems;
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

  /** Returns the number of {@code shard}, or {@code metadata}. */
  public static String getShardName(int shard) {
    return shard == ClusterMap.METADATA_SHARD ? "metadata" : Integer.toString(shard);
  }
}
