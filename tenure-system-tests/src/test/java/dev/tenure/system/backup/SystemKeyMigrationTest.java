package dev.tenure.system.backup;

import static dev.tenure.core.unit.SystemContexts.DELETIONS;
import static dev.tenure.system.backup.SimulatedBackups.restoreBackup;
import static dev.tenure.system.backup.SimulatedBackups.startEmptyCluster;
import static dev.tenure.system.backup.SimulatedBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.CommitHistory;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.TombstoneRetention;
import dev.tenure.core.unit.Unit;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Format 2 stored some system units at keys that no scan reaches. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SystemKeyMigrationTest {
  private static final ContextKey CONTEXT = new ContextKey(1000, "deleted");

  @Test
  void timeOfFormat2SurvivesAnElectionAndReplacesThatOfTheRestoredCluster() throws IOException {
    SimulatedCluster original = startClusterWithTimeOfFormat2(7);
    electLeader(original);
    checkTime(original, 7);
    byte[] backup = takeBackup(original, new SimulatedConnection(original));

    SimulatedCluster restored = startClusterWithTimeOfFormat2(8);
    restoreBackup(restored, new SimulatedConnection(restored), backup);

    checkTime(restored, 7);
  }

  @ParameterizedTest
  @ValueSource(ints = {127, 128, 255, 383})
  void commitHistoryOfFormat2IsScannedAndRead(int coordinator) {
    SimulatedCluster cluster = startEmptyCluster(3, 1);
    cluster.runUntilSettled();
    byte[] key =
        new ByteWriter().writeVarInt(coordinator).writeVarInt(0).writeVarLong(1).toByteArray();
    byte[] value = {1, 2, 3};
    listStores(cluster).forEach(store -> store.putValue(SystemContexts.COMMIT_HISTORY, key, value));

    electLeader(cluster);

    for (UnitStore store : listStores(cluster)) {
      assertThat(CommitHistory.readRing(store, coordinator, 0))
          .map(Unit::value)
          .containsExactly(value);
      assertThat(store.getAllUnits(SystemContexts.COMMIT_HISTORY)).map(Unit::value).contains(value);
    }
  }

  private static void electLeader(SimulatedCluster cluster) {
    SimulatedNode leader = cluster.awaitLeader(0);
    leader.pause();
    cluster.runFor(Duration.ofSeconds(5));
    leader.resume();
    cluster.runUntilSettled();
  }

  private static SimulatedCluster startClusterWithTimeOfFormat2(long timeMs) {
    SimulatedCluster cluster = startEmptyCluster(3, timeMs);
    cluster.runUntilSettled();
    byte[] key = CounterCodec.encode(CONTEXT.hashCode() % 4096 + 1);
    listStores(cluster)
        .forEach(store -> store.putValue(DELETIONS, key, CounterCodec.encode(timeMs)));
    return cluster;
  }

  private static void checkTime(SimulatedCluster cluster, long expectedMs) {
    cluster.runUntilSettled();
    assertThat(listStores(cluster))
        .map(store ->
            store.getValue(
                DELETIONS, SystemContexts.createDeletionKey(CONTEXT, TombstoneRetention.NONE)))
        .map(CounterCodec::decode)
        .containsOnly(expectedMs);
  }

  private static List<UnitStore> listStores(SimulatedCluster cluster) {
    return cluster.getNodes().stream().map(node -> node.getShardHost().getStore(0)).toList();
  }
}
