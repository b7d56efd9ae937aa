package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Network;
import dev.tenure.core.log.DiskHealth;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Exchanges heartbeats with the nodes that share a group with this one, and tracks their health.
 */
final class PeerMonitor {
  private static final long SLOW_TICK_NS = Ticks.SLOW_TICK_PERIOD * Ticks.INTERVAL_NS;

  private static final class Peer {
    long silentSlowTicks;
    long uptimeSlowTicks;
    DiskHealth diskHealth = DiskHealth.HEALTHY;
  }

  private final Network network;
  private final Map<Address, Peer> peers = new LinkedHashMap<>();

  private DiskHealth reportedHealth = DiskHealth.HEALTHY;
  private long uptimeSlowTicks;

  PeerMonitor(Network network) {
    this.network = network;
  }

  /** Monitors exactly {@code members}, apart from the local node. */
  void setMembers(Set<Address> members) {
    peers.keySet().retainAll(members);
    for (Address member : members) {
      if (!member.equals(network.getLocalAddress())) {
        peers.computeIfAbsent(member, _ -> new Peer());
      }
    }
  }

  /** Sends heartbeats on slow ticks, and whenever {@code localHealth} has changed. */
  void onTick(boolean isSlowTick, DiskHealth localHealth) {
    if (!isSlowTick && localHealth == reportedHealth) {
      return;
    }
    reportedHealth = localHealth;
    uptimeSlowTicks += isSlowTick ? 1 : 0;
    Envelope heartbeat =
        new Envelope(0, 0, new RaftMessage.Heartbeat(localHealth, uptimeSlowTicks));
    peers.forEach((address, peer) -> {
      peer.silentSlowTicks += isSlowTick ? 1 : 0;
      network.send(address, Channel.REPLICATION, heartbeat);
    });
  }

  void handleHeartbeat(Address sender, RaftMessage.Heartbeat heartbeat) {
    Peer peer = peers.get(sender);
    if (peer != null) {
      peer.silentSlowTicks = 0;
      peer.diskHealth = heartbeat.diskHealth();
      peer.uptimeSlowTicks = heartbeat.uptimeSlowTicks();
    }
  }

  DiskHealth getDiskHealth(Address address) {
    Peer peer = peers.get(address);
    return peer == null ? DiskHealth.HEALTHY : peer.diskHealth;
  }

  List<PeerStatus> getStatuses() {
    List<PeerStatus> statuses = new ArrayList<>();
    peers.forEach((address, peer) ->
        statuses.add(
            new PeerStatus(
                address,
                peer.silentSlowTicks < Ticks.SILENCE_TIMEOUT,
                peer.silentSlowTicks * SLOW_TICK_NS,
                peer.uptimeSlowTicks * SLOW_TICK_NS,
                peer.diskHealth == DiskHealth.HEALTHY)));
    return statuses;
  }
}
