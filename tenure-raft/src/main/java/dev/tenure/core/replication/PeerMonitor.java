package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.ClusterClock;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Network;
import dev.tenure.core.log.DiskHealth;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges heartbeats with the nodes that share a group with this one, and tracks their health.
 */
final class PeerMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(PeerMonitor.class);
  private static final long SLOW_TICK_NS = Ticks.SLOW_TICK_PERIOD * Ticks.INTERVAL_NS;
  private static final int STALL_MEMORY_SLOW_TICKS = 10;

  private static final class Peer {
    long silentSlowTicks;
    long uptimeSlowTicks;
    long stallExpirySlowTicks;
    boolean isStopping;
    DiskHealth diskHealth = DiskHealth.HEALTHY;
  }

  private final Network network;
  private final ClusterClock clock;
  private final Map<Address, Peer> peers = new LinkedHashMap<>();

  private DiskHealth reportedHealth = DiskHealth.HEALTHY;
  private long uptimeSlowTicks;
  private boolean isSkewReported;
  private boolean isStopping;

  PeerMonitor(Environment environment) {
    network = environment.network();
    clock = environment.clock();
    environment
        .counters()
        .registerGauge(ClusterClock.SKEW_GAUGE, () -> Math.abs(clock.getSkewMs()));
  }

  /** Monitors exactly {@code members}, apart from the local node. */
  void setMembers(Set<Address> members) {
    peers.keySet().retainAll(members);
    clock.retainPeers(members);
    for (Address member : members) {
      if (!member.equals(network.getLocalAddress()) && !peers.containsKey(member)) {
        peers.put(member, new Peer());
        // The clocks are compared before the first election can end.
        sendHeartbeat(member);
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
    reportSkew();
    peers.forEach((address, peer) -> {
      peer.silentSlowTicks += isSlowTick ? 1 : 0;
      sendHeartbeat(address);
    });
  }

  void announceStop() {
    if (!isStopping) {
      isStopping = true;
      peers.keySet().forEach(this::sendHeartbeat);
    }
  }

  void handleHeartbeat(Address sender, RaftMessage.Heartbeat heartbeat) {
    Peer peer = peers.get(sender);
    if (peer != null) {
      peer.silentSlowTicks = 0;
      peer.diskHealth = heartbeat.diskHealth();
      if (peer.diskHealth != DiskHealth.HEALTHY) {
        peer.stallExpirySlowTicks = uptimeSlowTicks + STALL_MEMORY_SLOW_TICKS;
      }
      peer.uptimeSlowTicks = heartbeat.uptimeSlowTicks();
      peer.isStopping = heartbeat.isStopping();
      if (clock.recordReading(sender, heartbeat.clock())) {
        sendHeartbeat(sender);
      }
    }
  }

  DiskHealth getDiskHealth(Address address) {
    Peer peer = peers.get(address);
    return peer == null ? DiskHealth.HEALTHY : peer.diskHealth;
  }

  /** Returns the number of slow ticks that {@code address} has reported to have run. */
  long getUptimeSlowTicks(Address address) {
    Peer peer = peers.get(address);
    return peer == null ? 0 : peer.uptimeSlowTicks;
  }

  /** A slow disk counts as healthy at the start of each sync, so one report says too little. */
  boolean hasStalledRecently(Address address) {
    Peer peer = peers.get(address);
    return peer != null && uptimeSlowTicks < peer.stallExpirySlowTicks;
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
                peer.diskHealth == DiskHealth.HEALTHY,
                peer.isStopping)));
    return statuses;
  }

  private void sendHeartbeat(Address address) {
    RaftMessage heartbeat =
        new RaftMessage.Heartbeat(
            reportedHealth, uptimeSlowTicks, clock.createReading(address), isStopping);
    network.send(address, Channel.REPLICATION, new Envelope(0, 0, heartbeat));
  }

  private void reportSkew() {
    long skewMs = clock.getSkewMs();
    if (skewMs != 0 && !isSkewReported) {
      LOG.warn(
          "The wall clock differs from the median of the peers' by {} ms; events and timers use the median",
          skewMs);
    }
    isSkewReported = skewMs != 0;
  }
}
