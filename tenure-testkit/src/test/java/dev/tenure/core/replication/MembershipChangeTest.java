package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.environment.Address;
import dev.tenure.core.replication.RaftMessage.AppendReply;
import dev.tenure.core.replication.RaftMessage.RecoveryReply;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MembershipChangeTest extends ThreeVoterScenario {
  @Test
  void replacesADeadVoter() {
    third.process.crash();
    changeVoters(List.of(leader, second, spare));
    leader.process.crash();

    cluster.commitValue(GROUP);
  }

  @Test
  void leaderHandsOverBeforeItLeaves() {
    changeVoters(List.of(second, third, spare));
    leader.host.removeGroup(GROUP);
    cluster.awaitConvergence(GROUP);
    leader.restartProcess();

    assertThat(leader.host.getGroups()).isEmpty();
  }

  @Test
  void unreachableLearnerIsNotPromoted() {
    leader.host.changeMembers(
        GROUP, List.of(leader.address, second.address, spare.address), ++goalVersion);
    cluster.runForMs(3_000);

    assertThat(cluster.getMembership(GROUP))
        .isEqualTo(
            new Membership(RaftCluster.getAddresses(voters), List.of(spare.address), goalVersion));
  }

  @Test
  void currentReplicaIsNotPromotedBeforeItHasStoredItsAdmission() {
    changeVoters(List.of(leader, second));
    PacketFilter voterReplies = cluster.holdMessages(second, leader, AppendReply.class);
    leader.host.changeMembers(GROUP, RaftCluster.getAddresses(voters), ++goalVersion);
    // A learner receives only committed entries, so it catches up to the one before its admission.
    cluster.runForMs(300);
    assertThat(getStatus(leader).lagByMember()).containsEntry(third.address, 1L);
    long admissionIndex = getStatus(leader).lastIndex();
    PacketFilter learnerReplies = cluster.holdMessages(third, leader, AppendReply.class);
    voterReplies.releasePackets();
    cluster.runForMs(200);

    assertThat(getStatus(leader).commitIndex()).isEqualTo(admissionIndex);
    assertThat(getStatus(leader).lastIndex()).isEqualTo(admissionIndex);

    learnerReplies.releasePackets();
    cluster.runUntil(() -> getStatus(leader).voters().contains(third.address));
  }

  @Test
  void learnerThatLosesItsUnsyncedVerificationBlocksNoElection() {
    third.process.crash();
    List<Address> targetVoters = List.of(leader.address, second.address, spare.address);
    PacketFilter recoveryReplies = cluster.holdMessages(second, spare, RecoveryReply.class);
    spare.host.joinGroup(GROUP, targetVoters);
    leader.host.changeMembers(GROUP, targetVoters, ++goalVersion);
    cluster.runForMs(1_000);
    spare.disk.setHealth(SimulatedDisk.Health.STALLED);
    recoveryReplies.releasePackets();
    cluster.runUntil(() -> !getStatus(spare).isRecovering());
    cluster.runForMs(200);

    spare.losePower();
    spare.disk.setHealth(SimulatedDisk.Health.WORKING);
    leader.restartProcess();
    spare.restartProcess();

    cluster.commitValue(GROUP);
  }

  @Test
  void goalThatNeedsNoStepStillSupersedesOlderGoals() {
    leader.host.changeMembers(GROUP, RaftCluster.getAddresses(voters), 2);
    cluster.runForMs(1_000);
    leader.host.changeMembers(GROUP, List.of(leader.address, second.address), 1);
    cluster.runForMs(1_000);

    assertThat(cluster.getMembership(GROUP))
        .isEqualTo(new Membership(RaftCluster.getAddresses(voters), List.of(), 2));
  }

  @Test
  void stepWaitsForThePreviousStepToCommit() {
    cluster.holdMessages(second, leader, AppendReply.class);
    cluster.holdMessages(third, leader, AppendReply.class);
    long lastIndex = getStatus(leader).lastIndex();
    leader.host.changeMembers(GROUP, List.of(leader.address), ++goalVersion);
    cluster.runForMs(400);

    assertThat(getStatus(leader).lastIndex()).isEqualTo(lastIndex + 1);
  }

  @Test
  void soleVoterCommitsReadsAndRecovers() {
    changeVoters(List.of(second));
    second.losePower();
    second.restartProcess();
    cluster.commitValue(GROUP);
    second.getStateMachine(GROUP).startRead();

    cluster.runUntil(() -> cluster.getHistory(GROUP).confirmedReadCount == 1);
  }

  @Test
  void forcedSurvivorLeadsAndTakesNewMembers() {
    cluster.runForMs(100);
    voters.forEach(RaftNode::losePower);
    third.restartProcess();
    assertNoNewLeader();

    third.host.forceSoleMembership(GROUP);
    changeVoters(cluster.nodes.subList(2, 5));
    cluster.awaitConvergence(GROUP);
  }

  @Test
  void rejectsDuplicateVoters() {
    assertThatThrownBy(
            () -> leader.host.changeMembers(GROUP, List.of(second.address, second.address), 1))
        .hasMessageContaining("distinct members");
  }
}
