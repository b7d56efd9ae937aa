package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.environment.Disk;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.replication.RaftMessage.Append;
import dev.tenure.core.replication.RaftMessage.SnapshotChunk;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void groupsSendTheirSnapshotsToOnePeerInTurn() {
    PacketFilter chunks = holdSnapshotsOfFourGroups();
    assertThat(cluster.getCount("replication.snapshot_transfers_started")).isEqualTo(1);

    chunks.releasePackets();
    cluster.runForMs(100);
    assertThat(cluster.getCount("replication.snapshots_installed")).isEqualTo(4);
    leader.host.getGroups().forEach(cluster::awaitConvergence);
  }

  @Test
  void groupThatNeedsItsFollowerForAMajorityWaitsForNoOther() {
    PacketFilter chunks = holdSnapshotsOfFourGroups();

    second.process.crash();
    cluster.runForMs(1_500);

    assertThat(cluster.getCount("replication.snapshot_transfers_started")).isEqualTo(4);
    chunks.releasePackets();
    leader.host.getGroups().forEach(cluster::commitValue);
  }

  private PacketFilter holdSnapshotsOfFourGroups() {
    List.of(1, 2, 3).forEach(group -> cluster.createGroup(group, voters));
    third.process.crash();
    proposeToGroups(List.of(GROUP, 1, 2, 3), 100, 500);
    PacketFilter chunks = cluster.holdMessages(leader, third, SnapshotChunk.class);
    third.restartProcess();
    cluster.runForMs(1_000);
    return chunks;
  }

  @Test
  void followerIsNotCaughtUpDuringASnapshotTransfer() {
    third.process.crash();
    submitLoad(100);
    PacketFilter chunks = cluster.holdMessages(leader, third, SnapshotChunk.class);
    third.restartProcess();
    cluster.runUntil(chunks::hasPackets);

    assertThat(getStatus(third).leader()).isEqualTo(leader.address);
    assertThat(getStatus(third).isCaughtUp()).isFalse();
    chunks.releasePackets();
    cluster.runUntil(() -> getStatus(third).isCaughtUp());
    assertThat(third.getStateMachine(GROUP).getAppliedCount()).isGreaterThanOrEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaWithoutTheEntriesThatRepairItsSnapshotCannotBeForced(boolean isRestarted) {
    third.process.crash();
    submitLoad(100);
    PacketFilter chunks = cluster.holdMessages(leader, third, SnapshotChunk.class);
    third.restartProcess();
    cluster.runUntil(chunks::hasPackets);
    cluster.holdMessages(
        leader, third, message -> message instanceof Append append && !append.entries().isEmpty());
    submitLoad(5);
    chunks.releasePackets();
    cluster.runUntil(() -> cluster.getCount("replication.snapshots_installed") == 1);
    leader.process.crash();
    second.process.crash();
    cluster.runForMs(1_000);
    if (isRestarted) {
      third.restartProcess();
    }

    assertThatThrownBy(() -> third.host.forceSoleMembership(GROUP))
        .hasMessageContaining(third.address + " holds parts of events");
    assertThat(getStatus(third).lastIndex()).isZero();
    assertNoNewLeader();
  }

  /** The entries of one group may delete the data that made room for that of another. */
  @Test
  void restartLoadsASnapshotOnlyAfterTheEntriesThatPrecedeItsCheckpoint() {
    cluster.createGroup(1, voters);
    submitLoad(200);
    for (int count = 0; count < 400; count++) {
      cluster.commitValue(1);
      cluster.runForMs(10);
    }
    List<Integer> appliedCounts = new ArrayList<>();
    cluster.getHistory(GROUP).onChunkRestored =
        () -> appliedCounts.add(third.getStateMachine(1).getAppliedCount());

    third.restartProcess();

    assertThat(appliedCounts).isNotEmpty().allMatch(count -> count > 0);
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
            new SnapshotChunk(
                1,
                new LogPosition(1, 1),
                cluster.getMembership(GROUP),
                new LogPosition(1, 1),
                0,
                null)));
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

  @Test
  void replicasThatRestoreSnapshotsShareOneLimitOfUnappliedEntries() {
    List<Integer> groups = IntStream.rangeClosed(1, 8).boxed().toList();
    groups.forEach(group -> cluster.createGroup(group, voters));
    third.process.crash();
    proposeToGroups(groups, 100, 500);
    third.diskWrapper = SnapshotTest::withholdReads;
    third.restartProcess();
    cluster.runUntil(() -> cluster.getCount("replication.snapshots_installed") >= groups.size());
    long maxCount = 0;

    for (int round = 0; round < 50; round++) {
      proposeToGroups(groups, 1, 100_000);
      maxCount = Math.max(maxCount, countUnappliedEntries(third, groups));
    }

    assertThat(maxCount * 100_000).isBetween(7L << 20, 12L << 20);
  }

  /** Returns a disk whose asynchronous reads never complete. */
  private static Disk withholdReads(Disk disk) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) ->
                List.of("readFile", "readIntoBuffer").contains(method.getName())
                    ? null
                    : method.invoke(disk, arguments));
  }

  private static long countUnappliedEntries(RaftNode node, List<Integer> groups) {
    return groups.stream()
        .map(node.host::getStatus)
        .mapToLong(status -> status.lastIndex() - status.appliedIndex())
        .sum();
  }

  private void proposeToGroups(List<Integer> groups, int entryCount, int entryBytes) {
    for (int count = 0; count < entryCount; count++) {
      for (int group : groups) {
        cluster.proposeValue(cluster.awaitLeader(group), group, entryBytes);
      }
      cluster.runForMs(10);
    }
  }

  private void submitLoad(int entryCount) {
    for (int count = 0; count < entryCount; count++) {
      cluster.proposeValue(leader, GROUP, 500);
      cluster.runForMs(10);
    }
  }
}
