package dev.tenure.system.backup;

import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.backup.BackupTokens;
import dev.tenure.core.backup.RestoreClient;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.node.TokenRegistry;
import dev.tenure.core.request.Caller;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.system.deployment.ForcedRecoveries;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A revocation outlasts an outage, a forced recovery and a restore. */
class RevocationTest {
  private static final CodeBundle BUNDLE =
      CodeBundle.of(ApplicationJars.readClassFiles(Bank.class));
  private static final Caller OLD = Caller.createNamed("old", 1, List.of(), false);
  private static final Caller KEPT = Caller.createNamed("kept", 2, List.of(), false);
  private static final Caller NEW = Caller.createNamed("new", 3, List.of(), false);

  private SimulatedCluster cluster;
  private TokenRegistry registry;
  private int accountCount;

  @ParameterizedTest
  @CsvSource({"9,0,false", "9,1,false", "9,0,true", "8,0,false", "8,1,false"})
  void recoveredShardGetsTheTokensOfTheOthers(int version, int shard, boolean isSurvivorEmpty) {
    startCluster(version);
    cluster.await(registry.editCallers(List.of(OLD, KEPT), List.of()));

    ForcedRecoveries.recoverWithout(
        cluster,
        shard,
        isSurvivorEmpty,
        () -> {
          cluster.await(registry.revokeCallers(List.of(OLD, Caller.SHARED)));
          cluster.await(registry.editCallers(List.of(NEW), List.of()));
        });

    assertValidTokens(KEPT, NEW);
    assertThat(cluster.await(registry.listCallers())).containsExactly(Caller.SHARED, KEPT, NEW);
    assertValidTokens(KEPT, NEW);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void revocationAppliesDuringAnOutageAndReachesTheFailedShardAfterwards(int failedShard) {
    startCluster(9);
    cluster.await(registry.editCallers(List.of(OLD, KEPT), List.of()));
    TenureClient oldClient = new TenureClient(cluster.addClient(OLD));
    List<SimulatedNode> replicas =
        cluster.getNodes().stream()
            .filter(node -> node.getReplicaStatus(failedShard) != null)
            .toList();
    replicas.forEach(SimulatedNode::crash);

    assertThat(cluster.await(registry.listValidCallers()))
        .isEqualTo(
            new TokenRegistry.Listing(List.of(Caller.SHARED, KEPT, OLD), List.of(failedShard)));
    assertThat(cluster.await(registry.revokeCallers(List.of(OLD, Caller.SHARED))))
        .containsExactly(failedShard);

    assertThat(isAdmitted(oldClient, 1 - failedShard)).isFalse();
    cluster.runFor(Duration.ofMinutes(1));
    replicas.forEach(SimulatedNode::restart);
    cluster.awaitLeader(failedShard);
    cluster.runFor(Duration.ofSeconds(10));
    assertValidTokens(KEPT);
  }

  @Test
  void delayedCreationDoesNotUndoARevocation() {
    startCluster(9);
    cluster.await(registry.editCallers(List.of(OLD), List.of()));
    cluster.await(registry.revokeCallers(List.of(OLD)));

    cluster.await(registry.editCallers(List.of(OLD), List.of()));

    assertValidTokens(Caller.SHARED);
  }

  @Test
  void restoreKeepsTheTokensOfTheNewCluster() throws IOException {
    startCluster(9);
    cluster.await(registry.editCallers(List.of(OLD), List.of()));
    byte[] backup = takeBackup(cluster, new SimulatedConnection(cluster));
    startCluster(9);
    cluster.await(registry.editCallers(List.of(NEW, Caller.SHARED), List.of()));

    assertThat(restoreBackup(backup).listNamedCallers()).containsExactly(OLD);

    assertValidTokens(NEW);
  }

  @Test
  void restoreKeepsTheSharedTokenRevoked() throws IOException {
    startCluster(9);
    cluster.await(registry.revokeCallers(List.of(Caller.SHARED)));
    byte[] backup = takeBackup(cluster, new SimulatedConnection(cluster));

    startCluster(9);
    restoreBackup(backup);
    assertValidTokens();

    cluster.await(registry.editCallers(List.of(), List.of(Caller.SHARED)));
    assertValidTokens(Caller.SHARED);
  }

  private void startCluster(int version) {
    cluster =
        ForcedRecoveries.createBuilder(BUNDLE)
            .configureNodes(config -> config.setFoundingVersion(version))
            .start();
    registry = cluster.addClient(Caller.ADMIN).getTokenRegistry();
  }

  private BackupTokens restoreBackup(byte[] backup) throws IOException {
    return new RestoreClient(
            new SimulatedConnection(cluster), SimulatedBackups.verifyBackup(backup), 1)
        .restoreBackup(cluster.awaitLeader(0).getNode().getMap());
  }

  private void assertValidTokens(Caller... expected) {
    for (Caller caller : List.of(Caller.SHARED, OLD, KEPT, NEW)) {
      TenureClient client = new TenureClient(cluster.addClient(caller));
      assertThat(IntStream.range(0, 2).mapToObj(shard -> isAdmitted(client, shard)))
          .as(caller.name())
          .containsOnly(List.of(expected).contains(caller));
    }
  }

  private boolean isAdmitted(TenureClient client, int shard) {
    String id = ForcedRecoveries.findId(Bank.Account.class.getName(), accountCount++ + "-", shard);
    Outcome<?> outcome = cluster.await(client.submitCreate(Bank.Account::new, id));
    if (outcome instanceof Outcome.Committed) {
      return true;
    }
    assertThat(outcome.toString()).contains("is revoked");
    return false;
  }
}
