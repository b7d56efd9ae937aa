package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Disk;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.replication.RaftMessage.SnapshotChunk;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SnapshotTest extends ThreeVoterScenario {
  @Test
  void idleAndLeaderlessGroupsRetainNoSegments() throws IOException {
    cluster.createGroup(1, voters);
    cluster.createGroup(2, List.of(leader, spare));
    spare.process.pause();
    cluster.proposeValue(leader, 2, 0);

    submitLoad(1_000);

    assertThat(leader.disk.attachProcess(leader.process).listFiles()).hasSizeLessThan(20);
    spare.process.resume();
    leader.restartProcess();
    assertThat(getStatus(leader).isRecovering()).isFalse();
    leader.host.getGroups().forEach(cluster::awaitConvergence);
  }

  @Test
  void followerWithinTheEntryCacheCatchesUpWithoutASnapshot() {
    third.process.crash();
    submitLoad(5);
    third.restartProcess();
    cluster.awaitConvergence(GROUP);

    assertThat(cluster.getCount("replication.snapshot_transfers_started")).isZero();
  }

  @Test
  void followerBeyondTheEntryCacheGetsASnapshotWithFlowControl() {
    third.process.crash();
    submitLoad(100);
    PacketFilter chunks = cluster.holdMessages(leader, third, SnapshotChunk.class);
    third.restartProcess();
    cluster.runUntil(chunks::hasPackets);
    cluster.runForMs(50);
    assertThat(chunks.getPackets()).hasSize(SnapshotSender.WINDOW_CHUNKS);

    chunks.releasePackets();
    cluster.awaitConvergence(GROUP);
    assertThat(cluster.getCount("replication.snapshots_installed")).isEqualTo(1);
  }

  @Test
  void delayedSnapshotDiscardsNoAcknowledgedEntry() {
    long lastIndex = getStatus(second).lastIndex();
    cluster.isolateNode(second);
    cluster.injectMessage(
        leader,
        second,
        new Envelope(
            GROUP,
            1,
            new SnapshotChunk(1, new LogPosition(1, 1), cluster.getMembership(GROUP), 0, null)));
    cluster.runForMs(200);

    assertThat(getStatus(second).lastIndex()).isEqualTo(lastIndex);
  }

  @Test
  void snapshotIsDeletedOnlyOnceNoDurableRecordNamesIt() throws IOException {
    submitLoad(200);
    cluster.runForMs(1_000);
    Disk disk = third.disk.attachProcess(third.process);
    third.disk.setHealth(SimulatedDisk.Health.FAILING_SYNCS);
    third.host.removeGroup(GROUP);
    cluster.runForMs(500);
    assertThat(disk.listFiles()).anyMatch(SnapshotFile::isSnapshotName);

    third.disk.setHealth(SimulatedDisk.Health.WORKING);
    cluster.runForMs(2_000);
    assertThat(disk.listFiles()).noneMatch(SnapshotFile::isSnapshotName);
  }

  private void submitLoad(int entryCount) {
    for (int count = 0; count < entryCount; count++) {
      cluster.proposeValue(leader, GROUP, 500);
      cluster.runForMs(10);
    }
  }
}
