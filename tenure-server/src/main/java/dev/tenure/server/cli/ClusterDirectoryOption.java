package dev.tenure.server.cli;

import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a cluster on this machine. */
final class ClusterDirectoryOption {
  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's directory.")
  Path directory;

  LocalCluster openCluster() throws IOException {
    return LocalCluster.openExisting(directory);
  }

  LocalCluster openRunningCluster() throws IOException {
    LocalCluster cluster = openCluster();
    if (cluster.getNodes().stream().noneMatch(LocalNode::isRunning)) {
      throw new IOException("the cluster in " + directory + " is not running");
    }
    return cluster;
  }
}
