package dev.tenure.server.cli;

import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** {@code tenure cluster stop}. */
@Command(name = "stop", description = "Stops all nodes and keeps their data.")
final class ClusterStopCommand implements Callable<Integer> {
  @Mixin ClusterDirectoryOption directory;

  @Override
  public Integer call() throws IOException {
    try (Closeable _ = directory.lockExistingCluster()) {
      LocalCluster cluster = directory.openCluster();
      long runningCount = cluster.getNodes().stream().filter(LocalNode::isRunning).count();
      cluster.killAllNodes();
      System.out.printf("Stopped %d of %d nodes.%n", runningCount, cluster.getNodes().size());
    }
    return ExitCode.OK;
  }
}
