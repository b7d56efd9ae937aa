package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.replication.PeerStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds nodes that take part in replication but accept no connection at their address, because of a
 * firewall, a proxy or a wrong {@code --listen}. No client could reach such a leader.
 *
 * <p>A node probes each process of its peers until one probe succeeds, so a healthy cluster has no
 * probes. It reports repeated failures to that peer, on the connection that the peer opened.
 */
final class ListenerMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ListenerMonitor.class);

  /** One probe goes to the resolved IP address, and one to the reported one. */
  private static final int MIN_FAILURE_COUNT = 2;

  private static final long REPORT_TTL_NS = TimeUnit.SECONDS.toNanos(5);

  /** The probes of one process of a peer. */
  private static final class Probes {
    long peerUptimeNs;
    int failureCount;
    boolean isPending;
    boolean hasSucceeded;
  }

  private final Environment environment;
  private final MapService maps;
  private final Map<Address, Probes> probesByPeer = new HashMap<>();
  private final Map<Address, Long> reportTimesNs = new TreeMap<>();

  ListenerMonitor(Environment environment, MapService maps) {
    this.environment = environment;
    this.maps = maps;
  }

  /** Probes the {@code peers} that need it. Call it periodically. */
  void probePeers(List<PeerStatus> peers) {
    long nowNs = environment.scheduler().getNowNs();
    reportTimesNs.values().removeIf(timeNs -> nowNs - timeNs > REPORT_TTL_NS);
    List<PeerStatus> livePeers = peers.stream().filter(PeerStatus::isAlive).toList();
    probesByPeer.keySet().retainAll(livePeers.stream().map(PeerStatus::address).toList());
    for (PeerStatus peer : livePeers) {
      Probes probes =
          probesByPeer.compute(
              peer.address(),
              (_, old) -> old == null || peer.uptimeNs() < old.peerUptimeNs ? new Probes() : old);
      probes.peerUptimeNs = peer.uptimeNs();
      if (!probes.hasSucceeded && !probes.isPending) {
        startProbe(peer.address(), probes);
      }
    }
  }

  /** Records that {@code peer}, or a client of it, cannot connect to this node. */
  void recordReport(Address peer) {
    if (reportTimesNs.put(peer.getProcess(), environment.scheduler().getNowNs()) == null) {
      LOG.warn(
          "Node {} or its client cannot connect to this node at {}",
          peer,
          maps.getSelf().address());
    }
  }

  /**
   * Returns whether two nodes, or its only peer, cannot connect to this node. The fault of a single
   * report may be the sender's.
   */
  boolean isUnreachable() {
    return reportTimesNs.size()
        >= Math.clamp(
            probesByPeer.keySet().stream().map(Address::getProcess).distinct().count(), 1, 2);
  }

  private void startProbe(Address peer, Probes probes) {
    probes.isPending = true;
    environment
        .network()
        .probeListener(
            peer,
            isConnected -> {
              probes.isPending = false;
              probes.hasSucceeded = isConnected;
              if (!isConnected && ++probes.failureCount >= MIN_FAILURE_COUNT) {
                maps.sendMessage(peer, new ClusterMessage.Unreachable(/* isFromClient= */ false));
              }
            });
  }
}
