package dev.tenure.server.monitor;

import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.ClusterStatus;
import dev.tenure.server.topology.StatusDocument;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * One sample for the status page. Counts are cumulative and per node, so that the page can leave a
 * restarted or unreachable node out of an interval.
 *
 * @param timeMs the serving node's monotonic clock
 */
record ClusterSummary(
    long timeMs,
    String clusterId,
    int shardCount,
    int replicationFactor,
    String placement,
    List<String> problems,
    List<Double> latencyBoundsSeconds,
    List<NodeSummary> nodes,
    List<StatusDocument.ShardRow> shards) {
  /** One member. If it is unreachable, its gauges and latency counts are empty. */
  record NodeSummary(
      String address,
      String problem,
      Map<String, Long> gauges,
      OutcomeCounts outcomes,
      List<Long> latencyCounts) {}

  record OutcomeCounts(long committed, long rejected, long refused) {}

  static ClusterSummary fetchSummary(AdminSession session) throws IOException {
    session.awaitMap();
    // Reachable nodes answer at once, and the fetch then waits for the others to time out.
    long timeMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    ClusterStatus status = new ClusterOperator(session).fetchStatus();
    StatusDocument document = StatusDocument.of(status);
    return new ClusterSummary(
        timeMs,
        document.clusterId(),
        status.map().getShardCount(),
        document.replicationFactor(),
        document.placement(),
        document.problems(),
        document.latencyBoundsSeconds(),
        document.nodes().stream().map(ClusterSummary::summarizeNode).toList(),
        document.shards());
  }

  private static NodeSummary summarizeNode(StatusDocument.NodeRow node) {
    Map<String, Long> counters = node.counters();
    return new NodeSummary(
        node.address(),
        node.problem(),
        node.gauges(),
        new OutcomeCounts(
            counters.getOrDefault("reply.committed", 0L),
            counters.getOrDefault("reply.rejected", 0L),
            counters.getOrDefault("reply.refused", 0L)),
        node.latencyCounts());
  }
}
