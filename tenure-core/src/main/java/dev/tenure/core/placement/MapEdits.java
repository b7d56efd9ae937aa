package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.placement.Member.State;
import java.util.Locale;

/**
 * The changes to the map that an operator can ask for. Each may be repeated, and throws {@link
 * IllegalArgumentException} with the reason if it cannot be made.
 */
public final class MapEdits {
  private MapEdits() {}

  /**
   * Marks {@code node} as draining, provided that enough active members remain for its replicas.
   */
  public static ClusterMap drainNode(ClusterMap map, Address node) {
    ClusterMap editedMap = map.withMember(getMember(map, node).withState(State.DRAINING));
    int remainingCount = editedMap.getActiveMembers().size();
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
    return member.state() == State.DRAINING ? map.withMember(member.withState(State.ACTIVE)) : map;
  }

  /** Moves the replica of {@code shard} on {@code source} to {@code destination}. */
  public static ClusterMap moveReplica(
      ClusterMap map, int shard, Address source, Address destination) {
    Assignment assignment = getAssignment(map, shard);
    requireActiveMember(map, destination);
    boolean hasSource = assignment.replicas().contains(getMember(map, source).address());
    boolean hasDestination = assignment.replicas().contains(destination);
    if (hasSource == hasDestination) {
      throw new IllegalArgumentException(
          "cannot move shard %d from %s to %s: its replicas are %s"
              .formatted(shard, source, destination, assignment.replicas()));
    }
    return hasDestination
        ? map
        : map.withAssignment(shard, assignment.withReplacement(source, destination));
  }

  /**
   * Makes {@code leader}, which must be a replica of {@code shard}, its preferred leader, and plans
   * the handover. The current leader then neither delays it nor retains the shard.
   */
  public static ClusterMap moveLeader(ClusterMap map, int shard, Address leader) {
    Assignment assignment = getAssignment(map, shard);
    requireActiveMember(map, leader);
    if (!assignment.replicas().contains(leader)) {
      throw new IllegalArgumentException(
          "%s cannot lead shard %d, whose replicas are %s"
              .formatted(leader, shard, assignment.replicas()));
    }
    return map.withHandover(shard, leader);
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
