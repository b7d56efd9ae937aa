package dev.tenure.system.released;

import static dev.tenure.system.Commands.runTenure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tenure.chaos.Polling;
import dev.tenure.client.TenureClient;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.RollingUpgrade;
import dev.tenure.system.deployment.ApplicationJars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades a cluster of the real {@link PreviousBuild} while a client of each build sends
 * transfers. A failure usually means that a new message or format ignores the active version.
 */
@Timeout(600)
class RollingUpgradeIT {
  /** {@link LocalCluster} launches nodes from the installation that this property names. */
  private static final String HOME_PROPERTY = "tenure.home";

  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Path newHome = Path.of(System.getProperty(HOME_PROPERTY));
  private final Path newLibraries = newHome.resolve("tenure-server/target/lib");

  @TempDir Path directory;
  @TempDir Path oldHome;
  @AutoClose LocalCluster cluster;
  @AutoClose AdminSession session;
  @AutoClose TenureClient client;
  @AutoClose TransferSender oldSender;
  @AutoClose TransferSender newSender;
  private RollingUpgrade upgrade;

  @BeforeEach
  void startOldCluster() throws IOException {
    PreviousBuild.installBuild(oldHome, newLibraries);
    Path jar = ApplicationJars.writeJar(Inventory.class, directory);
    cluster =
        LocalCluster.open(
            directory.resolve("cluster"),
            LaunchSettings.of(3, jar).withJvmOption("-XX:TieredStopAtLevel=1"));
    startNodes(oldHome);
    session = new AdminSession(cluster.getDescriptor());
    upgrade = new RollingUpgrade(new ClusterOperator(session));
    client = TenureClient.connect(cluster.getDescriptorFile());
    ReleasedCluster.createAccounts(client);
    oldSender = new TransferSender(oldHome.resolve("lib"), cluster.getDescriptorFile(), 0);
    newSender = new TransferSender(newLibraries, cluster.getDescriptorFile(), 500_000);
  }

  @Test
  void clusterServesThroughARollbackAnUpgradeAndItsFinalization() throws Exception {
    LocalNode first = cluster.getNode(0);
    LocalNode last = cluster.getNode(2);
    restartNode(first, newHome);
    restartNode(cluster.getNode(1), newHome);
    restartNode(first, oldHome);
    restartNode(last, newHome);
    assertFinalizationIsRefused("node " + first.getAddress() + " has a build of version 8");

    upgrade.awaitSafeStop(TIMEOUT);
    cluster.stopNode(first);
    assertFinalizationIsRefused("node " + first.getAddress() + " does not answer");
    startNodes(newHome);
    assertThat(runTenure(0, "upgrade", "finalize", "--cluster", cluster.getDescriptorFile()))
        .contains("The active version is 9.");
    assertThat(new ClusterOperator(session).fetchStatus().map().activeVersion()).isEqualTo(9);

    Polling.waitUntil(
        "the directory has format 9",
        () -> Files.exists(last.getDataDirectory().resolve("format-9")));
    upgrade.awaitSafeStop(TIMEOUT);
    cluster.stopNode(last);
    assertOldNodeCannotRejoin(last);

    List<Integer> committedIds = new ArrayList<>(oldSender.finishTransfers());
    committedIds.addAll(newSender.finishTransfers());
    assertThat(ReleasedClusterIT.checkTransfers(client))
        .containsExactlyInAnyOrderElementsOf(committedIds);
  }

  private void assertFinalizationIsRefused(String expectedReason) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade.finalizeUpgrade(TIMEOUT))
        .withMessageContaining(expectedReason);
  }

  private void assertOldNodeCannotRejoin(LocalNode node) throws Exception {
    assertThatIOException().isThrownBy(() -> startNodes(oldHome)).withMessageContaining("format-9");

    node.wipeData();
    runWithHome(oldHome, () -> cluster.launchNodes(List.of(node)));
    String expectedReason = "has a build of version 8, and the cluster requires version 9";
    Polling.waitUntil(
        "the old node is refused",
        () -> Files.readString(node.getLogFile()).contains(expectedReason));
    assertThat(node.getDataDirectory().resolve("map-0")).doesNotExist();
  }

  private void restartNode(LocalNode node, Path home) throws Exception {
    upgrade.awaitSafeStop(TIMEOUT);
    cluster.stopNode(node);
    startNodes(home);
    oldSender.awaitCommit();
    newSender.awaitCommit();
  }

  private void startNodes(Path home) throws IOException {
    runWithHome(home, cluster::startStoppedNodes);
  }

  private void runWithHome(Path home, Launch launch) throws IOException {
    System.setProperty(HOME_PROPERTY, home.toString());
    try {
      launch.launchNodes();
    } finally {
      System.setProperty(HOME_PROPERTY, newHome.toString());
    }
  }

  private interface Launch {
    void launchNodes() throws IOException;
  }
}
