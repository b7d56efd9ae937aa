package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.replication.RaftMessage.Append;
import dev.tenure.core.replication.RaftMessage.VoteReply;
import dev.tenure.core.replication.RaftMessage.VoteRequest;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Five voters, of which {@code second} restarts with an empty disk while another is silent. */
final class EmptyReplicaFenceTest extends ThreeVoterScenario {
  private static final long LONGER_THAN_FENCE_DELAY_MS = 8_000;

  private final RaftNode fifth = cluster.nodes.getLast();

  EmptyReplicaFenceTest() {
    changeVoters(cluster.nodes);
  }

  @Test
  void emptyReplicaCountsAgainWithoutALostMember() {
    cluster.commitValue(GROUP);
    fifth.losePower();
    restartWithEmptyDisk(second);
    cluster.runUntil(() -> !getStatus(second).isRecovering());

    leader.losePower();

    cluster.commitValue(GROUP);
  }

  @Test
  void silentLeaderCommitsNothingWithAForgottenAcknowledgment() {
    PacketFilter appendsToThird = cluster.holdMessages(leader, third, Append.class);
    cluster.holdMessages(leader, spare, Append.class);
    cluster.holdMessages(leader, fifth, Append.class);
    long value = cluster.proposeValue(leader, GROUP, 0);
    cluster.runForMs(20);
    leader.process.pause();
    cluster.holdMessages(second, leader, RaftMessage.class);
    // Without votes, nothing but the fence raises the term of the others.
    holdAllMessages(VoteRequest.class::isInstance);
    restartWithEmptyDisk(second);
    waitUntilFenced();

    appendsToThird.releasePackets();
    cluster.runForMs(50);
    leader.process.resume();
    cluster.runForMs(1_000);

    assertThat(getCommittedValues()).doesNotContain(value);
  }

  @Test
  void forgottenVoteForASilentCandidateIsNotCastAgain() {
    for (RaftNode voter : List.of(leader, third, spare)) {
      cluster.holdMessages(fifth, voter, RaftMessage.class);
    }
    PacketFilter votes = cluster.holdMessages(second, fifth, VoteReply.class);
    holdAllMessages(message -> message instanceof VoteRequest request && request.isPreVote());
    leader.host.transferLeadership(GROUP, fifth.address);
    cluster.runUntil(votes::hasPackets);
    long votedTerm = getStatus(second).term();
    fifth.process.pause();
    restartWithEmptyDisk(second);
    cluster.runForMs(1_000);
    assertThat(getStatus(third).term()).isLessThan(votedTerm);
    waitUntilFenced();

    PacketFilter laterVotes = cluster.holdMessages(second, third, VoteReply.class);
    requestVoteOfSecond(votedTerm);
    assertThat(laterVotes.hasPackets()).isFalse();
    requestVoteOfSecond(votedTerm + 1);
    assertThat(laterVotes.hasPackets()).isTrue();
  }

  @Test
  void entryOfASingleReplierKeepsTheStaleOnesFromLeading() {
    long value = commitOnThreeVotersAndLoseTheLeader();
    List<PacketFilter> campaigns =
        List.of(second, spare, fifth).stream()
            .map(voter -> cluster.holdMessages(third, voter, VoteRequest.class))
            .toList();
    restartWithEmptyDisk(second);
    waitUntilFenced();
    assertNoNewLeader();

    campaigns.forEach(PacketFilter::releasePackets);
    cluster.commitValue(GROUP);
    assertThat(getCommittedValues()).contains(value);
  }

  @Test
  void oldCopyDoesNotVerifyAnEmptyReplica() {
    SimulatedDisk.Image oldCopy = third.disk.copyImage();
    commitOnThreeVotersAndLoseTheLeader();
    third.losePower();
    third.disk.restoreImage(oldCopy);
    third.restartProcess();
    restartWithEmptyDisk(second);

    assertGroupWaitsForTheLeader();
  }

  @Test
  void emptyReplicasDoNotVerifyEachOther() {
    commitOnThreeVotersAndLoseTheLeader();
    restartWithEmptyDisk(third);
    restartWithEmptyDisk(second);

    assertGroupWaitsForTheLeader();
  }

  /** Also leaves time for the rounds that follow the fence, after which {@code second} votes. */
  private void waitUntilFenced() {
    cluster.runUntil(() -> cluster.getCount("replication.recovery_fences") > 0);
    cluster.runForMs(500);
  }

  private void assertGroupWaitsForTheLeader() {
    cluster.runForMs(LONGER_THAN_FENCE_DELAY_MS);
    assertThat(getStatus(second).isRecovering()).isTrue();
    assertThat(cluster.findLeader(GROUP)).isEmpty();

    leader.restartProcess();
    cluster.awaitConvergence(GROUP);
  }

  /** Returns a committed value that {@code spare} and {@code fifth} lack. */
  private long commitOnThreeVotersAndLoseTheLeader() {
    cluster.network.partition(
        List.of(spare.address, fifth.address), RaftCluster.getAddresses(voters));
    cluster.commitValue(GROUP);
    leader.process.crash();
    cluster.runForMs(10);
    cluster.network.healPartitions();
    return getCommittedValues().getLast();
  }

  private void requestVoteOfSecond(long term) {
    VoteRequest request = new VoteRequest(1, /* isPreVote= */ false, new LogPosition(term, 1_000));
    cluster.injectMessage(third, second, new Envelope(GROUP, term, request));
    cluster.runForMs(200);
  }

  private void holdAllMessages(Predicate<RaftMessage> condition) {
    cluster.network.holdPackets(
        packet -> condition.test(Envelope.readFrom(packet.openPayload()).body()));
  }
}
