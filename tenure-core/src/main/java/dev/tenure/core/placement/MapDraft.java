package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The next cluster map, while the planners edit it at the end of a sweep.
 *
 * <p>A shard is <em>moving</em> from a change of its assignment until its leader reports the new
 * membership and the retiring replicas are dropped. The draft limits how many moves each node takes
 * part in, which bounds the snapshot traffic that competes with events. A shard without a leader
 * cannot change its membership, so it is neither moved nor counted.
 */
final class MapDraft {
  private static final int MAX_MOVES_PER_NODE = 2;

  private final ClusterView view;
  private final Counters counters;
  private final Map<Address, Member> members = new HashMap<>();
  private final Map<Address, SortedSet<Integer>> assignedShards = new HashMap<>();
  private final Map<Address, SortedSet<Integer>> movingShards = new HashMap<>();
  private ClusterMap map;

  MapDraft(ClusterMap map, ClusterView view, Counters counters) {
    this.map = map;
    this.view = view;
    this.counters = counters;
    map.members().forEach(member -> members.put(member.address(), member));
    map.getShardIds().forEach(this::indexShard);
  }

  ClusterMap getMap() {
    return map;
  }

  ClusterView getView() {
    return view;
  }

  Member getMember(Address node) {
    return Objects.requireNonNull(members.get(node));
  }

  /** Returns a mutable list of the intended voters of {@code shard}. */
  List<Member> getReplicas(int shard) {
    List<Member> replicas = new ArrayList<>();
    map.getAssignment(shard).replicas().forEach(node -> replicas.add(getMember(node)));
    return replicas;
  }

  /** Returns the shards of which {@code node} is an intended voter, without the metadata group. */
  SortedSet<Integer> getAssignedShards(Address node) {
    return assignedShards.computeIfAbsent(node, _ -> new TreeSet<>());
  }

  /** Returns whether the leader of {@code shard} has reported the membership that is assigned. */
  boolean isSettled(int shard) {
    ReplicaReport leader = view.findLeader(shard);
    return leader != null
        && leader.isSettled()
        && leader.assignmentVersion() == map.getAssignment(shard).version();
  }

  boolean isMoving(int shard) {
    return view.findLeader(shard) != null
        && !(isSettled(shard) && map.getAssignment(shard).retiring().isEmpty());
  }

  boolean hasMoves() {
    return movingShards.values().stream().anyMatch(shards -> !shards.isEmpty());
  }

  /**
   * Returns whether every shard has a leader, every active member answers, and no other has a
   * shard.
   */
  boolean isHealthy() {
    return map.getShardIds().stream().allMatch(shard -> view.findLeader(shard) != null)
        && map.members().stream()
            .allMatch(member ->
                member.isActive()
                    ? view.isResponsive(member.address())
                    : getAssignedShards(member.address()).isEmpty());
  }

  /**
   * Returns whether the limit on moves permits a new replica of {@code shard} on {@code
   * destination}.
   */
  boolean canStartMove(int shard, Address destination) {
    return hasMoveCapacity(destination)
        && map.getAssignment(shard).getHosts().stream().allMatch(this::hasMoveCapacity);
  }

  boolean hasMoveCapacity(Address node) {
    return getMovingShards(node).size() < MAX_MOVES_PER_NODE;
  }

  /**
   * Returns the best node for a new replica of {@code shard} beside {@code keptReplicas}: the one
   * that overlaps them least and, among those, has the fewest shards.
   */
  @Nullable Member findDestination(int shard, List<Member> keptReplicas) {
    List<Address> currentReplicas = map.getAssignment(shard).replicas();
    return map.getActiveMembers().stream()
        .filter(member ->
            view.isResponsive(member.address()) && !currentReplicas.contains(member.address()))
        .min(
            Comparator.<Member>comparingInt(
                    member -> FailureDomains.getAddedOverlap(keptReplicas, member))
                .thenComparingInt(member -> getAssignedShards(member.address()).size())
                .thenComparingInt(member -> getMovingShards(member.address()).size()))
        .orElse(null);
  }

  /** Changes the assignment of {@code shard}, and counts the change under {@code counterName}. */
  void setAssignment(int shard, Assignment assignment, String counterName) {
    for (Address host : map.getAssignment(shard).getHosts()) {
      getAssignedShards(host).remove(shard);
      getMovingShards(host).remove(shard);
    }
    map = map.withAssignment(shard, assignment);
    indexShard(shard);
    counters.increment(counterName);
  }

  /** Replaces the member with the same address, and counts the change under {@code counterName}. */
  void setMember(Member member, String counterName) {
    map = map.withMember(member);
    members.put(member.address(), member);
    counters.increment(counterName);
  }

  void removeMember(Member member) {
    map = map.withMembers(map.members().stream().filter(other -> !other.equals(member)).toList());
    counters.increment("placement.members_removed");
  }

  private SortedSet<Integer> getMovingShards(Address node) {
    return movingShards.computeIfAbsent(node, _ -> new TreeSet<>());
  }

  private void indexShard(int shard) {
    Assignment assignment = map.getAssignment(shard);
    if (shard != ClusterMap.METADATA_SHARD) {
      assignment.replicas().forEach(node -> getAssignedShards(node).add(shard));
    }
    if (isMoving(shard)) {
      assignment.getHosts().forEach(node -> getMovingShards(node).add(shard));
    }
  }
}
