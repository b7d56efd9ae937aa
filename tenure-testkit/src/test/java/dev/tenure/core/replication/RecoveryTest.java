package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.replication.RaftMessage.Append;
import dev.tenure.core.replication.RaftMessage.RecoveryQuery;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
