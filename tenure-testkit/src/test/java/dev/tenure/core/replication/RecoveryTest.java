package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Disk;
import dev.tenure.core.log.RecoveredLog;
import dev.tenure.core.log.SharedLog;
import dev.tenure.core.replication.RaftMessage.Append;
import dev.tenure.core.replication.RaftMessage.AppendReply;
import dev.tenure.core.replication.RaftMessage.RecoveryQuery;
import dev.tenure.core.replication.RaftMessage.RecoveryReply;
import dev.tenure.core.replication.RaftMessage.RecoveryReply.Trust;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedDisk;
import dev.tenure.testkit.simulation.SimulatedProcess;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that may have lost what it acknowledged. */
final class RecoveryTest extends ThreeVoterScenario {
  enum Damage {
    EMPTY_DISK,
    EMPTY_DISK_OF_FOUNDER,
    OLD_COPY,
    OLD_COPY_AFTER_REBOOT,
    OLD_COPY_RESTARTED_TWICE
  }

  @ParameterizedTest
  @EnumSource
  void damagedReplicaFormsNoMajorityWithAStaleOne(Damage damage) {
    SimulatedDisk.Image oldCopy = second.disk.copyImage();
    cluster.isolateNode(third);
    cluster.commitValue(GROUP);
    leader.process.crash();
    second.process.crash();
    cluster.runForMs(10);
    cluster.network.healPartitions();

    restartSecondWithDamage(damage, oldCopy);
    assertNoNewLeader();
    assertThat(getStatus(second).isRecovering()).isTrue();

    leader.restartProcess();
    cluster.awaitConvergence(GROUP);
  }

  @Test
  void bootMarkerOfOneRestartDoesNotProveAnotherRestartFromTheSameCopy() {
    second.losePower();
    SimulatedDisk.Image commonCopy = second.disk.copyImage();
    second.restartProcess();
    cluster.awaitConvergence(GROUP);
    cluster.runForMs(500);
    SimulatedDisk.Image verifiedCopy = second.disk.copyImage();
    cluster.isolateNode(third);
    cluster.commitValue(GROUP);
    cluster.isolateNode(second);

    for (SimulatedDisk.Image copy : List.of(commonCopy, verifiedCopy)) {
      second.process.crash();
      cluster.runForMs(10);
      second.disk.restoreImage(copy);
      second.restartProcess();
      cluster.runForMs(200);
      assertThat(getStatus(second).isRecovering()).isTrue();
    }
  }

  @Test
  void bootMarkerLetsAKilledReplicaVoteWithoutTheThirdMember() {
    leader.process.crash();
    second.restartProcess();

    assertThat(getStatus(second).isRecovering()).isFalse();
    cluster.commitValue(GROUP);
  }

  @Test
  void groupRecoversFromPowerLossOfAllMembers() {
    cluster.isolateNode(third);
    cluster.commitValue(GROUP);
    cluster.isolateNode(second);
    cluster.proposeValue(leader, GROUP, 0);
    cluster.runForMs(50);
    voters.forEach(RaftNode::losePower);
    cluster.network.healPartitions();
    for (RaftNode node : voters.reversed()) {
      assertNoNewLeader();
      node.restartProcess();
    }

    cluster.awaitConvergence(GROUP);
  }

  @Test
  void groupRecoversFromPowerLossWhileOnlyALearnerCanSync() {
    spare.host.joinGroup(GROUP, List.of());
    cluster.holdMessages(spare, leader, AppendReply.class);
    leader.host.changeMembers(
        GROUP, RaftCluster.getAddresses(cluster.nodes.subList(0, 4)), ++goalVersion);
    cluster.runUntil(() -> getStatus(spare).lastIndex() > 0);
    voters.forEach(node -> node.disk.setHealth(SimulatedDisk.Health.STALLED));
    cluster.injectMessage(
        spare,
        leader,
        new Envelope(
            GROUP,
            1,
            new AppendReply(getStatus(spare).lastIndex(), 0, false, /* isRecovering= */ true)));
    cluster.proposeValue(leader, GROUP, 0);
    cluster.runForMs(200);
    for (RaftNode node : voters) {
      node.losePower();
      node.disk.setHealth(SimulatedDisk.Health.WORKING);
      node.restartProcess();
    }

    cluster.awaitConvergence(GROUP);
  }

  @Test
  void wipedReplicaDoesNotHelpADeposedLeader() {
    leader.process.pause();
    cluster.isolateNode(leader);
    cluster.commitValue(GROUP);
    third.process.crash();
    cluster.runForMs(10);
    cluster.network.healPartitions();
    restartWithEmptyDisk(second);
    leader.process.resume();
    long commitIndex = getStatus(leader).commitIndex();
    cluster.proposeValue(leader, GROUP, 0);
    leader.getStateMachine(GROUP).startRead();
    cluster.runForMs(2_000);

    assertThat(getStatus(leader).commitIndex()).isEqualTo(commitIndex);
    assertThat(cluster.getHistory(GROUP).confirmedReadCount).isZero();
  }

  @Test
  void entriesOfADeposedLeaderAndARestartDoNotHideAnEmptyMajority() {
    replicateFromDeposedLeader(List.of(second, third));

    assertNoNewLeader();
    assertThat(getStatus(second).problem()).contains("a majority of the replicas is empty");
  }

  @Test
  void wipedReplicaWithTheEntriesOfADeposedLeaderCannotBeDeclaredIntact() {
    replicateFromDeposedLeader(List.of(second));

    assertThat(second.host.declareIntact(GROUP)).isFalse();
    assertNoNewLeader();
  }

  @Test
  void replicaBelowItsFloorRefusesAStaleCandidate() {
    cluster.holdMessages(leader, third, Append.class);
    cluster.commitValue(GROUP);
    cluster.holdMessages(leader, second, Append.class);
    restartWithEmptyDisk(second);
    cluster.runForMs(200);
    leader.process.crash();

    assertNoNewLeader();
  }

  @Test
  void wipedReplicaOfFiveWaitsForEveryMember() {
    changeVoters(cluster.nodes);
    third.process.pause();
    restartWithEmptyDisk(second);
    cluster.runForMs(3_000);
    cluster.commitValue(GROUP);
    assertThat(getStatus(second).isRecovering()).isTrue();

    third.process.resume();
    cluster.awaitConvergence(GROUP);
  }

  @Test
  void entryThatCommitsBetweenTwoRecoveryRepliesSurvives() {
    leader.disk.setHealth(SimulatedDisk.Health.STALLED);
    PacketFilter appendsToThird = cluster.holdMessages(leader, third, Append.class);
    long value = cluster.proposeValue(leader, GROUP, 0);
    cluster.runForMs(50);
    cluster.holdMessages(leader, second, Append.class);
    PacketFilter queriesToLeader = cluster.holdMessages(second, leader, RecoveryQuery.class);
    restartWithEmptyDisk(second);
    cluster.runForMs(10);

    // The third member has replied without the entry, and is now the only one to store it.
    appendsToThird.releasePackets();
    cluster.runUntil(() -> getCommittedValues().contains(value));
    third.process.pause();
    leader.restartProcess();
    leader.disk.setHealth(SimulatedDisk.Health.WORKING);
    queriesToLeader.releasePackets();

    assertNoNewLeader();
  }

  @Test
  void oldCopyIsNotVerifiedByMembersThatHaveLeft() {
    SimulatedDisk.Image oldCopy = second.disk.copyImage();
    changeVoters(List.of(second, spare, cluster.nodes.getLast()));
    leader.host.removeGroup(GROUP);
    third.host.removeGroup(GROUP);
    spare.process.pause();
    cluster.nodes.getLast().process.pause();
    second.process.crash();
    cluster.runForMs(10);
    restartSecondWithDamage(Damage.OLD_COPY, oldCopy);
    cluster.runForMs(3_000);

    assertThat(getStatus(second).isRecovering()).isTrue();
  }

  @Test
  void repliesToAnEarlierRecoveryAreIgnored() {
    PacketFilter oldReplies =
        cluster.network.copyPackets(
            packet -> Envelope.readFrom(packet.openPayload()).body() instanceof RecoveryReply);
    restartWithEmptyDisk(second);
    cluster.awaitConvergence(GROUP);
    oldReplies.stopCapture();
    third.process.pause();
    restartWithEmptyDisk(second);
    oldReplies.releasePackets();
    cluster.runForMs(3_000);

    assertThat(getStatus(second).isRecovering()).isTrue();
  }

  @Test
  void wipedVoterWaitsForALearnerThatAnotherLogMayHavePromoted() {
    spare.process.pause();
    leader.host.changeMembers(
        GROUP, RaftCluster.getAddresses(cluster.nodes.subList(0, 4)), ++goalVersion);
    cluster.runForMs(200);
    restartWithEmptyDisk(second);
    cluster.runForMs(3_000);
    assertThat(getStatus(second).isRecovering()).isTrue();

    spare.process.resume();
    cluster.awaitConvergence(GROUP);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void majorityVerifiesAJoinerOnlyIfTheVoterCountIsOdd(int voterCount) {
    changeVoters(cluster.nodes.subList(0, voterCount));
    RaftNode joiner = cluster.nodes.getLast();
    third.process.pause();
    joiner.host.joinGroup(GROUP, List.of());
    leader.host.changeMembers(GROUP, RaftCluster.getAddresses(cluster.nodes), ++goalVersion);
    cluster.runForMs(3_000);

    assertThat(getStatus(joiner).isRecovering()).isEqualTo(voterCount == 4);
  }

  @Test
  void replayDoesNotJoinEntriesAcrossALostTruncation() throws IOException {
    spare.process.crash();
    SimulatedProcess process = new SimulatedProcess(cluster.simulation);
    Disk disk = spare.disk.attachProcess(process);
    SharedLog log =
        new SharedLog(
            cluster.network.attachProcess(process, spare.address),
            disk,
            1_024,
            RecoveredLog.readFrom(disk, 1_024));
    log.appendRecord(
        new LogRecord.State(
            GROUP,
            2,
            null,
            Trust.VERIFIED,
            new Checkpoint(LogPosition.START, Membership.UNKNOWN, null, 1)));
    log.appendRecord(
        new LogRecord.Append(GROUP, LogPosition.START, 0, new Entry(1, false, new byte[8])));
    // The record that replaced index 1 by an entry of term 2 is missing here.
    log.appendRecord(
        new LogRecord.Append(GROUP, new LogPosition(2, 1), 0, new Entry(2, false, new byte[8])));
    cluster.runForMs(500);
    process.crash();
    spare.restartProcess();

    assertThat(getStatus(spare).lastIndex()).isEqualTo(1);
  }

  /**
   * Commits a value without the leader and stops the others. Then {@code wipedNodes} start empty,
   * store that leader's log, and restart.
   */
  private void replicateFromDeposedLeader(List<RaftNode> wipedNodes) {
    leader.process.pause();
    cluster.isolateNode(leader);
    cluster.commitValue(GROUP);
    second.process.crash();
    third.process.crash();
    cluster.runForMs(10);
    cluster.network.healPartitions();
    wipedNodes.forEach(this::restartWithEmptyDisk);
    leader.process.resume();
    cluster.runUntil(() -> wipedNodes.stream().allMatch(node -> getStatus(node).lastIndex() > 0));
    cluster.runForMs(3_000);
    wipedNodes.forEach(RaftNode::restartProcess);
  }

  private void restartSecondWithDamage(Damage damage, SimulatedDisk.Image oldCopy) {
    second.disk.restoreImage(oldCopy);
    switch (damage) {
      case EMPTY_DISK, EMPTY_DISK_OF_FOUNDER -> second.disk.eraseFiles();
      case OLD_COPY_AFTER_REBOOT -> second.losePower();
      case OLD_COPY_RESTARTED_TWICE -> {
        second.restartProcess();
        cluster.runForMs(200);
      }
      case OLD_COPY -> {}
    }
    second.restartProcess();
    if (damage == Damage.EMPTY_DISK_OF_FOUNDER) {
      second.host.createGroup(GROUP, RaftCluster.getAddresses(voters));
    } else {
      second.host.joinGroup(GROUP, RaftCluster.getAddresses(voters));
    }
  }
}
