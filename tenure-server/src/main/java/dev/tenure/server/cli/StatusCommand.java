package dev.tenure.server.cli;

import dev.tenure.core.deployment.DeploymentService;
import dev.tenure.core.environment.Address;
import dev.tenure.core.execution.IndexStates;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.ClusterStatus;
import dev.tenure.server.topology.StatusDocument;
import dev.tenure.server.topology.StatusDocument.NodeRow;
import dev.tenure.server.topology.StatusDocument.ReplicaRow;
import dev.tenure.server.topology.StatusDocument.ShardRow;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure status}. */
@Command(name = "status", description = "Shows nodes, shards, leaders and replication lag.")
final class StatusCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;

  @Option(names = "--json", description = "Print JSON, which includes every node's metrics.")
  boolean isJson;

  @Option(
      names = "--check",
      description =
          "Exit with status 1 unless every node is ready and not degraded, and every shard has a leader and all its voters.")
  boolean isCheck;

  @Override
  public Integer call() throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      StatusDocument status = StatusDocument.of(new ClusterOperator(session).fetchStatus());
      System.out.println(isJson ? status.toJson() : formatStatus(status));
      return isCheck && !status.problems().isEmpty() ? ExitCode.SOFTWARE : ExitCode.OK;
    }
  }

  private static String formatStatus(StatusDocument status) {
    String heading =
        "Cluster %s: %d nodes, %d shards, replication factor %d, placement %s, map version %d, active version %d%n"
            .formatted(
                status.clusterId(),
                status.nodes().size(),
                status.shards().size() - 1,
                status.replicationFactor(),
                status.placement(),
                status.mapVersion(),
                status.activeVersion());
    String summary =
        status.problems().isEmpty()
            ? "Every node is ready and every shard has a leader."
            : "Problems:\n  " + String.join("\n  ", status.problems());
    return String.join(
        "\n",
        heading,
        formatNodes(status.nodes()),
        formatShards(status.shards()),
        formatUpgrade(status) + formatIndexes(status) + formatBacklogs(status) + summary);
  }

  private static String formatUpgrade(StatusDocument status) {
    long upgradedCount =
        status.nodes().stream()
            .filter(node -> node.supportedVersion() > status.activeVersion())
            .count();
    return upgradedCount == 0
        ? ""
        : "%d of %d nodes are upgraded; 'tenure upgrade finalize' ends the upgrade once all are.%n"
            .formatted(upgradedCount, status.nodes().size());
  }

  /** After the finalization, these are among the problems. */
  private static String formatIndexes(StatusDocument status) {
    long count = status.gauges().getOrDefault(DeploymentService.UNFINISHED_INDEXES_GAUGE, 0L);
    return count == 0 || status.activeVersion() >= IndexStates.MIN_ACTIVE_VERSION
        ? ""
        : "Incomplete indexes: %d; 'tenure deploy' or 'tenure upgrade finalize' builds them.%n"
            .formatted(count);
  }

  private static String formatBacklogs(StatusDocument status) {
    long messageCount = status.gauges().getOrDefault("topic.backlog_messages", 0L);
    return messageCount == 0
        ? ""
        : "Unacknowledged messages: %d; see 'tenure subscriptions list'.%n".formatted(messageCount);
  }

  private static String formatNodes(List<NodeRow> nodes) {
    TextTable table =
        new TextTable(
            "NODE",
            "STATE",
            "READY",
            "ZONE",
            "MACHINE",
            "LOOPS",
            "LEADERS",
            "REPLICAS",
            "DATA",
            "VERSION",
            "BUILD");
    for (NodeRow node : nodes) {
      table.addRow(
          node.address(),
          node.state(),
          node.problem().isEmpty() ? "yes" : "no",
          node.zone().isEmpty() ? "-" : node.zone(),
          node.machine(),
          node.loopCount(),
          node.leaderCount(),
          node.replicaCount(),
          formatSize(node.sizeBytes()),
          node.supportedVersion() == 0 ? "-" : node.supportedVersion(),
          node.version().isEmpty() ? "-" : node.version());
    }
    return table.toString();
  }

  private static String formatShards(List<ShardRow> shards) {
    TextTable table =
        new TextTable(
            "SHARD", "LEADER", "TERM", "COMMIT", "DATA", "OTHER REPLICAS (LAG IN ENTRIES)");
    for (ShardRow shard : shards) {
      String followers =
          shard.replicas().stream()
              .filter(replica ->
                  !(replica.address().equals(shard.leader())
                      && replica.loop() == shard.leaderLoop()))
              .map(StatusCommand::formatReplica)
              .collect(Collectors.joining(", "));
      table.addRow(
          ClusterStatus.getShardName(shard.id()),
          shard.leader() == null ? "none" : formatLoop(shard.leader(), shard.leaderLoop()),
          shard.term(),
          shard.commitIndex(),
          formatSize(shard.sizeBytes()),
          followers);
    }
    return table.toString();
  }

  private static String formatReplica(ReplicaRow replica) {
    return "%s (%s%s%s)"
        .formatted(
            formatLoop(replica.address(), replica.loop()),
            Objects.toString(replica.lagEntries(), "?"),
            replica.role().equals("follower") ? "" : " " + replica.role(),
            replica.retiring() ? " retiring" : "");
  }

  private static String formatLoop(String node, int loop) {
    return Address.parse(node).withLoop(loop).toString();
  }

  static String formatSize(long sizeBytes) {
    return String.format(Locale.ROOT, "%.1f MiB", sizeBytes / (double) (1 << 20));
  }
}
