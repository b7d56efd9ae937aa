package dev.tenure.system.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.testkit.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrownClusterBackupTest {
  private static final int GROWN_SHARD_COUNT = 15;

  @Test
  void backupAfterGrowthRestoresIntoAClusterThatGrowsAlike() throws IOException {
    SimulatedCluster source = SimulatedBackups.startCluster(Bank.class, 3, 1);
    TransferLoad load = new TransferLoad(source);
    growUntilAnAccountMoves(source);
    List<Integer> expectedIds = load.getAcknowledgedIds();
    byte[] backup = SimulatedBackups.takeBackup(source, new SimulatedConnection(source));
    load.stopTransfers();

    SimulatedCluster restored = SimulatedBackups.startEmptyCluster(3, 2);
    SimulatedConnection connection = new SimulatedConnection(restored);
    assertThatThrownBy(() -> SimulatedBackups.restoreBackup(restored, connection, backup))
        .hasMessageContaining("the backup has 15 shards");
    addShards(restored);
    restored.runUntilSettled();
    SimulatedBackups.restoreBackup(restored, connection, backup);

    load.checkCut(restored, expectedIds);
    restored.checkInvariants();
  }

  /** Its cut would have directory entries of accounts that it lacks. */
  @Test
  void backupFailsIfContextsMoveToShardsThatItDoesNotCopy() {
    SimulatedCluster source = SimulatedBackups.startCluster(Bank.class, 3, 1);
    TransferLoad load = new TransferLoad(source);
    SimulatedConnection connection = new SimulatedConnection(source);

    assertThatThrownBy(() ->
            SimulatedBackups.takeBackup(
                source,
                connection.withFilter((name, commands) -> {
                  if (source.getShardCount() < GROWN_SHARD_COUNT) {
                    growUntilAnAccountMoves(source);
                  }
                  return connection.runCommand(name, commands);
                })))
        .hasMessageContaining("has grown from 6 to 15 shards during the backup");
    load.stopTransfers();
  }

  private static void growUntilAnAccountMoves(SimulatedCluster cluster) {
    addShards(cluster);
    cluster.runUntil(
        () -> cluster.getCounters().getOrDefault("placement.contexts_redistributed", 0L) > 0,
        "an account has moved");
    cluster.runFor(Duration.ofMillis(50));
    assertThat(IntStream.range(0, TransferLoad.ACCOUNT_COUNT))
        .anyMatch(index ->
            cluster.findHomeShard(TransferLoad.getAccount(index)) >= SimulatedBackups.SHARD_COUNT);
  }

  static void addShards(SimulatedCluster cluster) {
    cluster.await(
        ApplicationJars.createCommandSender(cluster)
            .sendToLeader(
                ClusterMap.METADATA_SHARD,
                MapEditRequest.COMMAND,
                new MapEditRequest.AddShards(GROWN_SHARD_COUNT)));
    cluster.runUntil(
        () -> cluster.getShardLayout().openShardCount() == GROWN_SHARD_COUNT,
        "the shards are open");
  }
}
