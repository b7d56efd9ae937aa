package dev.tenure.server.cli;

import dev.tenure.server.local.LocalCluster;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure cluster grow}. */
@Command(name = "grow", description = "Starts further nodes, to which the balancer moves replicas.")
final class ClusterGrowCommand implements Callable<Integer> {
  /** A starting JVM uses three cores, and most cores must remain for the nodes that serve. */
  private static final int CORES_PER_STARTING_NODE = 12;

  @Mixin ClusterDirectoryOption directory;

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
    try (Closeable _ = directory.lockExistingCluster()) {
      addNodes(directory.openRunningCluster());
    }
    return ExitCode.OK;
  }

  private void addNodes(LocalCluster cluster) throws IOException {
    int batchSize =
        Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_STARTING_NODE);
    for (int remainingCount = addedCount; remainingCount > 0; remainingCount -= batchSize) {
      cluster
          .addNodes(Math.min(batchSize, remainingCount))
          .forEach(node -> System.out.println("Added " + node + "."));
    }
  }
}
