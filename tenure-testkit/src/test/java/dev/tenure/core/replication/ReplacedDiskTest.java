package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines that return, with their boot markers, after others have taken their place. */
final class ReplacedDiskTest extends ThreeVoterScenario {
  private final RaftNode fifth = cluster.nodes.getLast();

  /** With many entries, the witness has released the frame in which it stored the new epoch. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void replacedMachineFormsNoMajorityWithAStaleWitness(int entryCount) {
    SimulatedDisk firstMachine = replaceMachine(second);
    for (int count = 0; count < entryCount; count++) {
      cluster.commitValue(GROUP);
      cluster.runForMs(10);
    }
    third.process.crash();
    cluster.commitValue(GROUP);
    leader.process.pause();
    cluster.runForMs(10);

    restartOnMachine(second, firstMachine);
    third.restartProcess();

    assertNoNewLeader();
    assertThat(getStatus(second).isRecovering()).isTrue();
    leader.process.resume();
    cluster.awaitConvergence(GROUP);
  }

  @Test
  void replacedMachineStaysUnverifiedAcrossARestart() {
    SimulatedDisk firstMachine = replaceMachine(second);
    third.process.crash();
    cluster.commitValue(GROUP);
    leader.process.crash();
    cluster.runForMs(10);
    restartOnMachine(second, firstMachine);
    third.restartProcess();
    cluster.runUntil(() -> getStatus(second).isRecovering());
    cluster.runForMs(500);

    second.restartProcess();

    assertNoNewLeader();
  }

  @Test
  void witnessThatWasItselfReplacedStillKnowsTheEpoch() {
    SimulatedDisk firstMachine = replaceMachine(second);
    replaceMachine(third);
    third.process.crash();
    cluster.commitValue(GROUP);
    leader.process.crash();
    cluster.runForMs(10);

    restartOnMachine(second, firstMachine);
    third.restartProcess();

    assertNoNewLeader();
  }

  @Test
  void replacementCountsOnlyOnceItsEpochIsDurableOnEveryMember() {
    third.disk.setHealth(SimulatedDisk.Health.STALLED);
    restartWithEmptyDisk(second);
    cluster.runForMs(3_000);

    assertThat(getStatus(second).isRecovering()).isTrue();
    third.disk.setHealth(SimulatedDisk.Health.WORKING);
    cluster.awaitConvergence(GROUP);
  }

  @Test
  void candidateThatMissedTheReplacementLearnsOfItFromAVoter() {
    changeVoters(cluster.nodes);
    // The others have no later entry than the candidate.
    fifth.process.crash();
    second.process.crash();
    cluster.runForMs(10);
    SimulatedDisk firstMachine = second.disk;
    SimulatedDisk copy = new SimulatedDisk(cluster.simulation);
    copy.restoreImage(firstMachine.copyImage());
    for (RaftNode node : cluster.nodes) {
      cluster.holdMessages(node, third, RaftMessage.Append.class);
      cluster.holdMessages(third, node, RaftMessage.VoteRequest.class);
    }
    restartOnMachine(second, copy);
    cluster.runUntil(() -> !getStatus(second).isRecovering());
    cluster.commitValue(GROUP);
    leader.process.crash();
    spare.process.crash();
    second.process.crash();
    cluster.runForMs(10);
    cluster.network.partition(List.of(second.address), List.of(third.address));
    cluster.holdMessages(second, fifth, RaftMessage.VoteRequest.class);

    restartOnMachine(second, firstMachine);
    fifth.restartProcess();

    assertNoNewLeader();
  }

  @Test
  void emptyReplicasDoNotReviveTheMembershipOfAFormerMember() {
    leader.process.crash();
    changeVoters(List.of(second, third, spare));
    changeVoters(List.of(spare, fifth));
    cluster.commitValue(GROUP);
    cluster.network.partition(
        RaftCluster.getAddresses(voters), RaftCluster.getAddresses(List.of(spare, fifth)));

    leader.restartProcess();
    restartWithEmptyDisk(second);
    restartWithEmptyDisk(third);

    assertNoNewLeader();
    assertThat(getStatus(second).isRecovering()).isTrue();
  }

  @Test
  void foundersThatVotedButStoredNoEntryResumeAfterAPowerLoss() {
    int group = 1;
    List<PacketFilter> appends =
        voters.stream()
            .map(node -> cluster.holdMessages(leader, node, RaftMessage.Append.class))
            .toList();
    voters.forEach(node -> node.host.createGroup(group, RaftCluster.getAddresses(voters)));
    cluster.runUntil(() -> leader.host.getStatus(group).lastIndex() > 0);
    cluster.runForMs(50);
    voters.forEach(RaftNode::losePower);
    appends.forEach(PacketFilter::stopCapture);

    voters.forEach(RaftNode::restartProcess);

    cluster.awaitConvergence(group);
  }

  @Test
  void secondRecoveryFromAnEmptyReplicaHasAHigherTerm() {
    leader.process.crash();
    third.process.crash();
    second.host.forceSoleMembership(GROUP);
    cluster.commitValue(GROUP);
    long firstTerm = getStatus(second).term();
    second.process.crash();
    cluster.runForMs(2_000);
    restartWithEmptyDisk(third);

    third.host.forceSoleMembership(GROUP);

    assertThat(getStatus(third).term()).isGreaterThan(firstTerm);
  }

  /** Replaces the machine of {@code node} by an empty one, and returns the old one. */
  private SimulatedDisk replaceMachine(RaftNode node) {
    SimulatedDisk oldMachine = node.disk;
    restartOnMachine(node, new SimulatedDisk(cluster.simulation));
    node.host.joinGroup(GROUP, RaftCluster.getAddresses(voters));
    cluster.awaitConvergence(GROUP);
    return oldMachine;
  }

  private static void restartOnMachine(RaftNode node, SimulatedDisk machine) {
    node.disk = machine;
    node.restartProcess();
  }
}
