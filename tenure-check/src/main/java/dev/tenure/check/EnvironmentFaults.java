package dev.tenure.check;

import static dev.tenure.server.fault.NodeFault.ADVANCE_CLOCK;
import static dev.tenure.server.fault.NodeFault.DROP_FROM_CLIENTS;
import static dev.tenure.server.fault.NodeFault.DROP_FROM_NODES;
import static dev.tenure.server.fault.NodeFault.DROP_TO_CLIENTS;
import static dev.tenure.server.fault.NodeFault.DROP_TO_NODES;
import static dev.tenure.server.fault.NodeFault.REWIND_CLOCK;

import dev.tenure.core.environment.Address;
import dev.tenure.faults.FaultInjector;
import dev.tenure.server.fault.NodeFault;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Partitions and clock jumps, which a node injects into itself so that they need no privilege. */
final class EnvironmentFaults {
  private static final List<NodeFault> BOTH_DIRECTIONS = List.of(DROP_FROM_NODES, DROP_TO_NODES);

  private final LocalCluster cluster;
  private final Recorder recorder;

  EnvironmentFaults(LocalCluster cluster, Recorder recorder) {
    this.cluster = cluster;
    this.recorder = recorder;
  }

  /** Clients that still reach a deposed leader provoke stale reads. */
  void isolateNode(LocalNode node, SplittableRandom random) throws IOException {
    List<NodeFault> faults = new ArrayList<>(BOTH_DIRECTIONS);
    if (random.nextBoolean()) {
      faults.addAll(List.of(DROP_FROM_CLIENTS, DROP_TO_CLIENTS));
    }
    setFaults(node, faults, List.of());
  }

  void dropOneDirection(LocalNode node, SplittableRandom random) throws IOException {
    setFaults(
        node,
        random.nextBoolean()
            ? List.of(DROP_FROM_NODES, DROP_FROM_CLIENTS)
            : List.of(DROP_TO_NODES, DROP_TO_CLIENTS),
        List.of());
  }

  void cutLink(LocalNode node, SplittableRandom random) throws IOException {
    List<LocalNode> peers = new ArrayList<>(cluster.getNodes());
    peers.remove(node);
    setFaults(
        node,
        random.nextBoolean() ? BOTH_DIRECTIONS : List.of(DROP_TO_NODES),
        List.of(peers.get(random.nextInt(peers.size())).getAddress()));
  }

  void offsetClock(LocalNode node, SplittableRandom random) throws IOException {
    setFaults(node, List.of(random.nextBoolean() ? ADVANCE_CLOCK : REWIND_CLOCK), List.of());
  }

  void removeFaults(LocalNode node) throws IOException {
    setFaults(node, List.of(), List.of());
  }

  private void setFaults(LocalNode node, List<NodeFault> faults, List<Address> peers)
      throws IOException {
    try (AdminSession session = new AdminSession(cluster.getDescriptor())) {
      FaultInjector.setFaults(session, node, faults, peers);
    }
    recorder.logEvent(node + " injects " + faults + (peers.isEmpty() ? "" : " for " + peers));
  }
}
