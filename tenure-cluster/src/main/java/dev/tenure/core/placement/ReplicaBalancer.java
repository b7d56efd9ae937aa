package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import dev.tenure.core.placement.LoadTable.Shift;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Moves replicas in a healthy cluster: first to separate those that share a machine or a zone, and
 * then, without undoing that, to relieve each node that nears its storage limit and to even out the
 * number and size of the replicas on each node.
 *
 * <p>A shard is as full as its fullest node. So a replica leaves before that node refuses writes,
 * and a small node takes no capacity from larger ones.
 */
final class ReplicaBalancer {
  private static final double MIN_MEAN_SIZE_BYTES = 64 << 20;

  /** Bounds the time that planning takes on the event loop. */
  private static final int MAX_MOVES_PER_SWEEP = 20;

  /** A node that uses this fraction of its storage limit gives replicas to emptier ones. */
  private static final double RELEASE_FRACTION = 0.8;

  /** Balancing fills a node up to this fraction, so that some growth does not reverse the move. */
  private static final double MAX_BALANCED_FRACTION = 0.75;

  /** How much emptier than the source was a destination must stay, for a move to gain storage. */
  private static final double MIN_FRACTION_GAIN = 0.05;

  private ReplicaBalancer() {}

  /** Separates replicas, and relieves the nodes that near their storage limit. */
  static void planUrgentMoves(MapDraft draft) {
    ClusterMap map = draft.getMap();
    int attainableOverlap =
        FailureDomains.getAttainableOverlap(map.getActiveProcesses(), map.replicationFactor());
    for (int shard : map.getShardIds()) {
      if (!draft.isMoving(shard)
          && FailureDomains.getOverlap(draft.getReplicas(shard)) > attainableOverlap) {
        separateReplicas(draft, shard);
      }
    }
    for (Member member : map.getActiveMembers()) {
      if (draft.computeUsedFraction(member.address(), 0) > RELEASE_FRACTION) {
        releaseStorage(draft, member.address());
      }
    }
  }

  static void planMoves(MapDraft draft) {
    planUrgentMoves(draft);
    LoadTable table =
        new LoadTable(
            draft.getMap(),
            draft.getView()::getSizeBytes,
            MIN_MEAN_SIZE_BYTES,
            Assignment::replicas);
    for (int count = 0; count < MAX_MOVES_PER_SWEEP; count++) {
      Shift shift = findShift(draft, table, /* canMoveLeader= */ false);
      if (shift == null && !draft.hasMoves()) {
        shift = findShift(draft, table, /* canMoveLeader= */ true);
      }
      if (shift == null) {
        return;
      }
      table.applyShift(shift);
      startMove(draft, shift, "placement.replicas_balanced");
    }
  }

  private static void separateReplicas(MapDraft draft, int shard) {
    // The preferred leader comes last, since moving it also costs a handover.
    for (Member source : draft.getReplicas(shard).reversed()) {
      Member destination =
          draft.findDestination(
              shard, source.address(), getKeptReplicas(draft, shard, source.address()));
      if (destination == null) {
        return;
      }
      Shift shift = new Shift(shard, source.address(), destination.address());
      if (getOverlapChange(draft, shift) < 0 && isPermitted(draft, shift)) {
        startMove(draft, shift, "placement.replicas_separated");
        return;
      }
    }
  }

  /** Moves the largest replica of {@code source} that an emptier node can take, if there is one. */
  private static void releaseStorage(MapDraft draft, Address source) {
    boolean isOverLimit = draft.computeUsedFraction(source, 0) > 1;
    List<Integer> shards = new ArrayList<>(draft.getAssignedShards(source));
    shards.sort(Comparator.comparingLong(draft.getView()::getSizeBytes));
    for (int shard : shards.reversed()) {
      Member destination =
          draft.findDestination(
              shard,
              source,
              getKeptReplicas(draft, shard, source),
              node -> isOverLimit || gainsStorage(draft, new Shift(shard, source, node)));
      Shift shift = destination == null ? null : new Shift(shard, source, destination.address());
      if (shift != null && getOverlapChange(draft, shift) <= 0 && isPermitted(draft, shift)) {
        startMove(draft, shift, "placement.replicas_moved_for_storage");
        return;
      }
    }
  }

  /**
   * @param canMoveLeader whether the source may be the preferred leader. That is the last resort,
   *     since the destination then leads the shard, whatever its rate and however new the node is.
   */
  private static @Nullable Shift findShift(MapDraft draft, LoadTable table, boolean canMoveLeader) {
    List<Address> nodes = table.getNodesByLoad().stream().filter(draft::hasMoveCapacity).toList();
    for (Address source : nodes.reversed()) {
      for (Address destination : nodes) {
        if (!table.hasUsefulGap(source, destination)) {
          break;
        }
        Optional<Shift> found =
            draft.getAssignedShards(source).stream()
                .filter(shard -> canMoveLeader || !isLeader(draft, shard, source))
                .map(shard -> new Shift(shard, source, destination))
                .filter(shift ->
                    getOverlapChange(draft, shift) <= 0
                        && isPermitted(draft, shift)
                        && table.isWorthwhile(List.of(shift))
                        && preservesStorage(draft, shift))
                .findFirst();
        if (found.isPresent()) {
          return found.get();
        }
      }
    }
    return null;
  }

  private static boolean preservesStorage(MapDraft draft, Shift shift) {
    return shift.source().sharesProcessWith(shift.destination())
        || computeDestinationFraction(draft, shift) <= MAX_BALANCED_FRACTION
        || gainsStorage(draft, shift);
  }

  private static boolean gainsStorage(MapDraft draft, Shift shift) {
    return computeDestinationFraction(draft, shift) + MIN_FRACTION_GAIN
        <= draft.computeUsedFraction(shift.source(), 0);
  }

  private static double computeDestinationFraction(MapDraft draft, Shift shift) {
    return draft.computeUsedFraction(
        shift.destination(), draft.getView().getMissingBytes(shift.shard(), shift.destination()));
  }

  private static boolean isPermitted(MapDraft draft, Shift shift) {
    return !draft.isMoving(shift.shard())
        && !draft.getMap().getAssignment(shift.shard()).isHostedBy(shift.destination())
        && draft.permitsReplica(shift.shard(), shift.source(), shift.destination())
        && draft.canStartMove(shift.shard(), shift.destination());
  }

  private static int getOverlapChange(MapDraft draft, Shift shift) {
    List<Member> keptReplicas = getKeptReplicas(draft, shift.shard(), shift.source());
    return FailureDomains.getAddedOverlap(keptReplicas, draft.getMember(shift.destination()))
        - FailureDomains.getAddedOverlap(keptReplicas, draft.getMember(shift.source()));
  }

  private static List<Member> getKeptReplicas(MapDraft draft, int shard, Address source) {
    List<Member> replicas = draft.getReplicas(shard);
    replicas.remove(draft.getMember(source));
    return replicas;
  }

  private static void startMove(MapDraft draft, Shift shift, String counterName) {
    Assignment assignment = draft.getMap().getAssignment(shift.shard());
    draft.setAssignment(
        shift.shard(),
        assignment.withReplacement(shift.source(), shift.destination()),
        counterName);
  }

  private static boolean isLeader(MapDraft draft, int shard, Address node) {
    ReplicaReport leader = draft.getView().findLeader(shard);
    return draft.getMap().getAssignment(shard).getPreferredLeader().equals(node)
        || (leader != null && leader.node().equals(node));
  }
}
