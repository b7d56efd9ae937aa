package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.replication.GroupStatus;
import dev.tenure.core.replication.PeerStatus;
import dev.tenure.core.replication.ReplicationHost;
import java.util.Comparator;
import java.util.List;

/** Finds the peers that could take over a shard from this loop. */
record Successors(ReplicationHost replication, HealthService health) {
  /** Returns the other voters that are alive and have a working disk, sorted by address. */
  List<PeerStatus> listWorking(GroupStatus status) {
    return replication.getPeers().stream()
        .filter(peer -> status.voters().contains(peer.address()) && isWorking(peer))
        .sorted(Comparator.comparing(PeerStatus::address))
        .toList();
  }

  List<PeerStatus> listEligible(GroupStatus status) {
    return listWorking(status).stream().filter(this::isEligible).toList();
  }

  boolean isEligible(PeerStatus peer) {
    Address address = peer.address();
    return isWorking(peer) && health.isAvailable(address) && !health.isAvoided(address);
  }

  private static boolean isWorking(PeerStatus peer) {
    return peer.isAlive() && peer.isDiskHealthy();
  }
}
