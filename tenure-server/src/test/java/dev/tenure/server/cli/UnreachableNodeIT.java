package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Address;
import dev.tenure.server.Account;
import dev.tenure.server.local.PortReservations;
import dev.tenure.server.security.CredentialsGenerator;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that reach their peers, but that a client could not reach. */
class UnreachableNodeIT {
  @TempDir Path directory;

  @Test
  void nodeThatItsCertificateDoesNotNameRefusesToStart() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 1)) {
      CredentialsGenerator.createCredentials(directory.resolve("secrets"), List.of("localhost"));
      cluster.startAllNodes();

      assertThat(cluster.awaitFailure(0))
          .contains("node.crt", cluster.addresses.getFirst().toString());
    }
  }

  @Test
  void nodeThatListensElsewhereHandsOverItsShards() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 3)) {
      cluster.writeDescriptor(cluster.addresses.subList(0, 2));
      cluster.startNode(0, Map.of());
      cluster.startNode(1, Map.of());
      cluster.startNode(
          2, Map.of("--listen", PortReservations.reserveAddress(directory).toString()));
      cluster.runCommand(0, "found");

      try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
        for (int index = 0; index < 48; index++) {
          assertThat(client.call(client.create(Account::new, "a" + index), Account::deposit, 1L))
              .isEqualTo(1);
        }
      }
    }
  }

  /** The nodes resolve {@code localhost} to the last node's new address, and this JVM does not. */
  @Test
  void clientWithAStaleNameAndOneBadSeedIsServedOnEveryShard() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 3)) {
      cluster.addresses.set(2, new Address("localhost", cluster.addresses.get(2).port()));
      Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 localhost\n");
      cluster.writeDescriptor(cluster.addresses.subList(0, 2));
      for (int index = 0; index < 3; index++) {
        cluster.startNode(index, Map.of("-Djdk.net.hosts.file", hostsFile.toString()));
      }
      cluster.runCommand(0, "found");
      cluster.awaitHealth();
      // The first node fails the handshake under this spelling of its address.
      Address badSeed = new Address("localhost", cluster.addresses.get(0).port());
      cluster.writeDescriptor(List.of(badSeed, cluster.addresses.get(1)));

      for (int clientIndex = 0; clientIndex < 8; clientIndex++) {
        try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
          for (int index = 0; index < 6; index++) {
            Ref<Account> account = client.create(Account::new, clientIndex + "-" + index);
            assertThat(client.call(account, Account::deposit, 1L)).isEqualTo(1);
          }
        }
      }
    }
  }
}
