package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Address;
import dev.tenure.server.Account;
import dev.tenure.server.local.PortReservations;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeAddressIT {
  private static final int ACCOUNT_COUNT = 12;

  @TempDir Path directory;

  /** One node gets a new address, one takes over that node's old one, and one keeps its own. */
  @Test
  void clusterKeepsItsDataAtNewAddresses() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 3)) {
      cluster.foundCluster();
      cluster.awaitHealth();
      try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
        for (int index = 0; index < ACCOUNT_COUNT; index++) {
          client.call(client.create(Account::new, "a" + index), Account::deposit, (long) index);
        }
      }
      List<Address> old = List.copyOf(cluster.addresses);
      cluster.addresses.set(0, PortReservations.reserveAddress(directory));
      cluster.addresses.set(1, old.get(0));
      String changes =
          "%s=%s %s=%s".formatted(old.get(0), cluster.addresses.get(0), old.get(1), old.get(0));
      assertThat(changeAddress(1, 0, old.get(0), changes)).contains("in use by another process");
      cluster.close();
      assertThat(changeAddress(1, 0, old.get(0), old.get(0) + "=" + old.get(1)))
          .contains("the same address");
      assertThat(changeAddress(1, 0, old.get(1), changes))
          .contains("belongs to node " + old.get(0));

      List<String> outputs = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        outputs.add(changeAddress(0, index, old.get(index), changes));
      }
      for (int index = 0; index < 3; index++) {
        cluster.startNode(index, Map.of("--data", "new-" + index));
      }
      cluster.writeDescriptor(cluster.addresses);
      cluster.awaitHealth();
      cluster.runCommand(0, "status");

      assertThat(outputs).allMatch(output -> output.contains(cluster.getClusterId()));
      cluster.killNode(2);
      try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
        for (int index = 0; index < ACCOUNT_COUNT; index++) {
          assertThat(client.call(Ref.of(Account.class, "a" + index), Account::deposit, 1L))
              .isEqualTo(index + 1);
        }
      }
    }
  }

  private String changeAddress(int expectedExitCode, int index, Address address, String changes)
      throws Exception {
    return Launcher.runCommand(
        directory,
        expectedExitCode,
        "change-address --address %s --data node-%d --output new-%d %s"
            .formatted(address, index, index, changes));
  }
}
