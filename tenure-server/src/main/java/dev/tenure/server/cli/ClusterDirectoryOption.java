package dev.tenure.server.cli;

import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.storage.FileLocks;
import java.io.Closeable;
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

  /** Excludes other commands from the directory of an existing cluster, until it is closed. */
  Closeable lockExistingCluster() throws IOException {
    LocalCluster.requireSettings(directory);
    return lockDirectory();
  }

  Closeable lockDirectory() throws IOException {
    return FileLocks.openLocked(directory.resolve("launch.lock"), "the cluster in " + directory);
  }

  LocalCluster openCluster() throws IOException {
    return openCluster(LocalCluster.requireSettings(directory));
  }

  LocalCluster openCluster(LaunchSettings settings) throws IOException {
    LocalCluster cluster = LocalCluster.open(directory, settings);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::blockLaunches));
    return cluster;
  }

  LocalCluster openRunningCluster() throws IOException {
    LocalCluster cluster = openCluster();
    if (cluster.getNodes().stream().noneMatch(LocalNode::isRunning)) {
      throw new IOException("the cluster in " + directory + " is not running");
    }
    return cluster;
  }
}
