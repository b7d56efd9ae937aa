package dev.tenure.server.cli;

import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code tenure cluster stop}. */
@Command(name = "stop", description = "Stops all nodes and keeps their data.")
final class ClusterStopCommand implements Callable<Integer> {
  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's directory.")
  Path directory;

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = LocalCluster.openExisting(directory);
    long runningCount = cluster.getNodes().stream().filter(LocalNode::isRunning).count();
    cluster.killAllNodes();
    System.out.printf("Stopped %d of %d nodes.%n", runningCount, cluster.getNodes().size());
    return ExitCode.OK;
  }
}
