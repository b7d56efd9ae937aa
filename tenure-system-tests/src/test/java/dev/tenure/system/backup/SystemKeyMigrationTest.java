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
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The system tables of formats 2 to 4, of which format 2 has keys that no scan reaches. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SystemKeyMigrationTest {
  /** The tombstones exceed the largest log entry. */
  @Test
  void electionErasesTheTimesOfDeletions() {
    SimulatedCluster cluster = startClusterWithDeletions(12_000);

    electLeader(cluster);

    assertNoDeletions(cluster);
  }

  @Test
  void restoreErasesTheTimesOfDeletionsOfTheBackupAndOfTheCluster() throws IOException {
    SimulatedCluster original = startClusterWithDeletions(10);
    byte[] backup = takeBackup(original, new SimulatedConnection(original));
    assertThat(listStores(original)).allMatch(store -> store.getByteCount(DELETIONS) > 0);

    SimulatedCluster restored = startClusterWithDeletions(20);
    electLeader(restored);
    restoreBackup(restored, new SimulatedConnection(restored), backup);

    assertNoDeletions(restored);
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

  /** Stores a time of format 2, and {@code tombstoneCount} tombstones of format 4 of 3 KB each. */
  private static SimulatedCluster startClusterWithDeletions(int tombstoneCount) {
    SimulatedCluster cluster = startEmptyCluster(3, tombstoneCount);
    cluster.runUntilSettled();
    byte[] time = CounterCodec.encode(1);
    for (UnitStore store : listStores(cluster)) {
      store.putValue(DELETIONS, CounterCodec.encode(4096), time);
      for (int index = 0; index < tombstoneCount; index++) {
        byte[] id = new ContextKey(1000, index + "€".repeat(1_000)).encode();
        store.putValue(DELETIONS, UnitKeys.concatenate(UnitKeys.createEntryPrefix(3), id), time);
      }
    }
    return cluster;
  }

  private static void assertNoDeletions(SimulatedCluster cluster) {
    cluster.runUntilSettled();
    assertThat(listStores(cluster)).map(store -> store.getByteCount(DELETIONS)).containsOnly(0L);
  }

  private static List<UnitStore> listStores(SimulatedCluster cluster) {
    return cluster.getNodes().stream().map(node -> node.getShardHost().getStore(0)).toList();
  }
}
