package dev.tenure.system.backup;

import static dev.tenure.system.backup.SimulatedBackups.restoreBackup;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores of a backup that does not fit the cluster's nodes. */
class OversizedRestoreTest {
  private static final CodeBundle BUNDLE =
      CodeBundle.of(ApplicationJars.readClassFiles(Bank.class));

  /** At most one of the three nodes leads the shard. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void restoreStopsAtTheLimitOfTheSmallestNode(int nodeIndex) throws IOException {
    SimulatedCluster original = startCluster(1);
    original.getClient().create(Bank::new, "bank", 20_000);
    byte[] backup = takeBackup(original, new SimulatedConnection(original));
    SimulatedCluster restored = startCluster(1);

    // The storage limit is a quarter of a small heap.
    restartNodes(restored, List.of(restored.getNodes().get(nodeIndex)), getUsedBytes(original) / 2);

    assertThatThrownBy(() -> restoreBackup(restored, new SimulatedConnection(restored), backup))
        .hasMessageContaining("storage full: the backup does not fit");
  }

  @Test
  void nodesThatJoinAfterARefusedRestoreAddNoShardsUntilItEnds() throws IOException {
    SimulatedCluster original = startCluster(8);
    original.getClient().create(Bank::new, "bank", 10_000);
    byte[] backup = takeBackup(original, new SimulatedConnection(original));
    SimulatedCluster restored = startCluster(8);
    restartNodes(restored, restored.getNodes(), getUsedBytes(original));
    assertThatThrownBy(() -> restoreBackup(restored, new SimulatedConnection(restored), backup))
        .hasMessageContaining("storage full: the backup does not fit");

    restartNodes(restored, restored.getNodes(), 16 * getUsedBytes(original));
    for (int count = 0; count < 3; count++) {
      restored.addNode();
    }
    restored.runFor(Duration.ofMinutes(1));

    assertThat(restored.getShardCount()).isEqualTo(8);
    restoreBackup(restored, new SimulatedConnection(restored), backup);
    restored.runUntil(() -> restored.getShardCount() == 12, "shards are added");
  }

  private static SimulatedCluster startCluster(int shardCount) {
    return SimulatedCluster.builder(() -> ApplicationJars.createRunner(BUNDLE))
        .configureNodes(config -> config.setShardCount(shardCount))
        .start();
  }

  private static void restartNodes(
      SimulatedCluster cluster, List<SimulatedNode> nodes, long heapBytes) {
    for (SimulatedNode node : nodes) {
      node.setHeapBytes(heapBytes);
      node.restart();
    }
    cluster.runFor(Duration.ofSeconds(5));
  }

  private static long getUsedBytes(SimulatedCluster cluster) {
    return cluster.getNodes().getFirst().getCounters().readGauges().get("store.used_bytes");
  }
}
