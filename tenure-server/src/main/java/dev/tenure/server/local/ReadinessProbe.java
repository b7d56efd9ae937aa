package dev.tenure.server.local;

import dev.tenure.core.admin.AdminClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.deployment.DeploymentService;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.server.NodeServer;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterFounding;
import dev.tenure.server.warmup.WarmUp;
import dev.tenure.transport.ClusterDescriptor;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/** Waits for launched nodes to serve, and explains a failure with the node's own report. */
final class ReadinessProbe {
  /** Runs from the last time that a node became ready, so it suits any cluster size. */
  static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

  /** Nonzero, because a node that has missed a deployment may be loading the corrected version. */
  private static final Duration LOAD_FAILURE_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Frequent queries would make a node look busy, which pauses its warm-up. */
  private static final Duration WARM_UP_POLL_INTERVAL = Duration.ofMillis(500);

  /** All launched nodes run, but some do not serve. Their shards may need an operator. */
  static final class NotReadyException extends IOException {
    private static final long serialVersionUID = 1;

    NotReadyException(String message) {
      super(message);
    }
  }

  interface ProblemQuery {
    /** Returns the readiness problem of each of {@code pendingNodes} that has one. */
    Map<LocalNode, String> queryProblems(List<LocalNode> pendingNodes) throws IOException;
  }

  private ReadinessProbe() {}

  /** Returns the id of the nodes' cluster, which it founds if none of them has one. */
  static long awaitFounding(ClusterDescriptor descriptor, List<LocalNode> launchedNodes)
      throws IOException {
    try (AdminSession session = new AdminSession(descriptor)) {
      ClusterFounding founding =
          new ClusterFounding(session, descriptor.getAddresses(), /* requiresAllNodes= */ true);
      // All processes start at once, and share the machine.
      Duration timeout = PROGRESS_TIMEOUT.plusSeconds(launchedNodes.size());
      long startNs = System.nanoTime();
      while (System.nanoTime() - startNs < timeout.toNanos()) {
        requireRunning(launchedNodes);
        long clusterId = founding.tryFoundCluster();
        if (clusterId != ClusterMap.NO_CLUSTER) {
          return clusterId;
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
      throw new IOException(
          "no cluster was founded within %d s: %s"
              .formatted(timeout.toSeconds(), founding.getProblem()));
    }
  }

  static void awaitNodes(
      ClusterDescriptor descriptor, List<LocalNode> nodes, Duration progressTimeout)
      throws IOException {
    try (AdminSession session = new AdminSession(descriptor)) {
      pollNodes(
          nodes,
          pendingNodes -> {
            requireRunning(nodes);
            return queryProblems(session, pendingNodes);
          },
          progressTimeout,
          LOAD_FAILURE_TIMEOUT);
    }
  }

  static void pollNodes(
      List<LocalNode> nodes,
      ProblemQuery query,
      Duration progressTimeout,
      Duration loadFailureTimeout)
      throws IOException {
    List<LocalNode> pendingNodes = nodes;
    long lastProgressNs = System.nanoTime();
    long loadFailureStartNs = lastProgressNs;
    while (!pendingNodes.isEmpty()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      Map<LocalNode, String> problems = query.queryProblems(pendingNodes);
      if (!hasOnlyLoadFailures(problems)) {
        loadFailureStartNs = System.nanoTime();
      } else if (System.nanoTime() - loadFailureStartNs > loadFailureTimeout.toNanos()) {
        throw new NotReadyException(
            "the application that the cluster stores does not load. The nodes keep running: replace it with 'tenure deploy' and a corrected jar. They report: "
                + problems.values().iterator().next());
      }
      if (problems.size() < pendingNodes.size()) {
        lastProgressNs = System.nanoTime();
      } else if (System.nanoTime() - lastProgressNs > progressTimeout.toNanos()) {
        LocalNode node = pendingNodes.getFirst();
        throw new NotReadyException(
            "%d nodes are not ready after %d s; %s: %s; see %s. The nodes keep running: 'tenure status' lists the shards without a leader, and 'tenure recover' restarts them"
                .formatted(
                    problems.size(),
                    progressTimeout.toSeconds(),
                    node,
                    problems.get(node),
                    node.getLogFile()));
      }
      pendingNodes = List.copyOf(problems.keySet());
    }
  }

  private static boolean hasOnlyLoadFailures(Map<LocalNode, String> problems) {
    return !problems.isEmpty()
        && problems.values().stream()
            .allMatch(problem -> problem.contains(DeploymentService.LOAD_FAILURE_PREFIX));
  }

  /** Waits until no node that answers is warming up, or for {@code timeout}. */
  static void awaitWarmUp(ClusterDescriptor descriptor, Duration timeout) {
    try (AdminSession session = new AdminSession(descriptor)) {
      long startNs = System.nanoTime();
      for (Address node : descriptor.getAddresses()) {
        while (System.nanoTime() - startNs < timeout.toNanos() && isWarmingUp(session, node)) {
          LockSupport.parkNanos(WARM_UP_POLL_INTERVAL.toNanos());
        }
      }
    }
  }

  private static boolean isWarmingUp(AdminSession session, Address node) {
    AdminResult result =
        session
            .sendToNode(node, NodeStatus.COMMAND, AdminClient.NO_ARGUMENTS, QUERY_TIMEOUT)
            .join();
    return result.isSuccess()
        && NodeStatus.readFrom(new ByteReader(result.body()))
                .gauges()
                .getOrDefault(WarmUp.REMAINING_EVENTS_GAUGE, 0L)
            > 0;
  }

  private static void requireRunning(List<LocalNode> nodes) throws IOException {
    for (LocalNode node : nodes) {
      if (!node.isRunning()) {
        throw new IOException(
            "%s exited; %s ends with:%n%s"
                .formatted(node, node.getLogFile(), node.readLogExcerpt()));
      }
    }
  }

  private static Map<LocalNode, String> queryProblems(AdminSession session, List<LocalNode> nodes) {
    Map<Address, AdminResult> results =
        session.runOnNodes(
            nodes.stream().map(LocalNode::getAddress).toList(),
            NodeStatus.COMMAND,
            AdminClient.NO_ARGUMENTS,
            QUERY_TIMEOUT);
    Map<LocalNode, String> problems = new LinkedHashMap<>();
    for (LocalNode node : nodes) {
      AdminResult result = Objects.requireNonNull(results.get(node.getAddress()));
      if (!result.isSuccess()) {
        problems.put(node, result.getText());
        continue;
      }
      NodeStatus status = NodeStatus.readFrom(new ByteReader(result.body()));
      if (status.gauges().getOrDefault(NodeServer.PROCESS_ID_GAUGE, 0L) != node.getPid()) {
        problems.put(node, "another process answers at its address");
      } else if (!status.isReady() && !status.isDrained()) {
        problems.put(node, status.problem());
      }
    }
    return problems;
  }
}
