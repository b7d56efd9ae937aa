package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.LoopLoad.ShardLoad;
import dev.tenure.core.replication.GroupStatus;
import dev.tenure.core.replication.PeerStatus;
import dev.tenure.core.replication.ReplicationHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Hands over the shards that this loop leads, while its node is stopping or avoided. */
final class Evacuator {
  /** The load of a degraded successor counts this many times. */
  private static final int DEGRADED_WEIGHT_FACTOR = 2;

  private record Attempts(long term, int count) {}

  private final Address self;
  private final ReplicationHost replication;
  private final LoadMonitor loads;
  private final HealthService health;
  private final Successors successors;
  private final Map<Integer, Attempts> attemptsByShard = new HashMap<>();

  Evacuator(Address self, ReplicationHost replication, LoadMonitor loads, HealthService health) {
    this.self = self;
    this.replication = replication;
    this.loads = loads;
    this.health = health;
    this.successors = new Successors(replication, health);
  }

  /**
   * Asks other replicas to take over, and returns whether it asked any. Call it repeatedly.
   *
   * @param isStopping whether any successor is better than none
   */
  boolean evacuateShards(ClusterMap map, boolean isStopping) {
    boolean hasAsked = false;
    for (int shard : replication.getGroups()) {
      GroupStatus status = Objects.requireNonNull(replication.getStatus(shard));
      if (isStopping ? self.equals(status.leader()) : status.isLeader()) {
        hasAsked |= evacuateShard(status, map, isStopping);
      }
    }
    return hasAsked;
  }

  private boolean evacuateShard(GroupStatus status, ClusterMap map, boolean isStopping) {
    int shard = status.group();
    ShardLoad load = loads.getOwnLoad().getShardLoad(shard);
    List<PeerStatus> peers = new ArrayList<>(successors.listEligible(status));
    if (isStopping && peers.isEmpty()) {
      peers.addAll(successors.listWorking(status));
    } else if (!isStopping && health.isMildlyAvoided(self) && shard != ClusterMap.METADATA_SHARD) {
      peers.removeIf(peer ->
          !LoadRules.canRelieveAvoidedLoop(
              load, getLoad(peer), LoadRules.countShare(peer.address(), map)));
    }
    if (peers.isEmpty()) {
      return false;
    }
    peers.sort(
        Comparator.comparing((PeerStatus peer) -> !getLoad(peer).isReady())
            .thenComparingLong(peer -> computeCost(load, peer)));
    // A successor that lags is refused, so repeated attempts alternate between them.
    Attempts previous = attemptsByShard.get(shard);
    int attemptIndex = previous != null && previous.term() == status.term() ? previous.count() : 0;
    attemptsByShard.put(shard, new Attempts(status.term(), attemptIndex + 1));
    PeerStatus successor = peers.get(attemptIndex % peers.size());
    if (attemptIndex == 0) {
      loads.predictPeerLoad(successor.address(), getLoad(successor).addShard(load));
    }
    replication.transferLeadership(shard, successor.address());
    return true;
  }

  /** A hot shard goes to the longest uptime, and any other to the least load. */
  private long computeCost(ShardLoad shard, PeerStatus peer) {
    long weight = getLoad(peer).sumWeights() + shard.getWeight();
    if (health.isDegraded(peer.address())) {
      return DEGRADED_WEIGHT_FACTOR * weight;
    }
    return shard.isHot() ? -peer.uptimeNs() : weight;
  }

  private LoopLoad getLoad(PeerStatus peer) {
    return loads.estimatePeerLoad(peer.address());
  }
}
