package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.map.Generations;
import dev.tenure.core.map.Member;
import dev.tenure.core.map.Member.State;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * The changes to the map that an operator can ask for. Each may be repeated, and throws {@link
 * IllegalArgumentException} with the reason if it cannot be made.
 */
public final class MapEdits {
  private MapEdits() {}

  /**
   * Marks all loops of {@code node} as draining, provided that enough active nodes remain for its
   * replicas.
   */
  public static ClusterMap drainNode(ClusterMap map, Address node) {
    ClusterMap editedMap = setState(map, getMember(map, node).address(), State.DRAINING);
    int remainingCount = editedMap.getActiveProcesses().size();
    int replicaCount =
        map.assignments().stream()
            .mapToInt(assignment -> assignment.replicas().size())
            .max()
            .orElseThrow();
    if (remainingCount < replicaCount) {
      throw new IllegalArgumentException(
          "cannot drain %s: %d active nodes would remain for %d replicas per shard; add a node first"
              .formatted(node, remainingCount, replicaCount));
    }
    return editedMap;
  }

  /** Makes {@code node} active again if it is draining. */
  public static ClusterMap cancelDrain(ClusterMap map, Address node) {
    Member member = getMember(map, node);
    return member.state() == State.DRAINING ? setState(map, node, State.ACTIVE) : map;
  }

  /** Adds shards until there are {@code shardCount}. */
  public static ClusterMap addShards(ClusterMap map, int shardCount) {
    int capacity = map.shardLayout().getCapacity();
    if (shardCount < map.getShardCount() || shardCount > capacity) {
      throw new IllegalArgumentException(
          "the shard count must be from %d, which the cluster has, to %d, got %d"
              .formatted(map.getShardCount(), capacity, shardCount));
    } else if (shardCount == map.getShardCount()) {
      return map;
    } else if (map.getMetadataGeneration() > 0) {
      // A map that the recovery lost may have given the next shard ids to other replicas.
      throw new IllegalArgumentException(
          "no shard can be added after a forced recovery of the metadata group; restore a backup into a new cluster");
    } else if (map.getActiveMembers().isEmpty()) {
      throw new IllegalArgumentException("no shard can be added while no node is active");
    }
    return CellLayout.addShards(map, shardCount);
  }

  /** Makes {@code version} active, provided that {@code upgradedNodes} has every member. */
  public static ClusterMap raiseActiveVersion(
      ClusterMap map, int version, List<Address> upgradedNodes) {
    if (version <= map.activeVersion()) {
      return map;
    }
    List<Address> otherNodes =
        map.getProcesses().stream().filter(node -> !upgradedNodes.contains(node)).toList();
    if (version > ClusterVersion.LATEST || !otherNodes.isEmpty()) {
      throw new IllegalArgumentException(
          "the upgrade was not finalized: version %d is not known to be supported by %s"
              .formatted(
                  version, otherNodes.isEmpty() ? "the metadata group's leader" : otherNodes));
    }
    return map.withActiveVersion(version);
  }

  /** Marks all loops of {@code node} as draining again, if a recovered map lists it. */
  static ClusterMap resumeDrain(ClusterMap map, Address node) {
    return setState(map, node, State.DRAINING);
  }

  /**
   * Moves the replica of {@code shard} on the node {@code source} to {@code destination}. The
   * address of a node stands for its least loaded loop.
   */
  public static ClusterMap moveReplica(
      ClusterMap map, int shard, Address source, Address destination) {
    Assignment assignment = getAssignment(map, shard);
    requireActiveMember(map, destination);
    Address sourceLoop = assignment.findReplicaIn(getMember(map, source).address());
    if (sourceLoop != null && destination.loop() > 0 && source.sharesProcessWith(destination)) {
      return sourceLoop.equals(destination)
          ? map
          : map.withAssignment(shard, assignment.withReplacement(sourceLoop, destination));
    }
    boolean hasSource = sourceLoop != null;
    boolean hasDestination = assignment.findReplicaIn(destination) != null;
    if (hasSource == hasDestination) {
      throw new IllegalArgumentException(
          "cannot move shard %d from %s to %s: its replicas are %s"
              .formatted(shard, source, destination, assignment.replicas()));
    }
    return sourceLoop == null
        ? map
        : map.withAssignment(
            shard, assignment.withReplacement(sourceLoop, chooseLoop(map, destination)));
  }

  /**
   * Makes the replica of {@code shard} on the node {@code leader} its preferred leader, and plans
   * the handover. The current leader then neither delays it nor retains the shard.
   */
  public static ClusterMap moveLeader(ClusterMap map, int shard, Address leader) {
    Assignment assignment = getAssignment(map, shard);
    requireActiveMember(map, leader);
    Address replica = assignment.findReplicaIn(leader);
    if (replica == null) {
      throw new IllegalArgumentException(
          "%s cannot lead shard %d, whose replicas are %s"
              .formatted(leader, shard, assignment.replicas()));
    }
    return map.withHandover(shard, replica);
  }

  /**
   * Lists the {@code loopCount} loops that {@code node} runs, unless it is leaving. Further loops,
   * which only a node with a replaced disk can lack, are drained.
   */
  static ClusterMap setLoopCount(ClusterMap map, Address node, int loopCount) {
    Member first = map.findMember(node);
    if (first == null || first.state() == State.DRAINING) {
      return map;
    }
    ClusterMap editedMap = map;
    for (Member loop : first.createLoops(loopCount)) {
      Member listed = map.findMember(loop.address());
      if (listed == null || listed.state() == State.DRAINING) {
        editedMap = editedMap.withMember(loop);
      }
    }
    for (Member loop : map.getLoops(node)) {
      if (loop.address().loop() >= loopCount) {
        editedMap = editedMap.withMember(loop.withState(State.DRAINING));
      }
    }
    return editedMap;
  }

  /**
   * Lists as retiring each replica in {@code report} that {@code map} omits, if the metadata group
   * was ever recovered. Its shard can then be found, and the replica is dropped only once the shard
   * has committed a membership without it. A node that the map omits becomes a member again: a
   * draining one if a forced recovery has superseded one of its replicas, since an operator drains
   * such lost nodes, and else one in the state that it reports.
   */
  static ClusterMap adoptReplicas(ClusterMap map, ClusterMessage.Report report) {
    Member member = report.member();
    List<ReplicaReport> omitted =
        report.replicas().stream()
            .filter(replica ->
                map.hasShard(replica.shard())
                    // An edit would confirm founders that a lost map may have replaced.
                    && !map.getAssignment(replica.shard()).isProposed()
                    && !map.getAssignment(replica.shard()).isHostedBy(member.address())
                    && report.mapVersion() >= map.getAssignment(replica.shard()).version())
            .toList();
    if (map.getMetadataGeneration() == 0 || omitted.isEmpty()) {
      return map;
    }
    ClusterMap editedMap = map;
    if (map.findMember(member.address()) == null) {
      boolean wasLost =
          omitted.stream()
              .anyMatch(replica ->
                  Generations.getGeneration(replica.lastTerm())
                      < map.getAssignment(replica.shard()).generation());
      for (Member loop :
          member
              .withState(wasLost ? State.DRAINING : member.state())
              .createLoops(report.loopCount())) {
        if (map.findMember(loop.address()) == null) {
          editedMap = editedMap.withMember(loop);
        }
      }
    }
    for (ReplicaReport replica : omitted) {
      editedMap =
          editedMap.withAssignment(
              replica.shard(), map.getAssignment(replica.shard()).withRetiring(member.address()));
    }
    return editedMap;
  }

  private static ClusterMap setState(ClusterMap map, Address node, State state) {
    return map.withMembers(
        map.members().stream()
            .map(member ->
                member.address().sharesProcessWith(node) ? member.withState(state) : member)
            .toList());
  }

  private static Address chooseLoop(ClusterMap map, Address node) {
    return node.loop() > 0
        ? node
        : map.getLoops(node).stream()
            .filter(Member::isActive)
            .map(Member::address)
            .min(Comparator.comparingInt(loop -> map.getHostedShards(loop).size()))
            .orElseThrow();
  }

  private static Assignment getAssignment(ClusterMap map, int shard) {
    map.requireShard(shard);
    Assignment assignment = map.getAssignment(shard);
    if (assignment.isFounding()) {
      throw new IllegalArgumentException(
          "shard " + shard + " is still starting; try again in a few seconds");
    }
    return assignment;
  }

  private static Member getMember(ClusterMap map, Address node) {
    Member member = map.findMember(node);
    if (member == null) {
      throw new IllegalArgumentException(node + " is not a member of the cluster");
    }
    return member;
  }

  private static void requireActiveMember(ClusterMap map, Address node) {
    State state = getMember(map, node).state();
    if (state != State.ACTIVE) {
      throw new IllegalArgumentException(
          "node " + node + " is " + state.name().toLowerCase(Locale.ROOT));
    }
  }
}
