package dev.tenure.server.cli;

import dev.tenure.core.map.ClusterMap;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterFounding;
import dev.tenure.transport.ClusterDescriptor;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure found}. */
@Command(
    name = "found",
    description = "Founds a new cluster from running nodes, and writes its id to the descriptor.")
final class FoundCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Mixin ClusterOption cluster = new ClusterOption();

  @Mixin FoundingDropOption drop = new FoundingDropOption();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the initial nodes. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 120;

  @Override
  public Integer call() throws IOException {
    ClusterDescriptor descriptor = cluster.readDescriptor();
    if (descriptor.clusterId() != ClusterMap.NO_CLUSTER) {
      throw new IllegalArgumentException(
          ("%s names cluster %s, which has been founded. To found another, empty one in its place,"
                  + " delete \"cluster_id\" from the file")
              .formatted(
                  cluster.descriptorFile, ClusterMap.formatClusterId(descriptor.clusterId())));
    }
    try (AdminSession session = new AdminSession(descriptor)) {
      ClusterFounding founding =
          new ClusterFounding(session, descriptor.getAddresses(), /* requiresAllNodes= */ false);
      founding.enableApplicationCheck(drop.droppedNames);
      long clusterId = awaitClusterId(founding);
      ClusterOption.pinCluster(cluster.descriptorFile, clusterId);
      System.out.printf(
          founding.isNewCluster()
              ? "Founded cluster %s.%n"
              : "The nodes already belong to cluster %s.%n",
          ClusterMap.formatClusterId(clusterId));
    }
    return ExitCode.OK;
  }

  private long awaitClusterId(ClusterFounding founding) throws IOException {
    long startNs = System.nanoTime();
    do {
      long clusterId = founding.tryFoundCluster();
      if (clusterId != ClusterMap.NO_CLUSTER) {
        return clusterId;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    } while (System.nanoTime() - startNs < TimeUnit.SECONDS.toNanos(timeoutSeconds));
    throw new IOException(
        "no cluster was founded within " + timeoutSeconds + " s: " + founding.getProblem());
  }
}
