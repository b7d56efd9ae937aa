package dev.tenure.server.cli;

import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.RollingUpgrade;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** {@code tenure cluster restart}. */
@Command(
    name = "restart",
    description = "Restarts the running nodes one at a time, while the cluster keeps serving.")
final class ClusterRestartCommand implements Callable<Integer> {
  @Mixin ClusterDirectoryOption directory;
  @Mixin WaitOption waitOption;

  @Override
  public Integer call() throws IOException {
    try (Closeable _ = directory.lockExistingCluster()) {
      restartNodes(directory.openRunningCluster());
    }
    return ExitCode.OK;
  }

  private void restartNodes(LocalCluster cluster) throws IOException {
    try (AdminSession session = new AdminSession(cluster.getDescriptor())) {
      RollingUpgrade upgrade = new RollingUpgrade(new ClusterOperator(session));
      for (LocalNode node : cluster.getNodes()) {
        if (node.isRunning()) {
          upgrade.awaitSafeStop(waitOption.getTimeout());
          cluster.stopNode(node);
          cluster.startNode(node);
          System.out.println("Restarted " + node + ".");
        }
      }
    }
  }
}
