package dev.tenure.system.released;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The layout of a fixture that real node processes wrote, and the names of its contexts. */
final class ReleasedCluster {
  static final Path FIXTURES = Path.of("src/test/fixtures");
  static final String DIRECTORY = "processes";
  static final String CLUSTER_FILE = "cluster-directory.zip";
  static final String BACKUP_FILE = "cluster.backup";
  static final String EXPECTATIONS_FILE = "expectations.json";
  static final String JAR_FILE = "inventory.jar";

  static final Ref<Inventory> INVENTORY = Ref.of(Inventory.class, "inventory");
  static final Ref<Inventory.Ledger> LEDGER = Ref.of(Inventory.Ledger.class, "ledger");
  static final int NODE_COUNT = 3;
  static final int ACCOUNT_COUNT = 24;

  /**
   * What the clients of the cluster were told.
   *
   * @param backupTransferIds the transfers that were acknowledged before the backup started
   * @param unknownTransferIds by request id, the transfers that were in flight at the kill
   */
  record Expectations(
      String state,
      List<Integer> backupTransferIds,
      List<Integer> acknowledgedTransferIds,
      Map<String, Integer> unknownTransferIds) {}

  private ReleasedCluster() {}

  /** Excludes other users of the fixtures' ports, which the stored cluster map fixes. */
  static FileChannel lockPorts() throws IOException {
    FileChannel channel =
        FileChannel.open(
            Path.of(System.getProperty("java.io.tmpdir"), "tenure-released-cluster.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  static void createAccounts(TenureClient client) {
    client.create(Inventory.Ledger::new, "ledger");
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      client.call(
          LEDGER,
          Inventory.Ledger::addAccount,
          TenureClient.asContext(client.create(Inventory.Account::new, String.valueOf(index))));
    }
  }

  static Ref<Inventory.Account> getAccount(int index) {
    return Ref.of(Inventory.Account.class, String.valueOf(index % ACCOUNT_COUNT));
  }

  static CompletableFuture<Outcome<Void>> submitTransfer(TenureClient client, int transferId) {
    return client.submit(
        LEDGER,
        Inventory.Ledger::transferMoney,
        TenureClient.asContext(getAccount(transferId)),
        TenureClient.asContext(getAccount(transferId + 1 + transferId % 7)),
        transferId);
  }

  /** Copies the files beneath {@code source}, which may be in another file system. */
  static void copyTree(Path source, Path destination) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        Path copy = destination.resolve(source.relativize(file).toString());
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy);
      }
    }
  }
}
