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
 * leader, or to a loop with less load.
 *
 * <p>A handover for load changes no map, so it also works without the metadata group. The shard is
 * then <em>displaced</em>, as after a failover, until its preferred leader has room for it.
 */
final class Handovers {
  /**
   * How long a preferred leader must stay healthy to get a shard back, so a flapping one never
   * does. Like the next constant, it counts samples of the load, which are one second apart.
   */
  private static final int RETURN_DELAY_SAMPLES = 10;

  /** The shards of one node that have events return one at a time, within this period. */
  private static final int RETURN_PERIOD_SAMPLES = 8;

  /** The time in which a node that can lead has got back the shards for which it has room. */
  private static final int SETTLING_SAMPLES = RETURN_DELAY_SAMPLES + RETURN_PERIOD_SAMPLES + 1;

  /**
   * The samples in a row that must call for a handover, which then also reflect the previous one.
   */
  private static final int CONFIRMATION_SAMPLE_COUNT = 2;

  /**
   * A busy loop's capacity varies with its neighbors on the host, so one that is not fully
   * saturated needs a sample for each this many percent of idle time.
   */
  private static final int IDLE_PERCENT_PER_SAMPLE = 3;

  /** A peer that started no later than this after this loop is as warm. */
  private static final long MAX_START_SKEW_NS = SECONDS.toNanos(3);

  private record Handover(int shard, Address successor, int confirmationCount) {}

  private final Environment environment;
  private final Address self;
  private final ReplicationHost replication;
  private final LoadMonitor loads;
  private final HealthService health;
  private final Successors successors;
  private final boolean isBalancerEnabled;
  private final long startNs;

  /**
   * For each shard that is led here while its preferred leader is healthy, how long it has waited.
   */
  private final Map<Integer, Integer> returnWaitSamples = new HashMap<>();

  /** Shards whose handover was planned while this node led them. They move whatever the load. */
  private final Set<Integer> plannedTransfers = new HashSet<>();

  /** For each peer that could not lead lately, the samples until it may take shards for load. */
  private final Map<Address, Integer> unsettledPeers = new HashMap<>();

  /** The samples until a handover for load may undo a planned one. */
  private int sheddingPauseSamples;

  private int unbalancedSampleCount;

  /** The samples since the start in which this loop was ready to lead. */
  private long readySampleCount;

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
    this.successors = new Successors(replication, health);
    this.isBalancerEnabled = isBalancerEnabled;
    this.startNs = getNowNs();
  }

  /** Records that the map has named the preferred leader of {@code shard} anew. */
  void planTransfer(int shard) {
    plannedTransfers.add(shard);
    returnWaitSamples.remove(shard);
    sheddingPauseSamples = RETURN_DELAY_SAMPLES;
  }

  /** Records that this loop does not lead {@code shard}. */
  void forgetShard(int shard) {
    plannedTransfers.remove(shard);
    returnWaitSamples.remove(shard);
  }

  /** Tracks the preferred leader of {@code shard}, which this loop leads, and follows any plan. */
  void checkPreferredLeader(int shard, GroupStatus status, ClusterMap map) {
    Assignment assignment = map.getAssignment(shard);
    Address preferred = assignment.getPreferredLeader();
    if (assignment.version() < status.lastGoalVersion()
        || successors.listEligible(status).stream()
            .noneMatch(peer -> peer.address().equals(preferred))) {
      if (returnWaitSamples.remove(shard) != null) {
        plannedTransfers.remove(shard);
      }
      return;
    }
    returnWaitSamples.putIfAbsent(shard, 0);
    if (plannedTransfers.contains(shard)) {
      returnShard(shard, map);
    }
  }

  /**
   * Returns the shards that are due, or else sheds at most one. Call it after each sample of the
   * load.
   */
  void balanceLeaders(ClusterMap map) {
    readySampleCount += loads.getOwnLoad().isReady() ? 1 : 0;
    sheddingPauseSamples = Math.max(0, sheddingPauseSamples - 1);
    unsettledPeers.replaceAll((_, sampleCount) -> sampleCount - 1);
    unsettledPeers.values().removeIf(sampleCount -> sampleCount <= 0);
    for (PeerStatus peer : replication.getPeers()) {
      if (!successors.isEligible(peer)) {
        unsettledPeers.put(peer.address(), SETTLING_SAMPLES);
      }
    }
    for (int shard : List.copyOf(returnWaitSamples.keySet())) {
      advanceReturn(shard, map);
    }
    Handover handover =
        isBalancerEnabled && sheddingPauseSamples == 0 ? findHandoverForLoad(map) : null;
    if (handover == null) {
      unbalancedSampleCount = 0;
    } else if (++unbalancedSampleCount >= handover.confirmationCount()) {
      unbalancedSampleCount = 0;
      environment.counters().increment("placement.leaders_shed");
      replication.transferLeadership(handover.shard(), handover.successor());
    }
  }

  /** Returns the number of the shards that this loop still expects to get back after its start. */
  long countAwaitedShards(ClusterMap map) {
    return readySampleCount > SETTLING_SAMPLES
        ? 0
        : LoadRules.listPreferringShards(self, map)
            .map(replication::getStatus)
            .filter(status -> status == null || !status.isLeader())
            .count();
  }

  /**
   * After the delay, a shard's wait counts only the samples that favor its return. So the shards of
   * a node return one at a time however late that node becomes ready, and noise returns none.
   */
  private void advanceReturn(int shard, ClusterMap map) {
    int waitSamples = returnWaitSamples.merge(shard, 1, Integer::sum) - RETURN_DELAY_SAMPLES;
    if (waitSamples <= 0) {
      return;
    }
    ShardLoad load = loads.getOwnLoad().getShardLoad(shard);
    if (shard != ClusterMap.METADATA_SHARD && !shouldReturn(load, map)) {
      returnWaitSamples.put(shard, RETURN_DELAY_SAMPLES + Math.max(0, waitSamples - 2));
    } else if (load.messageRate() == 0 || waitSamples > computeReturnOffset(shard, map)) {
      returnShard(shard, map);
    }
  }

  private boolean shouldReturn(ShardLoad load, ClusterMap map) {
    LoopLoad preferred = loads.findPeerLoad(map.getAssignment(load.shard()).getPreferredLeader());
    if (preferred == null) {
      return false;
    }
    return isBalancerEnabled
        ? LoadRules.shouldReturn(load, loads.getOwnLoad(), preferred)
        : !LoadRules.isStarved(preferred, loads.getOwnLoad());
  }

  private void returnShard(int shard, ClusterMap map) {
    unbalancedSampleCount = 0;
    environment.counters().increment("placement.leadership_transfers");
    replication.transferLeadership(shard, map.getAssignment(shard).getPreferredLeader());
  }

  /** Gives each shard of a node its own part of the period, and each node its own phase. */
  private static int computeReturnOffset(int shard, ClusterMap map) {
    Address preferred = map.getAssignment(shard).getPreferredLeader();
    List<Integer> siblings =
        map.getShardIds().stream()
            .filter(other ->
                other != ClusterMap.METADATA_SHARD
                    && map.getAssignment(other).getPreferredLeader().sharesProcessWith(preferred))
            .toList();
    List<Address> processes = map.getProcesses();
    double phase = (double) processes.indexOf(preferred.getProcess()) / processes.size();
    return (int) (RETURN_PERIOD_SAMPLES * (siblings.indexOf(shard) + phase) / siblings.size());
  }

  /** Tries the lightest shard first, whose handover delays the fewest events. */
  private @Nullable Handover findHandoverForLoad(ClusterMap map) {
    LoopLoad own = loads.getOwnLoad();
    for (ShardLoad load :
        own.shards().stream().sorted(Comparator.comparingInt(ShardLoad::messageRate)).toList()) {
      Assignment assignment = map.getAssignment(load.shard());
      // Shedding a shard whose return is under way would move it twice.
      Integer waitSamples = returnWaitSamples.get(load.shard());
      boolean isReturnPending = waitSamples != null && waitSamples != RETURN_DELAY_SAMPLES;
      boolean isDisplaced = !assignment.getPreferredLeader().equals(self) && !isReturnPending;
      Handover handover = null;
      long successorWeight = Long.MAX_VALUE;
      for (PeerStatus peer :
          successors.listWorking(Objects.requireNonNull(replication.getStatus(load.shard())))) {
        LoopLoad peerLoad = loads.findPeerLoad(peer.address());
        if (peerLoad != null
            && health.isAvailable(peer.address())
            && assignment.replicas().contains(peer.address())
            && peerLoad.sumWeights() < successorWeight
            && shouldShed(load, isDisplaced, peer, peerLoad, map)) {
          int idlePercent =
              health.isSeverelyDegraded(self)
                      || LoadRules.isUneven(load, isDisplaced, own, peerLoad)
                  ? 0
                  : 100 - own.busyPercent();
          int sampleCount =
              Math.clamp(
                  idlePercent / IDLE_PERCENT_PER_SAMPLE,
                  CONFIRMATION_SAMPLE_COUNT,
                  RETURN_DELAY_SAMPLES);
          handover = new Handover(load.shard(), peer.address(), sampleCount);
          successorWeight = peerLoad.sumWeights();
        }
      }
      if (handover != null) {
        return handover;
      }
    }
    return null;
  }

  private boolean shouldShed(
      ShardLoad load, boolean isDisplaced, PeerStatus peer, LoopLoad peerLoad, ClusterMap map) {
    LoopLoad own = loads.getOwnLoad();
    if (health.isMildlyAvoided(peer.address())) {
      return LoadRules.shouldShedToAvoidedLoop(
          load, own, LoadRules.countShare(self, map), peerLoad);
    }
    // A crowded peer would hand a shard to a mildly avoided loop, which would pass it on.
    return isSettled(peer)
        && !health.isDegraded(peer.address())
        && !(map.getAssignment(load.shard()).replicas().stream().anyMatch(health::isMildlyAvoided)
            && LoadRules.isFull(peerLoad, LoadRules.countShare(peer.address(), map)))
        && (LoadRules.shouldShed(load, isDisplaced, own, peerLoad)
            || (isDisplaced && health.isSeverelyDegraded(self)));
  }

  /** A peer that has just started or recovered first gets its own shards, one at a time. */
  private boolean isSettled(PeerStatus peer) {
    long minUptimeNs =
        Math.min(SECONDS.toNanos(SETTLING_SAMPLES), getNowNs() - startNs - MAX_START_SKEW_NS);
    return peer.uptimeNs() >= minUptimeNs && !unsettledPeers.containsKey(peer.address());
  }

  private long getNowNs() {
    return environment.scheduler().getNowNs();
  }
}
