package dev.tenure.server.cli;

import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.RollingUpgrade;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tenure upgrade}. */
@Command(name = "upgrade", description = "Upgrades Tenure one node at a time, without an outage.")
final class UpgradeCommand {
  @Command(name = "wait", description = "Waits until the next node may be stopped.")
  void awaitSafeStop(@Mixin ClusterOption cluster, @Mixin WaitOption waitOption)
      throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      ClusterMap map =
          new RollingUpgrade(new ClusterOperator(session))
              .awaitReturnedLeaders(waitOption.getTimeout())
              .map();
      System.out.println("One node may be stopped now.");
      if (map.assignments().stream().anyMatch(assignment -> assignment.replicas().size() < 3)) {
        System.out.println("A shard with fewer than three replicas serves nothing meanwhile.");
      }
    }
  }

  @Command(
      name = "finalize",
      description =
          "Activates the new version once every node runs it. No rollback is possible afterwards.")
  void finalizeUpgrade(@Mixin ClusterOption cluster, @Mixin WaitOption waitOption)
      throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      new RollingUpgrade(new ClusterOperator(session)).finalizeUpgrade(waitOption.getTimeout());
      System.out.println("The active version is " + ClusterVersion.LATEST + ".");
      IndexUpdate.verifyIndexes(cluster.descriptorFile, session, ClusterVersion.LATEST);
    }
  }
}
