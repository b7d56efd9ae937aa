package dev.tenure.server.cli;

import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure add-shards}. */
@Command(
    name = "add-shards",
    description = "Raises the number of shards under load. It cannot be lowered again.")
final class AddShardsCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;
  @Mixin WaitOption waitOption;

  @Option(
      names = "--total",
      required = true,
      paramLabel = "COUNT",
      description = "The number of shards afterwards. Two for each loop suit most loads.")
  int shardCount;

  @Override
  public Integer call() throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      new ClusterOperator(session).addShards(shardCount, waitOption.getTimeout());
      System.out.printf(
          "The cluster has %d shards. Contexts move to the new ones in the background.%n",
          shardCount);
      return ExitCode.OK;
    }
  }
}
