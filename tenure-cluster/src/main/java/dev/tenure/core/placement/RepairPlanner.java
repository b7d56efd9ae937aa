package dev.tenure.core.placement;

import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import dev.tenure.core.map.Member.State;
import java.util.Comparator;
import java.util.List;

/**
 * Plans the changes that keep every shard fully replicated on active members: it tracks the state
 * of members, replaces the replicas of failed and draining ones, and completes moves and additions
 * of shards.
 */
final class RepairPlanner {
  private final MapDraft draft;
  private final ClusterView view;

  private RepairPlanner(MapDraft draft) {
    this.draft = draft;
    this.view = draft.getView();
  }

  static void planRepairs(MapDraft draft) {
    RepairPlanner planner = new RepairPlanner(draft);
    List<Integer> shards = draft.getMap().getShardIds();
    shards.forEach(planner::renewStaleAssignment);
    shards.forEach(planner::completeMove);
    List<Member> members = draft.getMap().members();
    List<Member> leavingMembers =
        members.stream()
            .filter(member -> member.state() == State.DRAINING && planner.canLeave(member))
            .toList();
    members.forEach(member -> planner.updateMember(member, leavingMembers));
    shards.forEach(planner::repairShard);
    GrowthPlanner.planOpening(draft);
  }

  /** Drops the retiring replicas of {@code shard}, or records that its Raft group has started. */
  private void completeMove(int shard) {
    Assignment assignment = draft.getMap().getAssignment(shard);
    boolean isPending =
        assignment.isFounding()
            ? GrowthPlanner.mayEndFounding(draft, shard)
            : !assignment.retiring().isEmpty();
    if (isPending && draft.isSettled(shard)) {
      draft.setAssignment(
          shard,
          assignment.withoutRetiring(),
          assignment.isFounding() ? "placement.shards_founded" : "placement.moves_completed");
    }
  }

  /**
   * A forced recovery of the metadata group can lose versions that {@code shard} has acted on. The
   * shard ignores its assignment until that has a version as high.
   */
  private void renewStaleAssignment(int shard) {
    Assignment assignment = draft.getMap().getAssignment(shard);
    ReplicaReport leader = view.findLeader(shard);
    if (leader != null && leader.assignmentVersion() > assignment.version()) {
      draft.setAssignment(shard, assignment, "placement.assignments_renewed");
    }
  }

  private void updateMember(Member member, List<Member> leavingMembers) {
    Member reported = view.responsiveMembers().get(member.address());
    if (member.state() == State.DRAINING) {
      if (leavingMembers.contains(member)) {
        draft.removeMember(member);
      }
    } else if (reported != null && !reported.equals(member)) {
      // It had failed, or it was restarted on another machine or in another zone.
      draft.setMember(reported, "placement.members_returned");
    } else if (member.isActive() && view.timedOutNodes().contains(member.address())) {
      draft.setMember(member.withState(State.FAILED), "placement.members_failed");
    }
  }

  /**
   * The loops of a draining node leave together. A loop that its node does not run leaves alone.
   */
  private boolean canLeave(Member member) {
    ClusterMap map = draft.getMap();
    Member first = map.findMember(member.address().getProcess());
    List<Member> leavingLoops =
        first != null && first.state() == State.DRAINING
            ? map.getLoops(member.address())
            : List.of(member);
    return leavingLoops.stream().allMatch(loop -> map.getHostedShards(loop.address()).isEmpty());
  }

  /** Replaces one replica of {@code shard} that is on no active member, or adds a missing one. */
  private void repairShard(int shard) {
    List<Member> replicas = draft.getReplicas(shard);
    Member leaving =
        replicas.stream()
            .filter(member -> !member.isActive())
            .min(Comparator.comparing(member -> view.isResponsive(member.address())))
            .orElse(null);
    if ((leaving == null && replicas.size() >= draft.getMap().replicationFactor())
        || view.findLeader(shard) == null) {
      return;
    }
    replicas.removeIf(member -> !member.isActive());
    Member destination =
        draft.findDestination(shard, leaving == null ? null : leaving.address(), replicas);
    // A shard that is moving already counts toward the limit, and its destination may have failed.
    if (destination == null
        || !(draft.isMoving(shard) || draft.canStartMove(shard, destination.address()))) {
      return;
    }
    Assignment assignment = draft.getMap().getAssignment(shard);
    if (leaving == null) {
      replicas.add(destination);
      draft.setAssignment(
          shard,
          assignment.withReplicas(replicas.stream().map(Member::address).toList()),
          "placement.replicas_added");
    } else {
      draft.setAssignment(
          shard,
          assignment.withReplacement(leaving.address(), destination.address()),
          "placement.replicas_replaced");
    }
  }
}
