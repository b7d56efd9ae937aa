package dev.tenure.system.backup;

import static dev.tenure.client.TenureClient.asContext;
import static dev.tenure.system.backup.SimulatedBackups.restoreBackup;
import static dev.tenure.system.backup.SimulatedBackups.startEmptyCluster;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.DuplicateContextException;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.request.Caller;
import dev.tenure.core.value.StoredNames;
import dev.tenure.system.backup.Stock.Buyer;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.scenario.SplitCounters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Like {@link StoredFormatTest}, for what exists since format 7: added shards, a split counter,
 * one-phase commits, an index and a named token.
 */
class StoredGrowthTest {
  private static final String DIRECTORY = "growth";
  private static final String DATA_FILE = "data-directories.zip";
  private static final String BACKUP_FILE = "cluster.backup";
  private static final Ref<Stock> STOCK = Ref.of(Stock.class, "stock");
  private static final int NODE_COUNT = 3;
  private static final int BUYER_COUNT = 40;

  @TempDir Path workDirectory;

  static Stream<Path> listFixtures() throws IOException {
    return StoredFormatTest.listFixtures()
        .map(fixture -> fixture.resolve(DIRECTORY))
        .filter(Files::isDirectory);
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void dataDirectoriesHaveTheState(Path fixture) throws IOException {
    SimulatedCluster cluster = startEmptyCluster(NODE_COUNT, 2);
    GrownClusterBackupTest.addShards(cluster); // The simulator keeps this cluster's shard count.
    DiskArchives.importDisks(cluster, fixture.resolve(DATA_FILE), workDirectory);
    checkState(cluster, List.of("shop"));
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void backupHasTheState(Path fixture) throws IOException {
    SimulatedCluster cluster = startEmptyCluster(NODE_COUNT, 3);
    GrownClusterBackupTest.addShards(cluster);
    cluster.runUntilSettled();
    restoreBackup(
        cluster,
        new SimulatedConnection(cluster),
        Files.readAllBytes(fixture.resolve(BACKUP_FILE)));
    checkState(cluster, /* expectedTokenNames= */ List.of());
  }

  static void writeFixture(Path parent, Path workDirectory) throws IOException {
    Path fixture = Files.createDirectory(parent.resolve(DIRECTORY));
    SimulatedCluster cluster =
        SimulatedBackups.startCluster(
            Stock.class, NODE_COUNT, 1, ProtocolOptions.DEFAULT.withOnePhaseBusyPercent(0));
    TenureClient client = cluster.connectWithToken("shop", "seller");
    client.create(Stock::new, STOCK.getId());
    for (int index = 0; index < BUYER_COUNT; index++) {
      client.call(
          STOCK, Stock::addBuyer, asContext(client.create(Buyer::new, "b" + index, "e" + index)));
    }
    GrownClusterBackupTest.addShards(cluster);
    cluster.runFor(Duration.ofSeconds(10));
    SplitCounters.splitCounter(
        cluster, StoredNames.getContextKey(STOCK), "sold", 0, Stock.LIMIT - 1);
    for (int index = 0; index < 5 * BUYER_COUNT; index++) {
      sellItems(client, index % BUYER_COUNT, 1);
    }
    assertThat(cluster.getCounters())
        .extractingByKeys(
            "placement.contexts_redistributed", "coordinator.one_phase_commits", "shares.uses")
        .allMatch(count -> count > 0);
    Files.write(
        fixture.resolve(BACKUP_FILE), takeBackup(cluster, new SimulatedConnection(cluster)));
    assertThat(SplitCounters.listSplitContexts(cluster)).hasSize(1);
    DiskArchives.exportDisks(cluster, fixture.resolve(DATA_FILE), workDirectory);
  }

  private static void checkState(SimulatedCluster cluster, List<String> expectedTokenNames) {
    var connection = cluster.addClient();
    TenureClient client = new TenureClient(connection).withRetries(Duration.ofMinutes(1));
    int soldCount = 5 * BUYER_COUNT;
    assertThat(client.call(STOCK, Stock::countItems)).containsExactly(soldCount, soldCount);
    for (int index = 0; index < BUYER_COUNT; index++) {
      assertThat(client.findContexts(Buyer.class, "email", "e" + index).map(Ref::getId))
          .containsExactly("b" + index);
    }
    assertThatThrownBy(() -> client.create(Buyer::new, "other", "e0"))
        .isInstanceOf(DuplicateContextException.class);
    sellItems(client, 0, Stock.LIMIT - soldCount);
    assertThatThrownBy(() -> sellItems(client, 1, 1)).hasMessage("sold out");
    assertThat(cluster.await(connection.getTokenRegistry().listCallers()))
        .extracting(Caller::name)
        .isEqualTo(expectedTokenNames);
    cluster.checkInvariants();
  }

  private static void sellItems(TenureClient client, int buyerIndex, int count) {
    client.call(STOCK, Stock::sellItems, asContext(Ref.of(Buyer.class, "b" + buyerIndex)), count);
  }
}
