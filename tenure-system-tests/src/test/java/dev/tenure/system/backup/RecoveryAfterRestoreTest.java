package dev.tenure.system.backup;

import static dev.tenure.system.backup.SimulatedBackups.restoreBackup;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.ClusterConnection;
import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.commit.RestoreMarker.Phase;
import dev.tenure.core.deployment.ApplicationKeys;
import dev.tenure.core.deployment.ApplicationVersion;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.system.deployment.ForcedRecoveries;
import dev.tenure.system.deployment.first.Journal;
import dev.tenure.testkit.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shard 0 is recovered from a replica that has missed all or part of a restore. */
class RecoveryAfterRestoreTest {
  private static final CodeBundle RESTORED_BUNDLE =
      CodeBundle.of(ApplicationJars.readClassFiles(Bank.class));

  private final SimulatedCluster cluster =
      ForcedRecoveries.createBuilder(CodeBundle.of(ApplicationJars.readClassFiles(Journal.class)))
          .start();
  private final SimulatedConnection connection = new SimulatedConnection(cluster);
  private byte[] backup;

  @BeforeEach
  void createBackup() throws IOException {
    SimulatedCluster original = ForcedRecoveries.createBuilder(RESTORED_BUNDLE).start();
    backup = takeBackup(original, new SimulatedConnection(original));
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "FENCED"})
  void everyShardServesTheRestoredApplication(Phase survivorPhase) {
    recoverFromReplicaIn(survivorPhase);

    assertRestoredApplicationServes();
  }

  @Test
  void partlyLoadedShardIsReconciledOnlyAfterARepeatedRestore() throws IOException {
    assertThatThrownBy(() -> recoverFromReplicaIn(Phase.LOADING))
        .hasMessageContaining("shard 0 holds only part of a backup");

    restoreBackup(cluster, connection, backup);
    connection.reconcileShards();

    assertRestoredApplicationServes();
  }

  private void recoverFromReplicaIn(Phase phase) {
    ClusterConnection interrupted =
        connection.withFilter((name, commands) ->
            RestoreMarker.readFrom(getStore(0)).phase() == phase
                ? new TreeMap<>(Map.of(0, AdminResult.ofFailure("interrupted")))
                : connection.runCommand(name, commands));
    assertThatThrownBy(() -> restoreBackup(cluster, interrupted, backup))
        .hasMessageContaining("interrupted");
    ForcedRecoveries.recoverWithout(
        cluster,
        0,
        /* isSurvivorEmpty= */ false,
        () -> {
          try {
            restoreBackup(cluster, connection, backup);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private void assertRestoredApplicationServes() {
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      byte[] version =
          getStore(shard).getValue(SystemContexts.APPLICATION, ApplicationKeys.VERSION);
      assertThat(ApplicationVersion.decode(version).digest())
          .isEqualTo(RESTORED_BUNDLE.getDigest());
      String id = ForcedRecoveries.findId(Bank.Account.class.getName(), "a", shard);
      cluster.getClient().create(Bank.Account::new, id);
    }
  }

  private UnitStore getStore(int shard) {
    return cluster.awaitLeader(shard).getNode().getShardHost().getStore(shard);
  }
}
