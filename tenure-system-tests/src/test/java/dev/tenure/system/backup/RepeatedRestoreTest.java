package dev.tenure.system.backup;

import static dev.tenure.system.backup.SimulatedBackups.restoreBackup;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.commit.RestoreMarker.Phase;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.system.deployment.ForcedRecoveries;
import dev.tenure.testkit.SimulatedCluster;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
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

  @Test
  void partlyLoadedShardIsReloadedBesideOneThatWasRecoveredEmpty() throws IOException {
    SimulatedCluster original = startThreeShards();
    byte[] backup = takeBackup(original, new SimulatedConnection(original));
    SimulatedCluster cluster = startThreeShards();
    SimulatedConnection connection = new SimulatedConnection(cluster);
    ClusterConnection interrupted =
        connection.withFilter((name, commands) ->
            readMarker(cluster, 1).phase() == Phase.LOADING
                ? new TreeMap<>(Map.of(1, AdminResult.ofFailure("interrupted")))
                : connection.runCommand(name, commands));
    assertThatIOException().isThrownBy(() -> restoreBackup(cluster, interrupted, backup));
    ForcedRecoveries.rollBackShard(
        cluster,
        1,
        /* isSurvivorEmpty= */ false,
        () -> {
          assertThatNoException().isThrownBy(() -> restoreBackup(cluster, connection, backup));
          ForcedRecoveries.recoverWithout(cluster, 2, /* isSurvivorEmpty= */ true, () -> {});
        });

    assertThatIOException()
        .isThrownBy(() -> restoreBackup(cluster, connection, backup))
        .withMessageContaining("shards [2] have lost their data");
    connection.reconcileShards();

    assertThat(readMarker(cluster, 1).digest()).isEqualTo(readMarker(cluster, 0).digest());
    assertThat(readMarker(cluster, 2).digest()).isEmpty();
    for (int index = 0; index < 20; index++) {
      cluster.getClient().create(Bank.Account::new, "a" + index);
    }
  }

  private static SimulatedCluster startThreeShards() {
    return ForcedRecoveries.createBuilder(BUNDLE)
        .setNodeCount(9)
        .configureNodes(config -> config.setShardCount(3))
        .start();
  }

  private static RestoreMarker readMarker(SimulatedCluster cluster, int shard) {
    return RestoreMarker.readFrom(
        cluster.awaitLeader(shard).getNode().getShardHost().getStore(shard));
  }
}
