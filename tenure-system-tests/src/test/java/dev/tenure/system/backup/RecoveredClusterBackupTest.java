package dev.tenure.system.backup;

import static dev.tenure.client.TenureClient.asContext;
import static dev.tenure.system.backup.SimulatedBackups.restoreBackup;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.system.deployment.ForcedRecoveries;
import dev.tenure.testkit.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveredClusterBackupTest {
  private static final CodeBundle BUNDLE =
      CodeBundle.of(ApplicationJars.readClassFiles(Bank.class));
  private static final Ref<Bank> BANK = Ref.of(Bank.class, "bank");
  private static final int ACCOUNT_COUNT = 8;

  private int transferCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void backupOfARecoveredClusterIsRestoredAndRecoveredAgain(int shard) throws IOException {
    SimulatedCluster cluster = startCluster(0);
    cluster.getClient().create(Bank::new, "bank", ACCOUNT_COUNT);
    for (int round = 1; round <= 2; round++) {
      sendTransfers(cluster);
      assertThat(
              ForcedRecoveries.recoverWithout(
                  cluster, shard, /* isSurvivorEmpty= */ false, () -> {}))
          .isEmpty();
      sendTransfers(cluster);
      List<Bank.Statement> expected = readStatements(cluster);
      byte[] backup = takeBackup(cluster, new SimulatedConnection(cluster));

      cluster = startCluster(round);
      restoreBackup(cluster, new SimulatedConnection(cluster), backup);

      assertThat(readStatements(cluster)).isEqualTo(expected);
      assertThat(expected).flatMap(Bank.Statement::receipts).hasSize(transferCount);
      cluster.checkInvariants();
    }
  }

  private void sendTransfers(SimulatedCluster cluster) {
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      cluster
          .getClient()
          .call(
              BANK,
              Bank::transferMoney,
              asContext(getAccount(index)),
              asContext(getAccount((index + 1) % ACCOUNT_COUNT)),
              ++transferCount);
    }
    cluster.runFor(Duration.ofSeconds(1));
    cluster.runUntilSettled();
  }

  private static List<Bank.Statement> readStatements(SimulatedCluster cluster) {
    return IntStream.range(0, ACCOUNT_COUNT)
        .mapToObj(index -> cluster.getClient().call(getAccount(index), Bank.Account::getStatement))
        .toList();
  }

  private static Ref<Bank.Account> getAccount(int index) {
    return Ref.of(Bank.Account.class, "account" + index);
  }

  private static SimulatedCluster startCluster(long seed) {
    return ForcedRecoveries.createBuilder(BUNDLE)
        .setSeed(seed)
        .configureNodes(config -> config.setPlacement(PlacementPolicy.SCATTER))
        .start();
  }
}
