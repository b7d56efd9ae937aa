package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Generations;
import dev.tenure.core.map.Member;
import dev.tenure.core.placement.ReplicaReport.Role;
import dev.tenure.core.replication.GroupStatus;
import dev.tenure.core.replication.ReplicationHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  private final Environment environment;
  private final Address self;
  private final ReplicationHost replication;
  private final LocalShards shards;
  private final MapService maps;
  private final LoadMonitor loads;
  private final Handovers handovers;

  private ClusterMap map;

  Reconciler(
      Environment environment,
      ReplicationHost replication,
      LocalShards shards,
      MapService maps,
      LoadMonitor loads,
      Handovers handovers) {
    this.environment = environment;
    this.self = environment.network().getLocalAddress();
    this.replication = replication;
    this.shards = shards;
    this.maps = maps;
    this.loads = loads;
    this.handovers = handovers;
    this.map = Objects.requireNonNull(maps.getMap());
  }

  void start() {
    environment
        .counters()
        .registerGauge(
            PlacementService.AWAITED_SHARDS_GAUGE, () -> handovers.countAwaitedShards(map));
    updateMap(map);
    reconcilePeriodically();
  }

  void updateMap(ClusterMap newMap) {
    ClusterMap previousMap = map;
    map = newMap;
    List<Integer> hostedShards = map.getHostedShards(self);
    for (int shard : listKnownGroups()) {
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
      if (previousMap.hasShard(shard)
          && assignment.handoverVersion() != previousMap.getAssignment(shard).handoverVersion()) {
        handovers.planTransfer(shard);
      }
      reconcileShard(shard);
    }
  }

  void reconcileShard(int shard) {
    if (!map.hasShard(shard)) {
      return;
    }
    Assignment assignment = map.getAssignment(shard);
    replication.requireGeneration(shard, assignment.generation(), assignment.getHosts());
    if (assignment.isProposed() && map.getMetadataGeneration() == 0) {
      replication.setFounders(shard, assignment.generation(), assignment.replicas());
    }
    GroupStatus status = replication.getStatus(shard);
    if (status == null || !status.isLeader()) {
      handovers.forgetShard(shard);
      return;
    }
    if (Generations.getGeneration(status.term()) > assignment.generation()) {
      // The controller records the recovery from this report, without waiting for its next poll.
      maps.sendToAll(map.getAssignment(ClusterMap.METADATA_SHARD).getHosts(), createNodeReport());
    }
    replication.changeMembers(shard, assignment.replicas(), assignment.version());
    handovers.checkPreferredLeader(shard, status, map);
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
        shards.getStorageUsage(),
        shards.hasGrowthWork(),
        shards.isRestoring());
  }

  /**
   * Returns whether the map lacks this loop although the recovered map had all the assignments in
   * its logs. That map, or an earlier one, then listed it, so it was drained.
   */
  private boolean wasRemoved() {
    return map.recoveredVersion() > 0
        && map.findMember(self) == null
        && listKnownGroups().stream()
            .map(shard -> Objects.requireNonNull(replication.getStatus(shard)))
            .allMatch(status -> status.lastGoalVersion() <= map.recoveredVersion());
  }

  List<ReplicaReport> createReports() {
    List<ReplicaReport> reports = new ArrayList<>();
    for (int shard : listKnownGroups()) {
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

  /** The map can lack an added shard if it is a recovered one, or has replaced a lost file. */
  private List<Integer> listKnownGroups() {
    return replication.getGroups().stream().filter(map::hasShard).toList();
  }

  private void reconcilePeriodically() {
    loads.sampleLoad(
        map,
        listKnownGroups().stream()
            .filter(shard -> shard != ClusterMap.METADATA_SHARD)
            .map(shard -> Objects.requireNonNull(replication.getStatus(shard)))
            .toList());
    listKnownGroups().forEach(this::reconcileShard);
    handovers.balanceLeaders(map);
    if (map.findMember(self) == null && !listKnownGroups().isEmpty()) {
      // A recovered map can lack this node, which the controller then does not poll.
      maps.sendToAll(map.getAssignment(ClusterMap.METADATA_SHARD).getHosts(), createNodeReport());
    }
    environment.scheduler().schedule(INTERVAL_NS, this::reconcilePeriodically);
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
                && previousMap.hasShard(shard)
                && previousMap.getAssignment(shard).isHostedBy(self));
    if (isStale(map.getAssignment(shard), status) || !isDropConfirmed) {
      environment.counters().increment("placement.stale_deletions_ignored");
      return;
    }
    environment.counters().increment("placement.replicas_deleted");
    handovers.forgetShard(shard);
    replication.removeGroup(shard);
    if (shard != ClusterMap.METADATA_SHARD) {
      shards.removeShard(shard);
    }
  }

  private Role getRole(GroupStatus status) {
    if (status.isLeader()) {
      return Role.LEADER;
    }
    if (!status.isDurablyVerified() || !status.voters().contains(self)) {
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
