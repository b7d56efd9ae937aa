package dev.tenure.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.admin.AdminClient;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.server.Account;
import dev.tenure.server.TestApplication;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterIT {
  @TempDir Path directory;

  @Test
  void keepsDataThroughEachFault() throws IOException {
    LaunchSettings settings = LaunchSettings.of(3, TestApplication.writeJar(directory));
    try (LocalCluster cluster = LocalCluster.start(directory, settings);
        TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
      Ref<Account> account = client.create(Account::new, "a");
      assertThat(client.call(account, Account::deposit, 1L)).isEqualTo(1);

      cluster.getNode(0).pause();
      assertThat(answersWithin(cluster, 0, Duration.ofSeconds(1))).isFalse();
      cluster.getNode(0).resume();
      assertThat(answersWithin(cluster, 0, Duration.ofSeconds(30))).isTrue();

      cluster.getNode(1).wipeData();
      assertThat(cluster.getNode(1).getDataDirectory()).doesNotExist();
      cluster.startNode(cluster.getNode(1));

      cluster.stopNode(cluster.getNode(2));
      assertThat(cluster.getNode(2).getLogFile()).content().contains("is stopping");
      for (LocalNode node : cluster.getNodes()) {
        node.simulateReboot();
      }
      assertThat(cluster.startStoppedNodes()).hasSize(3);

      assertThat(cluster.addNodes(1)).singleElement().matches(LocalNode::isRunning);
      assertThat(client.call(account, Account::deposit, 1L)).isEqualTo(2);
    }
  }

  @Test
  void nodeWithoutALeaderKeepsRunningAfterTheReadinessTimeout() throws IOException {
    LaunchSettings settings = LaunchSettings.of(3, TestApplication.writeJar(directory));
    try (LocalCluster cluster = LocalCluster.start(directory, settings)) {
      cluster.killAllNodes();
      cluster.getNode(0).wipeData();

      assertThatIOException()
          .isThrownBy(() -> cluster.startNodes(List.of(cluster.getNode(0)), Duration.ZERO))
          .withMessageContainingAll("1 nodes are not ready", "tenure recover");

      assertThat(cluster.getNode(0).isRunning()).isTrue();
    }
  }

  @Test
  void foundsNoSecondClusterWhenEveryDataDirectoryIsGone() throws IOException {
    LaunchSettings settings = LaunchSettings.of(1, TestApplication.writeJar(directory));
    try (LocalCluster cluster = LocalCluster.start(directory, settings)) {
      cluster.getNode(0).wipeData();

      assertThatIOException()
          .isThrownBy(() -> LocalCluster.start(directory, settings))
          .withMessageContaining(
              "holds cluster " + ClusterMap.formatClusterId(cluster.getDescriptor().clusterId()));
    }
  }

  @Test
  void emptyFounderJoinsTheClusterThatDrainedIt() throws IOException {
    LaunchSettings settings = LaunchSettings.of(1, TestApplication.writeJar(directory));
    try (LocalCluster cluster = LocalCluster.start(directory, settings);
        AdminSession session = new AdminSession(cluster.getDescriptor())) {
      LocalNode founder = cluster.getNode(0);
      try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
        client.call(client.create(Account::new, "a"), Account::deposit, 5L);
      }
      cluster.addNodes(3);
      ClusterOperator operator = new ClusterOperator(session);
      operator.editMap(new MapEditRequest.SetDraining(List.of(founder.getAddress()), true));
      operator.awaitStatus(
          "the drain",
          Duration.ofMinutes(2),
          status -> status.map().findMember(founder.getAddress()) == null);
      founder.wipeData();

      cluster.startStoppedNodes();

      try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
        assertThat(client.call(Ref.of(Account.class, "a"), Account::deposit, 0L)).isEqualTo(5);
      }
    }
  }

  @Test
  void copyOfARunningClusterNeitherUsesNorStopsTheOriginal(@TempDir Path copyDirectory)
      throws IOException {
    LaunchSettings settings = LaunchSettings.of(1, TestApplication.writeJar(directory));
    try (LocalCluster original = LocalCluster.start(directory, settings)) {
      original.killAllNodes();
      assertThat(
              new ProcessBuilder("cp", "-a", directory + "/.", copyDirectory.toString())
                  .start()
                  .onExit()
                  .join()
                  .exitValue())
          .isZero();
      original.startStoppedNodes();
      Files.copy(
          original.getDescriptorFile(),
          copyDirectory.resolve("cluster.json"),
          StandardCopyOption.REPLACE_EXISTING);

      try (LocalCluster copy = LocalCluster.openExisting(copyDirectory)) {
        assertThatIOException()
            .isThrownBy(copy::startStoppedNodes)
            .withMessageContainingAll("node 0", "exited");
      }

      assertThat(original.getNode(0).isRunning()).isTrue();
    }
  }

  @Test
  void reportsOutputOfNodeThatFailsToStart() {
    LaunchSettings settings = LaunchSettings.of(1, directory.resolve("missing.jar"));
    assertThatIOException()
        .isThrownBy(() -> LocalCluster.start(directory, settings))
        .withMessageContainingAll("node 0", "exited", "missing.jar");
  }

  private static boolean answersWithin(LocalCluster cluster, int id, Duration timeout) {
    try (AdminSession session = new AdminSession(cluster.getDescriptor())) {
      return session
          .sendToNode(
              cluster.getNode(id).getAddress(),
              NodeStatus.COMMAND,
              AdminClient.NO_ARGUMENTS,
              timeout)
          .join()
          .isSuccess();
    }
  }
}
