package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Generations;
import dev.tenure.core.map.Member;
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
  private final HealthService health;

  /** For each shard that is led here while its preferred leader is healthy, when to hand over. */
  private final Map<Integer, Long> transferTimesNs = new HashMap<>();

  /** Shards whose handover was planned while this node led them. They need no return delay. */
  private final Set<Integer> plannedTransfers = new HashSet<>();

  private final Map<Integer, Integer> evacuationAttemptCounts = new HashMap<>();

  private ClusterMap map;

  Reconciler(
      Environment environment,
      ReplicationHost replication,
      LocalShards shards,
      MapService maps,
      HotShardDetector hotShards,
      HealthService health) {
    this.environment = environment;
    this.self = environment.network().getLocalAddress();
    this.replication = replication;
    this.shards = shards;
    this.maps = maps;
    this.hotShards = hotShards;
    this.health = health;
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
        deleteUnassignedReplica(shard, previousMap);
      }
    }
    for (int shard : hostedShards) {
      Assignment assignment = map.getAssignment(shard);
      // A recovered map can be older than the shard's start, and than a move of all its replicas.
      if (assignment.isFounding() && map.getMetadataGeneration() == 0) {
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
    Assignment assignment = map.getAssignment(shard);
    replication.requireGeneration(shard, assignment.generation(), assignment.getHosts());
    GroupStatus status = replication.getStatus(shard);
    if (status == null || !status.isLeader()) {
      plannedTransfers.remove(shard);
      transferTimesNs.remove(shard);
      evacuationAttemptCounts.remove(shard);
      return;
    }
    if (Generations.getGeneration(status.term()) > assignment.generation()) {
      // The controller records the recovery from this report, without waiting for its next poll.
      maps.sendToAll(map.getAssignment(ClusterMap.METADATA_SHARD).getHosts(), createNodeReport());
    }
    replication.changeMembers(shard, assignment.replicas(), assignment.version());
    Address preferredLeader = assignment.getPreferredLeader();
    if (!isStale(assignment, status)
        && findSuccessors(status).stream().anyMatch(peer -> peer.address().equals(preferredLeader))
        && health.isEligibleLeader(preferredLeader)) {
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
    // A degraded node is a better successor than none.
    List<PeerStatus> successors = findEligibleSuccessors(status);
    return transferShard(
        shard, successors.isEmpty() ? findSuccessors(status) : successors, rotation);
  }

  /** Hands over the shards that this node leads, because it is avoided. Call it repeatedly. */
  void evacuateShards() {
    int handoverCount = 0;
    for (int shard : replication.getGroups()) {
      GroupStatus status = Objects.requireNonNull(replication.getStatus(shard));
      if (status.isLeader()) {
        // A successor that lags is refused, so repeated attempts alternate between them.
        int attemptCount = evacuationAttemptCounts.merge(shard, 1, Integer::sum);
        List<PeerStatus> successors = findEligibleSuccessors(status);
        if (attemptCount > 1 && !successors.isEmpty()) {
          successors = List.of(successors.get(attemptCount % successors.size()));
        }
        handoverCount += transferShard(shard, successors, handoverCount) ? 1 : 0;
      }
    }
  }

  ClusterMessage.Report createNodeReport() {
    boolean isDrained = maps.getStore().isDrained();
    return new ClusterMessage.Report(
        isDrained || wasRemoved()
            ? maps.getSelf().withState(Member.State.DRAINING)
            : maps.getSelf(),
        isDrained,
        environment.process().getLoopCount(),
        map.version(),
        createReports(),
        shards.getStorageUsage());
  }

  /**
   * Returns whether the map lacks this loop although the recovered map had all the assignments in
   * its logs. That map, or an earlier one, then listed it, so it was drained.
   */
  private boolean wasRemoved() {
    return map.recoveredVersion() > 0
        && map.findMember(self) == null
        && replication.getGroups().stream()
            .map(shard -> Objects.requireNonNull(replication.getStatus(shard)))
            .allMatch(status -> status.lastGoalVersion() <= map.recoveredVersion());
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
              hasContexts ? shards.getHeapBytes(shard) : 0,
              hasContexts ? shards.getEventCount(shard) : 0,
              new TreeMap<>(status.lagByMember())));
    }
    return reports;
  }

  private boolean transferShard(int shard, List<PeerStatus> successors, int rotation) {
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

  private void reconcilePeriodically() {
    hotShards.sampleRates(replication.getGroups(), environment.scheduler().getNowNs());
    replication.getGroups().forEach(this::reconcileShard);
    reportDominantShard();
    if (map.findMember(self) == null && !replication.getGroups().isEmpty()) {
      // A recovered map can lack this node, which the controller then does not poll.
      maps.sendToAll(map.getAssignment(ClusterMap.METADATA_SHARD).getHosts(), createNodeReport());
    }
    environment.scheduler().schedule(INTERVAL_NS, this::reconcilePeriodically);
  }

  /** The controller's own rates follow a new load too slowly for a loop that it saturates. */
  private void reportDominantShard() {
    List<Integer> preferredShards =
        replication.getGroups().stream()
            .filter(shard ->
                shard != ClusterMap.METADATA_SHARD
                    && map.getAssignment(shard).getPreferredLeader().equals(self))
            .toList();
    if (preferredShards.size() > 1) {
      for (int shard : preferredShards) {
        hotShards
            .findDominantRate(shard)
            .ifPresent(rate ->
                maps.sendToAll(
                    map.getAssignment(ClusterMap.METADATA_SHARD).getHosts(),
                    new ClusterMessage.DominantShard(shard, (long) rate)));
      }
    }
  }

  /**
   * The map drops a replica only once the shard has committed a membership without it, so only a
   * later assignment can make it a voter again. Before it votes, its own log records that version.
   * A recovered map may instead never have listed the replica, and must first adopt it; see {@link
   * MapEdits#adoptReplicas}.
   */
  private void deleteUnassignedReplica(int shard, ClusterMap previousMap) {
    GroupStatus status = Objects.requireNonNull(replication.getStatus(shard));
    boolean isDropConfirmed =
        map.getMetadataGeneration() == 0
            || (previousMap.getMetadataGeneration() == map.getMetadataGeneration()
                && previousMap.getAssignment(shard).isHostedBy(self));
    if (isStale(map.getAssignment(shard), status) || !isDropConfirmed) {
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

  private List<PeerStatus> findEligibleSuccessors(GroupStatus status) {
    return findSuccessors(status).stream()
        .filter(peer -> health.isEligibleLeader(peer.address()))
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
