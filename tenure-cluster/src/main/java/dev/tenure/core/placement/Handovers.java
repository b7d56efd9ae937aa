package dev.tenure.core.placement;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.LoopLoad.ShardLoad;
import dev.tenure.core.replication.GroupStatus;
import dev.tenure.core.replication.PeerStatus;
import dev.tenure.core.replication.ReplicationHost;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this loop hands over a shard that it leads, and to which replica: to the preferred
 * leader, to a loop with less load, or to any because this node is stopping or avoided.
 *
 * <p>A handover for load changes no map, so it also works without the metadata group. The shard is
 * then <em>displaced</em>, as after a failover, until its preferred leader has room for it.
 */
final class Handovers {
  /**
   * How long a preferred leader must stay healthy to get a shard back, so a flapping one never
   * does.
   */
  private static final long RETURN_DELAY_NS = SECONDS.toNanos(10);

  /** The shards of one node that have events return one at a time, within this period. */
  private static final long RETURN_PERIOD_NS = SECONDS.toNanos(8);

  private static final long TRANSFER_RETRY_NS = SECONDS.toNanos(3);

  /**
   * The samples in a row that must call for a handover, which then also reflect the previous one.
   */
  private static final int CONFIRMATION_SAMPLE_COUNT = 2;

  /** A peer that started no later than this after this loop is as warm. */
  private static final long MAX_START_SKEW_NS = SECONDS.toNanos(3);

  private record Handover(int shard, Address successor) {}

  private final Environment environment;
  private final Address self;
  private final ReplicationHost replication;
  private final LoadMonitor loads;
  private final HealthService health;
  private final boolean isBalancerEnabled;
  private final long startNs;

  /** For each shard that is led here while its preferred leader is healthy, when it may return. */
  private final Map<Integer, Long> returnTimesNs = new HashMap<>();

  /** Shards whose handover was planned while this node led them. They move whatever the load. */
  private final Set<Integer> plannedTransfers = new HashSet<>();

  private final Map<Integer, Integer> evacuationAttemptCounts = new HashMap<>();

  /** For each peer that could not lead lately, from when it may take shards for load. */
  private final Map<Address, Long> settleTimesNs = new HashMap<>();

  /** Until then, no handover for load undoes a planned one. */
  private long sheddingResumeNs;

  private int unbalancedSampleCount;

  Handovers(
      Environment environment,
      ReplicationHost replication,
      LoadMonitor loads,
      HealthService health,
      boolean isBalancerEnabled) {
    this.environment = environment;
    this.self = environment.network().getLocalAddress();
    this.replication = replication;
    this.loads = loads;
    this.health = health;
    this.isBalancerEnabled = isBalancerEnabled;
    this.startNs = getNowNs();
    this.sheddingResumeNs = startNs;
  }

  /** Records that the map has named the preferred leader of {@code shard} anew. */
  void planTransfer(int shard) {
    plannedTransfers.add(shard);
    returnTimesNs.remove(shard);
    sheddingResumeNs = getNowNs() + RETURN_DELAY_NS;
  }

  /** Records that this loop does not lead {@code shard}. */
  void forgetShard(int shard) {
    plannedTransfers.remove(shard);
    returnTimesNs.remove(shard);
    evacuationAttemptCounts.remove(shard);
  }

  /** Hands {@code shard}, which this loop leads, to its preferred leader if that is due. */
  void returnShardWhenDue(int shard, GroupStatus status, ClusterMap map) {
    Assignment assignment = map.getAssignment(shard);
    Address preferred = assignment.getPreferredLeader();
    if (assignment.version() < status.lastGoalVersion()
        || findEligibleSuccessors(status).stream()
            .noneMatch(peer -> peer.address().equals(preferred))) {
      if (returnTimesNs.remove(shard) != null) {
        plannedTransfers.remove(shard);
      }
      return;
    }
    long nowNs = getNowNs();
    boolean isPlanned = plannedTransfers.contains(shard);
    long overdueNs =
        nowNs
            - returnTimesNs.computeIfAbsent(shard, _ -> nowNs + (isPlanned ? 0 : RETURN_DELAY_NS));
    if (overdueNs >= 0 && (isPlanned || canReturn(shard, overdueNs, map))) {
      returnTimesNs.put(shard, nowNs + TRANSFER_RETRY_NS);
      unbalancedSampleCount = 0;
      environment.counters().increment("placement.leadership_transfers");
      replication.transferLeadership(shard, preferred);
    }
  }

  /** Hands over at most one shard for load. Call it after each sample of the load. */
  void shedLoad(ClusterMap map) {
    long nowNs = getNowNs();
    settleTimesNs.values().removeIf(timeNs -> nowNs - timeNs >= 0);
    for (PeerStatus peer : replication.getPeers()) {
      if (!isWorking(peer) || !health.isEligibleLeader(peer.address())) {
        settleTimesNs.put(peer.address(), nowNs + RETURN_DELAY_NS + RETURN_PERIOD_NS);
      }
    }
    Handover handover =
        isBalancerEnabled && nowNs - sheddingResumeNs >= 0 ? findHandoverForLoad(map) : null;
    if (handover == null) {
      unbalancedSampleCount = 0;
    } else if (++unbalancedSampleCount >= CONFIRMATION_SAMPLE_COUNT) {
      unbalancedSampleCount = 0;
      environment.counters().increment("placement.leaders_shed");
      replication.transferLeadership(handover.shard(), handover.successor());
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
        List<PeerStatus> healthy =
            successors.stream().filter(peer -> !health.isDegraded(peer.address())).toList();
        if (attemptCount > 1 && !successors.isEmpty()) {
          successors = List.of(successors.get(attemptCount % successors.size()));
        } else if (!healthy.isEmpty()) {
          successors = healthy;
        }
        handoverCount += transferShard(shard, successors, handoverCount) ? 1 : 0;
      }
    }
  }

  private boolean canReturn(int shard, long overdueNs, ClusterMap map) {
    if (shard == ClusterMap.METADATA_SHARD) {
      return true;
    }
    ShardLoad load = loads.getOwnLoad().getShardLoad(shard);
    if (load.messageRate() > 0 && overdueNs < computeReturnOffsetNs(shard, map)) {
      return false;
    }
    LoopLoad preferred = loads.findPeerLoad(map.getAssignment(shard).getPreferredLeader());
    if (preferred == null) {
      return false;
    }
    return isBalancerEnabled
        ? LoadRules.shouldReturn(load, loads.getOwnLoad(), preferred)
        : !LoadRules.isStarved(preferred, loads.getOwnLoad());
  }

  /** Gives each shard of a node its own part of the period, and each node its own phase. */
  private static long computeReturnOffsetNs(int shard, ClusterMap map) {
    Address preferred = map.getAssignment(shard).getPreferredLeader();
    List<Integer> siblings =
        map.getShardIds().stream()
            .filter(other ->
                other != ClusterMap.METADATA_SHARD
                    && map.getAssignment(other).getPreferredLeader().sharesProcessWith(preferred))
            .toList();
    List<Address> processes = map.getProcesses();
    double phase = (double) processes.indexOf(preferred.getProcess()) / processes.size();
    return (long) (RETURN_PERIOD_NS * (siblings.indexOf(shard) + phase) / siblings.size());
  }

  /** Tries the lightest shard first, whose handover delays the fewest events. */
  private @Nullable Handover findHandoverForLoad(ClusterMap map) {
    LoopLoad own = loads.getOwnLoad();
    for (ShardLoad load :
        own.shards().stream().sorted(Comparator.comparingInt(ShardLoad::messageRate)).toList()) {
      Assignment assignment = map.getAssignment(load.shard());
      boolean isReturnPending =
          getNowNs() - returnTimesNs.getOrDefault(load.shard(), startNs - RETURN_PERIOD_NS)
              < RETURN_PERIOD_NS;
      boolean isDisplaced = !assignment.getPreferredLeader().equals(self) && !isReturnPending;
      Address successor = null;
      long successorWeight = Long.MAX_VALUE;
      for (PeerStatus peer :
          findEligibleSuccessors(Objects.requireNonNull(replication.getStatus(load.shard())))) {
        LoopLoad peerLoad = loads.findPeerLoad(peer.address());
        if (peerLoad != null
            && isSettled(peer)
            && !health.isDegraded(peer.address())
            && assignment.replicas().contains(peer.address())
            && peerLoad.sumWeights() < successorWeight
            && LoadRules.shouldShed(load, isDisplaced, own, peerLoad)) {
          successor = peer.address();
          successorWeight = peerLoad.sumWeights();
        }
      }
      if (successor != null) {
        return new Handover(load.shard(), successor);
      }
    }
    return null;
  }

  /** A peer that has just started or recovered first gets its own shards, one at a time. */
  private boolean isSettled(PeerStatus peer) {
    long minUptimeNs =
        Math.min(RETURN_DELAY_NS + RETURN_PERIOD_NS, getNowNs() - startNs - MAX_START_SKEW_NS);
    return peer.uptimeNs() >= minUptimeNs && !settleTimesNs.containsKey(peer.address());
  }

  private boolean transferShard(int shard, List<PeerStatus> successors, int rotation) {
    if (successors.isEmpty()) {
      return false;
    }
    PeerStatus successor =
        loads.isHot(shard)
            ? Collections.max(successors, Comparator.comparingLong(PeerStatus::uptimeNs))
            : successors.get(rotation % successors.size());
    replication.transferLeadership(shard, successor.address());
    return true;
  }

  /** Returns the other voters that are alive and have a working disk, sorted by address. */
  private List<PeerStatus> findSuccessors(GroupStatus status) {
    return replication.getPeers().stream()
        .filter(peer -> status.voters().contains(peer.address()) && isWorking(peer))
        .sorted(Comparator.comparing(PeerStatus::address))
        .toList();
  }

  private List<PeerStatus> findEligibleSuccessors(GroupStatus status) {
    return findSuccessors(status).stream()
        .filter(peer -> health.isEligibleLeader(peer.address()))
        .toList();
  }

  private static boolean isWorking(PeerStatus peer) {
    return peer.isAlive() && peer.isDiskHealthy();
  }

  private long getNowNs() {
    return environment.scheduler().getNowNs();
  }
}
