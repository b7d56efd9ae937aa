package dev.tenure.system.backup;

import static dev.tenure.system.backup.SimulatedBackups.restoreBackup;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.system.deployment.ForcedRecoveries;
import dev.tenure.testkit.SimulatedCluster;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RepeatedRestoreTest {
  private static final CodeBundle BUNDLE =
      CodeBundle.of(ApplicationJars.readClassFiles(Bank.class));

  @Test
  void shardThatWasRecoveredEmptyIsNotReloadedBesideShardsThatHaveServed() throws IOException {
    SimulatedCluster original = ForcedRecoveries.createBuilder(BUNDLE).start();
    String accountId = ForcedRecoveries.findId(Bank.Account.class.getName(), "a", 1);
    original.getClient().create(Bank.Account::new, accountId);
    byte[] backup = takeBackup(original, new SimulatedConnection(original));
    SimulatedCluster cluster = ForcedRecoveries.createBuilder(BUNDLE).start();
    restoreBackup(cluster, new SimulatedConnection(cluster), backup);
    ForcedRecoveries.recoverWithout(cluster, 1, /* isSurvivorEmpty= */ true, () -> {});
    cluster.runUntilSettled();

    assertThatIOException()
        .isThrownBy(() -> restoreBackup(cluster, new SimulatedConnection(cluster), backup))
        .withMessageContaining("shards [1] have lost their data");
  }
}
