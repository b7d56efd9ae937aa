package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.client.TenureClient;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.ClusterStatus;
import dev.tenure.system.Commands;
import dev.tenure.system.deployment.ApplicationJars;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A local cluster at a new path inherits the boot markers that another copy has advanced. */
class SecondClusterCopyIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Context
  public static class Item {
    @Id final String id;

    public Item(String id) {
      this.id = id;
    }
  }

  @Test
  @ExpectedFailure(message = "damage reports of the second copy")
  void secondCopyStartsAfterTheFirstHasRun(@TempDir Path directory) throws IOException {
    Path original = directory.resolve("original");
    Path jar = ApplicationJars.writeJar(SecondClusterCopyIT.class, directory);
    LocalCluster.start(original, LaunchSettings.of(3, jar)).close();
    try (LocalCluster first = copyCluster(original, directory.resolve("first"))) {
      first.startStoppedNodes();
      try (TenureClient client = TenureClient.connect(first.getDescriptorFile())) {
        for (int index = 0; index < 20; index++) {
          client.create(Item::new, "item" + index);
        }
      }
    }

    try (LocalCluster second = copyCluster(original, directory.resolve("second"))) {
      second.launchNodes(second.getNodes());

      assertThat(listDamageReports(awaitLeadersOrDamage(second)))
          .as("damage reports of the second copy")
          .isEmpty();
    }
  }

  private static LocalCluster copyCluster(Path source, Path destination) throws IOException {
    Commands.awaitExit(
        new ProcessBuilder("cp", "-a", source.toString(), destination.toString()).start(), 0);
    return LocalCluster.openExisting(destination);
  }

  private static ClusterStatus awaitLeadersOrDamage(LocalCluster cluster) throws IOException {
    try (AdminSession session = new AdminSession(cluster.getDescriptor())) {
      awaitMap(session);
      return new ClusterOperator(session)
          .awaitStatus(
              "the election",
              TIMEOUT,
              status -> hasAllLeaders(status) || !listDamageReports(status).isEmpty());
    }
  }

  /** Retries, because a node can take longer to start than the session's timeout of 10 s. */
  private static void awaitMap(AdminSession session) throws IOException {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      try {
        session.awaitMap();
        return;
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNs > 0) {
          throw e;
        }
      }
    }
  }

  private static boolean hasAllLeaders(ClusterStatus status) {
    return status.map().getShardIds().stream().allMatch(id -> status.findLeader(id) != null);
  }

  private static List<String> listDamageReports(ClusterStatus status) {
    return status.getProblems().stream().filter(line -> line.contains("no intact copy")).toList();
  }
}
