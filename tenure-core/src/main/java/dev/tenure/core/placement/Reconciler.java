package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.placement.ClusterMessage.RetainLeadership;
import dev.tenure.core.placement.ReplicaReport.Role;
import dev.tenure.core.replication.GroupStatus;
import dev.tenure.core.replication.PeerStatus;
import dev.tenure.core.replication.ReplicationHost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Steers this node's Raft replicas toward the installed map: it creates and deletes replicas and,
 * for the shards that it leads, changes the membership and hands over to the preferred leader.
 *
 * <p>Every step is idempotent and is repeated until the goal is reached, so whichever node leads a
 * shard next continues a move that a failure interrupted.
 */
final class Reconciler {
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /**
   * How long a preferred leader must stay healthy to get a shard back, so a flapping one never
   * does.
   */
  private static final long RETURN_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

  private static final long TRANSFER_RETRY_NS = TimeUnit.SECONDS.toNanos(3);

  /** How long before a hot shard's return its leader starts asking to retain it. */
  private static final long RETENTION_LEAD_NS = TimeUnit.SECONDS.toNanos(2);

  private final Environment environment;
  private final Address self;
  private final ReplicationHost replication;
  private final LocalShards shards;
  private final MapService maps;
  private final HotShardDetector hotShards;

  /** For each shard that is led here while its preferred leader is healthy, when to hand over. */
  private final Map<Integer, Long> transferTimesNs = new HashMap<>();

  /** Shards whose handover was planned while this node led them. They need no return delay. */
  private final Set<Integer> plannedTransfers = new HashSet<>();

  private ClusterMap map;

  Reconciler(
      Environment environment, ReplicationHost replication, LocalShards shards, MapService maps) {
    this.environment = environment;
    this.self = environment.network().getLocalAddress();
    this.replication = replication;
    this.shards = shards;
    this.maps = maps;
    this.hotShards = new HotShardDetector(shards);
    this.map = Objects.requireNonNull(maps.getMap());
  }

  void start() {
    updateMap(map);
    reconcilePeriodically();
  }

  void updateMap(ClusterMap newMap) {
    ClusterMap previousMap = map;
    map = newMap;
    List<Integer> hostedShards = map.getHostedShards(self);
    for (int shard : List.copyOf(replication.getGroups())) {
      if (!hostedShards.contains(shard)) {
        deleteUnassignedReplica(shard);
      }
    }
    for (int shard : hostedShards) {
      Assignment assignment = map.getAssignment(shard);
      if (assignment.isFounding()) {
        replication.createGroup(shard, assignment.replicas());
      } else {
        replication.joinGroup(shard, assignment.getHosts());
      }
      if (assignment.handoverVersion() != previousMap.getAssignment(shard).handoverVersion()) {
        plannedTransfers.add(shard);
        transferTimesNs.remove(shard);
      }
      reconcileShard(shard);
    }
  }

  void reconcileShard(int shard) {
    GroupStatus status = replication.getStatus(shard);
    if (status == null || !status.isLeader()) {
      plannedTransfers.remove(shard);
      transferTimesNs.remove(shard);
      return;
    }
    Assignment assignment = map.getAssignment(shard);
    replication.changeMembers(shard, assignment.replicas(), assignment.version());
    Address preferredLeader = assignment.getPreferredLeader();
    if (!isStale(assignment, status)
        && findSuccessors(status).stream()
            .anyMatch(peer -> peer.address().equals(preferredLeader))) {
      transferWhenDue(shard, assignment);
    } else if (transferTimesNs.remove(shard) != null) {
      plannedTransfers.remove(shard);
    }
  }

  /**
   * Asks another replica to take over {@code shard}, and returns false if this node does not lead
   * it or no replica can. A hot shard goes to the replica with the longest uptime. For other
   * shards, consecutive values of {@code rotation} choose different replicas.
   */
  boolean handOverShard(int shard, int rotation) {
    GroupStatus status = replication.getStatus(shard);
    if (status == null || !self.equals(status.leader())) {
      return false;
    }
    List<PeerStatus> successors = findSuccessors(status);
    if (successors.isEmpty()) {
      return false;
    }
    PeerStatus successor =
        hotShards.isHot(shard)
            ? Collections.max(successors, Comparator.comparingLong(PeerStatus::uptimeNs))
            : successors.get(rotation % successors.size());
    replication.transferLeadership(shard, successor.address());
    return true;
  }

  List<ReplicaReport> createReports() {
    List<ReplicaReport> reports = new ArrayList<>();
    for (int shard : replication.getGroups()) {
      GroupStatus status = Objects.requireNonNull(replication.getStatus(shard));
      Assignment assignment = map.getAssignment(shard);
      boolean hasContexts = shard != ClusterMap.METADATA_SHARD;
      reports.add(
          new ReplicaReport(
              self,
              shard,
              getRole(status),
              status.term(),
              status.lastTerm(),
              status.lastIndex(),
              status.commitIndex(),
              status.committedGoalVersion(),
              isSettled(status, assignment),
              hasContexts ? shards.getSizeBytes(shard) : 0,
              hasContexts ? shards.getEventCount(shard) : 0,
              new TreeMap<>(status.lagByMember())));
    }
    return reports;
  }

  private void reconcilePeriodically() {
    hotShards.sampleRates(replication.getGroups(), environment.scheduler().getNowNs());
    replication.getGroups().forEach(this::reconcileShard);
    environment.scheduler().schedule(INTERVAL_NS, this::reconcilePeriodically);
  }

  /**
   * The map drops a replica only once the shard has committed a membership without it, so only a
   * later assignment can make it a voter again. Before it votes, its own log records that version.
   */
  private void deleteUnassignedReplica(int shard) {
    GroupStatus status = Objects.requireNonNull(replication.getStatus(shard));
    if (isStale(map.getAssignment(shard), status)) {
      environment.counters().increment("placement.stale_deletions_ignored");
      return;
    }
    environment.counters().increment("placement.replicas_deleted");
    replication.removeGroup(shard);
    if (shard != ClusterMap.METADATA_SHARD) {
      shards.removeShard(shard);
    }
  }

  /**
   * A hot shard returns only if the controller does not make this node its preferred leader in
   * time. The balancer then moves lighter shards instead.
   */
  private void transferWhenDue(int shard, Assignment assignment) {
    long nowNs = environment.scheduler().getNowNs();
    boolean isPlanned = plannedTransfers.contains(shard);
    long remainingNs =
        transferTimesNs.computeIfAbsent(shard, _ -> nowNs + (isPlanned ? 0 : RETURN_DELAY_NS))
            - nowNs;
    if (remainingNs <= 0) {
      transferTimesNs.put(shard, nowNs + TRANSFER_RETRY_NS);
      environment.counters().increment("placement.leadership_transfers");
      replication.transferLeadership(shard, assignment.getPreferredLeader());
    } else if (remainingNs <= RETENTION_LEAD_NS && !isPlanned && hotShards.isHot(shard)) {
      maps.sendToAll(
          map.getAssignment(ClusterMap.METADATA_SHARD).getHosts(),
          new RetainLeadership(shard, assignment.version()));
    }
  }

  /** Returns the other voters that are alive and have a working disk, sorted by address. */
  private List<PeerStatus> findSuccessors(GroupStatus status) {
    return replication.getPeers().stream()
        .filter(peer ->
            status.voters().contains(peer.address()) && peer.isAlive() && peer.isDiskHealthy())
        .sorted(Comparator.comparing(PeerStatus::address))
        .toList();
  }

  private Role getRole(GroupStatus status) {
    if (status.isLeader()) {
      return Role.LEADER;
    }
    if (status.isRecovering() || !status.voters().contains(self)) {
      return Role.CATCHING_UP;
    }
    return status.leader() == null || self.equals(status.leader())
        ? Role.LEADERLESS
        : Role.FOLLOWER;
  }

  private static boolean isStale(Assignment assignment, GroupStatus status) {
    return assignment.version() < status.lastGoalVersion();
  }

  private static boolean isSettled(GroupStatus status, Assignment assignment) {
    return status.committedGoalVersion() == assignment.version()
        && status.learners().isEmpty()
        && status.voters().size() == assignment.replicas().size()
        && status.voters().containsAll(assignment.replicas());
  }
}
