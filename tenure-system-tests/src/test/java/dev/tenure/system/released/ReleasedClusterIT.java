package dev.tenure.system.released;

import static dev.tenure.system.Commands.runTenure;
import static dev.tenure.system.released.ReleasedCluster.INVENTORY;
import static dev.tenure.system.released.ReleasedCluster.LEDGER;
import static dev.tenure.system.released.ReleasedCluster.NODE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.PortReservations;
import dev.tenure.server.security.CredentialsGenerator;
import dev.tenure.server.storage.BootMarker;
import dev.tenure.system.released.Inventory.Statement;
import dev.tenure.system.released.ReleasedCluster.Expectations;
import dev.tenure.transport.ClusterDescriptor;
import dev.tenure.transport.ClusterDescriptor.NodeEntry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * Opens, with the usual commands, what the real nodes of each release left when they were killed
 * under load. A failure means that an upgrade would lose data: make the new code read the old
 * format, and never rewrite a fixture.
 */
@Timeout(600)
class ReleasedClusterIT {
  @TempDir Path directory;

  static Stream<Path> listFixtures() throws IOException {
    try (Stream<Path> fixtures = Files.list(ReleasedCluster.FIXTURES)) {
      return fixtures
          .sorted()
          .map(path -> path.resolve(ReleasedCluster.DIRECTORY))
          .toList()
          .stream();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void clusterStartsFromTheDataDirectories(Path fixture) throws Exception {
    Expectations expected = extractFixture(fixture);
    CredentialsGenerator.createCredentials(directory.resolve("credentials"), List.of());
    Path descriptor = directory.resolve("cluster.json");
    try (FileChannel _ = ReleasedCluster.lockPorts()) {
      for (Address address : ClusterDescriptor.read(descriptor).getAddresses()) {
        BootMarker.delete(address); // It describes the directories of an earlier run.
      }
      try {
        startCluster();
        List<Integer> committedIds = new ArrayList<>(expected.acknowledgedTransferIds());
        try (TenureClient client = TenureClient.connect(descriptor)) {
          expected
              .unknownTransferIds()
              .forEach((requestId, transferId) -> {
                Outcome<Void> outcome = client.lookUpOutcome(requestId).join();
                assertThat(outcome).isInstanceOfAny(Outcome.Committed.class, Outcome.Refused.class);
                if (outcome instanceof Outcome.Committed) {
                  committedIds.add(transferId);
                }
              });
          assertThat(checkTransfers(client)).containsExactlyInAnyOrderElementsOf(committedIds);
          checkState(client, descriptor, expected);
        }
        runTenure(0, "upgrade", "finalize", "--cluster", descriptor);
        // The directories now mix the released format with the current one.
        runTenure(0, "cluster", "stop", "--data", directory);
        startCluster();
        try (TenureClient client = TenureClient.connect(descriptor)) {
          assertThat(checkTransfers(client)).hasSize(committedIds.size() + 1);
        }
      } finally {
        runTenure(0, "cluster", "stop", "--data", directory);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void clusterIsRestoredFromTheBackup(Path fixture) throws Exception {
    Expectations expected = extractFixture(fixture);
    LaunchSettings settings =
        LaunchSettings.of(1, directory.resolve(ReleasedCluster.JAR_FILE))
            .withNodeOption("--shards", String.valueOf(2 * NODE_COUNT));
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("restored"), settings)) {
      Path descriptor = cluster.getDescriptorFile();
      runTenure(
          0, "restore", "--cluster", descriptor, fixture.resolve(ReleasedCluster.BACKUP_FILE));
      try (TenureClient client = TenureClient.connect(descriptor)) {
        assertThat(checkTransfers(client)).containsAll(expected.backupTransferIds());
        checkState(client, descriptor, expected);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void dataDirectoriesOpenAtOtherAddressesOnlyAfterAnAddressChange(Path fixture) throws Exception {
    Expectations expected = extractFixture(fixture);
    Path credentials = directory.resolve("credentials");
    CredentialsGenerator.createCredentials(credentials, List.of());
    Path descriptor = directory.resolve("cluster.json");
    List<Address> oldAddresses = ClusterDescriptor.read(descriptor).getAddresses();
    List<NodeEntry> nodes = new ArrayList<>();
    List<String> changes = new ArrayList<>();
    for (Address oldAddress : oldAddresses) {
      Address address = PortReservations.reserveAddress(directory);
      nodes.add(
          new NodeEntry(
              nodes.size(), address, PortReservations.reserveAddress(directory), 0, null));
      changes.add(oldAddress + "=" + address);
    }
    Path firstData = directory.resolve("node-0");
    String[] files = firstData.toFile().list();
    Address mistypedAddress = nodes.getFirst().address();
    assertThat(
            runTenure(
                1,
                "node",
                "--address",
                mistypedAddress,
                "--data",
                firstData,
                "--credentials",
                credentials,
                "--app",
                directory.resolve(ReleasedCluster.JAR_FILE)))
        .contains(oldAddresses.getFirst().toString(), "--address is " + mistypedAddress);
    assertThat(firstData.toFile().list()).containsExactlyInAnyOrder(files);

    try (FileChannel _ = ReleasedCluster.lockPorts()) {
      for (int index = 0; index < NODE_COUNT; index++) {
        BootMarker.delete(oldAddresses.get(index));
        Path output = directory.resolve("node-" + index);
        Path data = Files.move(output, directory.resolve("old-" + index));
        Stream<Object> options =
            Stream.of(
                "change-address",
                "--address",
                oldAddresses.get(index),
                "--data",
                data,
                "--output",
                output);
        runTenure(0, Stream.concat(options, changes.stream()).toArray());
      }
    }
    new ClusterDescriptor(nodes, credentials, ClusterMap.NO_CLUSTER).write(descriptor);

    try {
      startCluster();
      try (TenureClient client = TenureClient.connect(descriptor)) {
        assertThat(checkTransfers(client)).containsAll(expected.acknowledgedTransferIds());
        checkState(client, descriptor, expected);
      }
    } finally {
      runTenure(0, "cluster", "stop", "--data", directory);
    }
  }

  private Expectations extractFixture(Path fixture) throws IOException {
    try (FileSystem zip =
        FileSystems.newFileSystem(fixture.resolve(ReleasedCluster.CLUSTER_FILE))) {
      ReleasedCluster.copyTree(zip.getPath("/"), directory);
    }
    return JsonMapper.shared()
        .readValue(fixture.resolve(ReleasedCluster.EXPECTATIONS_FILE), Expectations.class);
  }

  private void startCluster() throws IOException {
    Path jar = directory.resolve(ReleasedCluster.JAR_FILE);
    runTenure(0, "cluster", "start", "--nodes", NODE_COUNT, "--app", jar, "--data", directory);
  }

  /** Checks that each transfer is atomic and has one receipt, and returns their ids. */
  static List<Integer> checkTransfers(TenureClient client) throws InterruptedException {
    while (true) {
      List<Statement> statements =
          IntStream.range(0, ReleasedCluster.ACCOUNT_COUNT)
              .mapToObj(index ->
                  client.call(ReleasedCluster.getAccount(index), Inventory.Account::getStatement))
              .toList();
      assertThat(statements.stream().mapToLong(Statement::balance).sum()).isZero();
      List<Integer> sides =
          statements.stream().flatMap(each -> each.transfers().stream()).sorted().toList();
      List<Integer> receipts =
          statements.stream().flatMap(each -> each.receipts().stream()).sorted().toList();
      if (2 * receipts.size() >= sides.size()) {
        assertThat(receipts).doesNotHaveDuplicates();
        assertThat(sides).isEqualTo(receipts.stream().flatMap(id -> Stream.of(id, id)).toList());
        return receipts;
      }
      Thread.sleep(100);
    }
  }

  private static void checkState(TenureClient client, Path descriptor, Expectations expected)
      throws IOException, InterruptedException {
    assertThat(client.call(INVENTORY, Inventory::describeState)).isEqualTo(expected.state());
    assertThat(runTenure(0, "dead-letters", "list", "--cluster", descriptor))
        .containsOnlyOnce("incrementRevision")
        .contains("Part/missing");

    assertThat(client.withIdempotencyKey("committed").call(INVENTORY, Inventory::addAmount, 20))
        .isEqualTo(13);
    assertThat(client.call(INVENTORY, Inventory::addAmount, 1)).isEqualTo(14);
    assertThatThrownBy(
            () -> client.withIdempotencyKey("rejected").call(INVENTORY, Inventory::addAmount, -4))
        .isInstanceOfSatisfying(
            Inventory.ShortageException.class, e -> assertThat(e.missingCount).isEqualTo(4))
        .hasMessage("short by 4");

    while (client.call(INVENTORY, Inventory::getTimerAmount) == 0) {
      Thread.sleep(100);
    }
    assertThat(client.call(INVENTORY, Inventory::getTimerAmount)).isEqualTo(1_000);
    assertThat(client.call(INVENTORY, Inventory::cancelDistantTimer)).isTrue();
    assertThat(client.call(INVENTORY, Inventory::extendCollections))
        .containsExactly(1, 4, 4, 2, 6, 1);

    // The write recalls the stored copies of the multiplier, so the next transfer moves nothing.
    client.call(LEDGER, Inventory.Ledger::setMultiplier, 0L);
    int transferId = 1_000_000;
    long balance = readBalance(client, transferId);
    ReleasedCluster.submitTransfer(client, transferId).join().getOrThrow();
    assertThat(readBalance(client, transferId)).isEqualTo(balance);
  }

  private static long readBalance(TenureClient client, int index) {
    return client
        .call(ReleasedCluster.getAccount(index), Inventory.Account::getStatement)
        .balance();
  }
}
