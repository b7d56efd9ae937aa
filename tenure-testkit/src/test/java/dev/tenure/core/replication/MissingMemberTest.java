package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.replication.RaftMessage.Append;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebooted replicas, while some node that they ask does not answer. */
final class MissingMemberTest extends ThreeVoterScenario {
  private static final long LONGER_THAN_FENCE_DELAY_MS = 8_000;

  private final RaftNode fifth = cluster.nodes.getLast();

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void fourOfFiveResumeAfterAPowerLossOnceTheirDisksAreDeclaredIntact(int missingIndex) {
    changeVoters(cluster.nodes);
    cluster.commitValue(GROUP);
    cluster.nodes.forEach(RaftNode::losePower);
    List<RaftNode> returning =
        cluster.nodes.stream().filter(node -> node.address.port() != missingIndex).toList();
    returning.forEach(RaftNode::restartProcess);
    cluster.runForMs(LONGER_THAN_FENCE_DELAY_MS);
    assertThat(cluster.findLeader(GROUP)).isEmpty();

    returning.subList(0, 3).forEach(node -> assertThat(node.host.declareIntact(GROUP)).isTrue());
    cluster.commitValue(GROUP);
    cluster.runUntil(() -> returning.stream().noneMatch(node -> getStatus(node).isRecovering()));
    cluster.nodes.get(missingIndex).restartProcess();
    cluster.awaitConvergence(GROUP);
  }

  @Test
  void oldCopiesDoNotVerifyEachOther() {
    changeVoters(cluster.nodes);
    SimulatedDisk.Image secondCopy = second.disk.copyImage();
    SimulatedDisk.Image thirdCopy = third.disk.copyImage();
    cluster.network.partition(
        List.of(spare.address, fifth.address), RaftCluster.getAddresses(voters));
    cluster.commitValue(GROUP);
    leader.process.crash();
    cluster.runForMs(10);
    cluster.network.healPartitions();
    rebootOnCopy(second, secondCopy);
    rebootOnCopy(third, thirdCopy);

    cluster.runForMs(LONGER_THAN_FENCE_DELAY_MS);

    assertThat(cluster.findLeader(GROUP)).isEmpty();
    leader.restartProcess();
    cluster.awaitConvergence(GROUP);
  }

  @Test
  void oldCopiesOfTwoFoundersOfFiveAwaitTheirSeeds() {
    List<RaftNode> founders = List.of(leader, second);
    changeVoters(founders);
    List<SimulatedDisk.Image> copies =
        founders.stream().map(node -> node.disk.copyImage()).toList();
    third.host.removeGroup(GROUP);
    changeVoters(cluster.nodes);
    cluster.commitValue(GROUP);
    cluster.nodes.forEach(RaftNode::losePower);
    for (RaftNode founder : founders) {
      founder.toleratedFaultCount = 2;
      founder.mappedHosts = RaftCluster.getAddresses(founders);
      founder.seeds = RaftCluster.getAddresses(voters);
      rebootOnCopy(founder, copies.get(founders.indexOf(founder)));
    }

    assertNoNewLeader();

    List.of(third, spare, fifth).forEach(RaftNode::restartProcess);
    cluster.awaitConvergence(GROUP);
  }

  @Test
  void unverifiedVoterDoesNotConfirmThatAReplicaIsNoVoter() {
    cluster.holdMessages(second, third, RaftMessage.RecoveryReply.class);
    PacketFilter replies = cluster.holdMessages(second, spare, RaftMessage.RecoveryReply.class);
    third.losePower();
    third.restartProcess();
    spare.host.joinGroup(GROUP, RaftCluster.getAddresses(voters));
    leader.host.changeMembers(
        GROUP, RaftCluster.getAddresses(List.of(leader, second, spare)), ++goalVersion);

    cluster.runForMs(LONGER_THAN_FENCE_DELAY_MS);
    assertThat(getStatus(spare).isRecovering()).isTrue();

    replies.releasePackets();
    cluster.runUntil(() -> !getStatus(spare).isRecovering());
  }

  private static void rebootOnCopy(RaftNode node, SimulatedDisk.Image copy) {
    node.losePower();
    node.disk.restoreImage(copy);
    node.restartProcess();
  }

  @Test
  void memberThatWasEmptyWhenItAnsweredCountsOnceItHasCaughtUp() {
    changeVoters(cluster.nodes);
    PacketFilter repliesToThird =
        cluster.holdMessages(leader, third, RaftMessage.RecoveryReply.class);
    restartWithEmptyDisk(third);
    cluster.holdMessages(fifth, second, RaftMessage.RecoveryReply.class);
    second.losePower();
    second.restartProcess();
    cluster.runForMs(3_000);
    assertThat(getStatus(second).isRecovering()).isTrue();

    repliesToThird.releasePackets();

    cluster.runUntil(() -> !getStatus(second).isRecovering());
  }

  @Test
  void missingLeaderCommitsNothingWithAForgottenAcknowledgment() {
    changeVoters(cluster.nodes);
    SimulatedDisk.Image oldCopy = second.disk.copyImage();
    PacketFilter appendsToThird = cluster.holdMessages(leader, third, Append.class);
    cluster.holdMessages(leader, spare, Append.class);
    cluster.holdMessages(leader, fifth, Append.class);
    long value = cluster.proposeValue(leader, GROUP, 0);
    cluster.runForMs(20);
    leader.process.pause();
    cluster.holdMessages(second, leader, RaftMessage.class);
    second.losePower();
    second.disk.restoreImage(oldCopy);
    // Without votes, nothing but the fence raises the term of the others.
    cluster.network.holdPackets(packet ->
        Envelope.readFrom(packet.openPayload()).body() instanceof RaftMessage.VoteRequest);
    second.restartProcess();
    cluster.runUntil(() -> !getStatus(second).isRecovering());

    appendsToThird.releasePackets();
    cluster.runForMs(50);
    leader.process.resume();
    cluster.runForMs(1_000);
    assertThat(getCommittedValues()).doesNotContain(value);
  }

  @Test
  void preVoteIsGrantedOnlyOnceTheTermOfTheCandidateIsDurable() {
    leader.process.crash();
    third.process.crash();
    cluster.runForMs(3_000);
    second.disk.setHealth(SimulatedDisk.Health.STALLED);
    PacketFilter replies = cluster.holdMessages(second, third, RaftMessage.VoteReply.class);
    cluster.injectMessage(
        third,
        second,
        new Envelope(GROUP, 50, new RaftMessage.VoteRequest(1, true, new LogPosition(50, 50))));
    cluster.runForMs(200);
    assertThat(replies.hasPackets()).isFalse();

    second.disk.setHealth(SimulatedDisk.Health.WORKING);
    cluster.runUntil(replies::hasPackets);
    assertThat(getStatus(second).term()).isEqualTo(50);
  }

  @Test
  void twoOfThreeResumeOnceTheirDisksAreDeclaredIntact() {
    cluster.isolateNode(third);
    cluster.commitValue(GROUP);
    voters.forEach(RaftNode::losePower);
    cluster.network.healPartitions();
    second.restartProcess();
    third.restartProcess();
    assertNoNewLeader();
    assertThat(getStatus(second).problem()).contains("unverified until [" + leader.address + "]");

    assertThat(second.host.declareIntact(GROUP)).isTrue();
    assertThat(third.host.declareIntact(GROUP)).isTrue();
    cluster.commitValue(GROUP);
    leader.restartProcess();
    cluster.awaitConvergence(GROUP);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allVotersResumeAfterAPowerLossWithoutTheDestinationOfAMove(boolean isLearner) {
    spare.process.crash();
    List<RaftNode> hosts = cluster.nodes.subList(0, 4);
    voters.forEach(node -> node.mappedHosts = RaftCluster.getAddresses(hosts));
    if (isLearner) {
      leader.host.changeMembers(
          GROUP, RaftCluster.getAddresses(List.of(leader, second, spare)), ++goalVersion);
      cluster.runUntil(() -> getStatus(third).learners().contains(spare.address));
    }
    cluster.commitValue(GROUP);
    voters.forEach(RaftNode::losePower);

    voters.forEach(RaftNode::restartProcess);

    cluster.awaitConvergence(GROUP);
  }

  @Test
  void twoVotersAwaitALearnerThatAnOldCopyMayHavePromoted() {
    changeVoters(List.of(leader, second));
    spare.process.crash();
    leader.host.changeMembers(
        GROUP, RaftCluster.getAddresses(List.of(leader, second, spare)), ++goalVersion);
    cluster.runUntil(() -> getStatus(second).learners().contains(spare.address));
    voters.forEach(RaftNode::losePower);

    voters.forEach(RaftNode::restartProcess);

    assertNoNewLeader();
  }

  @Test
  void rebootedLearnerWhosePromotionIsUncommittedNamesTheNodeThatItAwaits() {
    PacketFilter queries = cluster.holdMessages(spare, leader, RaftMessage.RecoveryQuery.class);
    third.process.crash();
    spare.host.joinGroup(GROUP, RaftCluster.getAddresses(voters));
    leader.host.changeMembers(
        GROUP, RaftCluster.getAddresses(List.of(leader, second, spare)), ++goalVersion);
    cluster.runForMs(1_000);
    long lastIndex = getStatus(second).lastIndex();
    queries.releasePackets();
    cluster.runUntil(() -> !getStatus(spare).isRecovering());
    PacketFilter appends = cluster.holdMessages(leader, spare, Append.class);
    cluster.runUntil(() -> getStatus(second).lastIndex() > lastIndex);
    spare.losePower();
    cluster.runForMs(3_000);
    appends.stopCapture();
    spare.restartProcess();

    assertNoNewLeader();
    assertThat(getStatus(spare).problem()).contains("unverified until [" + third.address + "]");
    assertThat(spare.host.declareIntact(GROUP)).isTrue();
    cluster.commitValue(GROUP);
  }

  @Test
  void emptyReplicaCannotBeDeclaredIntact() {
    leader.process.crash();
    restartWithEmptyDisk(second);
    cluster.runForMs(1_000);

    assertThat(second.host.declareIntact(GROUP)).isFalse();
    assertNoNewLeader();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldCopyOfASoleVoterAwaitsItsMapAndItsSeeds(boolean isMapCurrent) {
    changeVoters(List.of(leader));
    SimulatedDisk.Image oldCopy = leader.disk.copyImage();
    second.host.removeGroup(GROUP);
    third.host.removeGroup(GROUP);
    changeVoters(voters);
    cluster.commitValue(GROUP);
    voters.forEach(RaftNode::losePower);
    leader.disk.restoreImage(oldCopy);
    if (isMapCurrent) {
      leader.mappedHosts = RaftCluster.getAddresses(voters);
    } else {
      // The only seed has no replica, but its map names the hosts.
      leader.seeds = List.of(spare.address);
      spare.mappedHosts = RaftCluster.getAddresses(voters);
    }
    leader.restartProcess();
    assertNoNewLeader();

    second.restartProcess();
    third.restartProcess();
    cluster.awaitConvergence(GROUP);
  }
}
