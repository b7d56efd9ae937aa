package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.server.Account;
import dev.tenure.server.TestApplication;
import dev.tenure.server.local.PortReservations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Operators' mistakes with addresses, data directories and founding, on real processes. */
class ClusterIdentityIT {
  @TempDir Path directory;

  @Test
  void nodeExitsOnTheDirectoryOfAnotherAddressAndChangesNothing() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 1)) {
      cluster.foundCluster();
      cluster.awaitHealth();
      Ref<Account> account;
      try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
        account = client.create(Account::new, "a");
        client.call(account, Account::deposit, 5L);
      }
      cluster.killNode(0);
      Map<Path, Integer> checksums = computeChecksums(directory.resolve("node-0"));
      String otherAddress = PortReservations.reserveAddress(directory).toString();

      cluster.startNode(0, Map.of("--address", otherAddress));

      assertThat(cluster.awaitFailure(0))
          .contains(otherAddress, cluster.addresses.getFirst().toString(), cluster.getClusterId());
      assertThat(computeChecksums(directory.resolve("node-0"))).isEqualTo(checksums);
      cluster.startAllNodes();
      cluster.awaitHealth();
      try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
        assertThat(client.call(account, Account::deposit, 0L)).isEqualTo(5);
      }
    }
  }

  @Test
  void clusterThatIsFoundedAgainServesNoClientOrBackupOfTheFirst() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 1)) {
      cluster.foundCluster();
      cluster.awaitHealth();
      String firstId = cluster.getClusterId();
      cluster.writeDescriptor(cluster.addresses);
      try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
        Ref<Account> account = client.create(Account::new, "a");
        cluster.runCommand(0, "status");
        assertThat(cluster.getClusterId()).isEqualTo(firstId);
        Path firstDescriptor =
            Files.copy(cluster.getDescriptorFile(), directory.resolve("first.json"));

        Files.move(directory.resolve("node-0"), directory.resolve("unmounted"));
        assertThat(cluster.awaitFailure(0)).contains("was deleted or replaced");
        cluster.startAllNodes();
        assertThat(cluster.runCommand(1, "found")).contains(firstId, "cluster_id");
        // This request keeps a connection to the node open while it has no cluster.
        var earlyOutcome = client.submit(account, Account::deposit, 1L);
        cluster.writeDescriptor(cluster.addresses);
        cluster.runCommand(0, "found");
        cluster.awaitHealth();

        assertThat(client.submit(account, Account::deposit, 1L).join())
            .isInstanceOf(Outcome.Refused.class)
            .asString()
            .contains("another cluster", firstId, cluster.getClusterId());
        assertThat(earlyOutcome.join())
            .isInstanceOfAny(Outcome.Refused.class, Outcome.Unknown.class);
        assertThat(Launcher.runCommand(directory, 1, "backup --cluster first.json file"))
            .contains(firstId, cluster.getClusterId());
        assertThatThrownBy(() -> TenureClient.connect(firstDescriptor))
            .hasMessageContaining("another cluster");
      }
    }
  }

  @Test
  void foundsAlthoughTheDescriptorListsANodeThatJoinsLater() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 1)) {
      cluster.writeDescriptor(
          List.of(PortReservations.reserveAddress(directory), cluster.addresses.getFirst()));
      cluster.startAllNodes();

      assertThat(cluster.runCommand(0, "found"))
          .contains("Founded cluster " + cluster.getClusterId());
    }
  }

  @Test
  void foundingNamesEveryDifferenceBetweenTheInitialNodes() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 2)) {
      Path otherJar =
          TestApplication.writeJar(
              Files.createDirectory(directory.resolve("other")),
              List.of(Account.class, Ticket.class));
      cluster.writeDescriptor(cluster.addresses);
      cluster.startNode(0, Map.of("--app", otherJar.toString()));
      cluster.startNode(1, Map.of("--shards", "9"));

      assertThat(cluster.runCommand(1, "found"))
          .contains(
              cluster.addresses.get(1) + " has 9 shards and application jar",
              cluster.addresses.get(0) + " has 2 shards per loop and application jar");
    }
  }

  private static Map<Path, Integer> computeChecksums(Path dataDirectory) throws IOException {
    Map<Path, Integer> checksums = new TreeMap<>();
    try (Stream<Path> files = Files.list(dataDirectory)) {
      for (Path file : files.toList()) {
        checksums.put(file, Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return checksums;
  }
}
