package dev.tenure.server.cli;

import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code tenure cluster grow}. */
@Command(name = "grow", description = "Starts further nodes, to which the balancer moves replicas.")
final class ClusterGrowCommand implements Callable<Integer> {
  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's directory.")
  Path directory;

  @Option(
      names = "--add",
      required = true,
      paramLabel = "N",
      description = "The number of nodes to add.")
  int addedCount;

  @Override
  public Integer call() throws IOException {
    if (addedCount < 1) {
      throw new IllegalArgumentException("--add must be positive, got " + addedCount);
    }
    LocalCluster cluster = LocalCluster.openExisting(directory);
    if (cluster.getNodes().stream().noneMatch(LocalNode::isRunning)) {
      throw new IOException("the cluster in " + directory + " is not running");
    }
    cluster.addNodes(addedCount).forEach(node -> System.out.println("Added " + node + "."));
    return ExitCode.OK;
  }
}
