package dev.tenure.chaos;

import dev.tenure.server.fault.NodeFault;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Faults of whole processes and machines. */
final class ProcessFaults {
  private ProcessFaults() {}

  static String pauseNode(Injection injection) throws IOException {
    LocalNode node = injection.selectLeader();
    node.pause();
    injection.awaitDuration();
    node.resume();
    return "paused and resumed";
  }

  static String killNode(Injection injection) throws IOException {
    LocalNode node = injection.selectLeader();
    node.kill();
    injection.awaitDuration();
    injection.launchNodes(List.of(node));
    return "killed and restarted";
  }

  /** Once the replicas are rebuilt, an empty node takes the address, to keep the cluster's size. */
  static String loseNode(Injection injection) throws IOException {
    LocalNode node = injection.selectLeader();
    List<Integer> shards = injection.getMap().getHostedShards(node.getAddress());
    node.simulateReboot();
    node.wipeData();
    long lossNs = System.nanoTime();
    injection.cluster.awaitStatus(
        "the replicas of " + node + " are rebuilt",
        status ->
            status.map().getHostedShards(node.getAddress()).isEmpty()
                && shards.stream().allMatch(status::isSettled));
    double seconds = (System.nanoTime() - lossNs) / 1e9;
    injection.launchNodes(List.of(node));
    return "%d replicas were rebuilt on other nodes within %.0f s"
        .formatted(shards.size(), Math.ceil(seconds));
  }

  /** The nodes return in a random order, spread over the fault's duration. */
  static String rebootAllNodes(Injection injection) throws IOException {
    List<LocalNode> nodes = new ArrayList<>(injection.cluster.getProcesses().getNodes());
    Collections.shuffle(nodes, injection.random);
    injection.cluster.getProcesses().killAllNodes();
    for (LocalNode node : nodes) {
      injection.selectNode(node).simulateReboot();
    }
    for (LocalNode node : nodes) {
      Polling.sleepFor(injection.settings.duration().dividedBy(nodes.size()));
      injection.launchNodes(List.of(node));
    }
    return "all nodes restarted without their boot markers";
  }

  static String shiftClock(Injection injection) throws IOException {
    LocalNode node = injection.selectLeader();
    injection.cluster.setFaults(node, NodeFault.ADVANCE_CLOCK);
    Polling.sleepFor(injection.settings.duration().dividedBy(2));
    injection.cluster.setFaults(node, NodeFault.REWIND_CLOCK);
    injection.awaitDuration();
    injection.cluster.setFaults(node);
    return "the wall clock was an hour ahead, then an hour behind";
  }
}
