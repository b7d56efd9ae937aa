package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.replication.RaftMessage.VoteReply;
import dev.tenure.core.replication.RaftMessage.VoteRequest;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Durations are in simulated time, so they do not depend on the machine. */
final class ElectionTest extends ThreeVoterScenario {
  @Test
  void firstFounderLeadsInitially() {
    cluster.createGroup(1, List.of(third, leader, second));

    assertThat(cluster.awaitLeader(GROUP)).isSameAs(leader);
    assertThat(cluster.awaitLeader(1)).isSameAs(third);
  }

  @Test
  void crashedLeaderIsReplacedWithin500Ms() {
    for (int round = 0; round < 50; round++) {
      RaftNode crashed = cluster.awaitLeader(GROUP);
      cluster.commitValue(GROUP);
      crashed.process.crash();
      cluster.runForMs(500);
      assertThat(cluster.findLeader(GROUP)).isPresent();
      cluster.runForMs(7L * round);
      crashed.restartProcess();
      cluster.awaitConvergence(GROUP);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leaderCutOffInOneDirectionIsReplacedWithin700Ms(boolean isInbound) {
    List<Address> leaderSide = List.of(leader.address);
    List<Address> followers = List.of(second.address, third.address);
    cluster.network.partitionOneWay(
        isInbound ? followers : leaderSide, isInbound ? leaderSide : followers);
    cluster.runForMs(700);

    assertThat(leader.isLeader(GROUP)).isFalse();
    assertThat(cluster.findLeader(GROUP)).isPresent();
    assertNoNewLeader();
  }

  @Test
  void idleGroupSendsRarelyAndKeepsItsLeaderWhenSuspected() {
    cluster.runForMs(3_000);
    PacketFilter packets =
        cluster.network.copyPackets(packet ->
            packet.sender().equals(leader.address) && packet.destination().equals(second.address));
    cluster.runForMs(10_000);
    assertThat(packets.getPackets()).hasSizeLessThanOrEqualTo(40);

    for (int round = 0; round < 10; round++) {
      voters.forEach(node -> node.host.suspectLeader(GROUP));
      cluster.runForMs(3_050);
    }
    assertThat(cluster.getCount("replication.idle_groups_woken")).isEqualTo(20);
    assertThat(cluster.getCount("replication.leader_timeouts")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void idleGroupReplacesACrashedLeader(boolean isSuspected) {
    cluster.runForMs(3_000);
    leader.process.crash();
    if (isSuspected) {
      List.of(second, third).forEach(node -> node.host.suspectLeader(GROUP));
    }
    cluster.runForMs(isSuspected ? 400 : 2_100);

    assertThat(cluster.findLeader(GROUP)).isPresent();
  }

  @Test
  void idleLeaderDetectsALostMajorityWithinASecond() {
    cluster.runForMs(3_000);
    cluster.isolateNode(leader);
    cluster.runForMs(1_000);

    assertThat(leader.isLeader(GROUP)).isFalse();
  }

  @Test
  void followerThatCannotHearTheLeaderDeposesNobody() {
    cluster.network.partitionOneWay(List.of(leader.address), List.of(second.address));
    assertNoNewLeader();
    cluster.network.healPartitions();
    assertNoNewLeader();

    assertThat(cluster.getCount("replication.pre_votes_refused_for_leader")).isPositive();
  }

  @Test
  void flappingFollowerDeposesNobody() {
    for (int round = 0; round < 20; round++) {
      cluster.isolateNode(second);
      cluster.runForMs(100L * round);
      cluster.network.healPartitions();
      cluster.runForMs(150);
      second.restartProcess();
    }

    assertThat(getStatus(leader).term()).isEqualTo(1);
    assertThat(leader.isLeader(GROUP)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodesThatAllStallRepeatedlyKeepTheirLeader(boolean isLeaderSlowest) {
    stallNodes(voters, 200);
    stallNodes(voters, 200);
    for (int round = 0; round < 10; round++) {
      stallNodes(voters, 200);
      stallNodes(isLeaderSlowest ? List.of(leader) : List.of(second, third), 800);
    }

    assertThat(cluster.getCount("replication.leader_timeouts")).isZero();
    assertThat(cluster.getCount("replication.majorities_lost")).isZero();

    cluster.runForMs(5_000);
    cluster.commitValue(GROUP);
    leader.process.crash();
    cluster.runForMs(500);
    assertThat(cluster.findLeader(GROUP)).as("the leader, once the stalls have ended").isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodesWithLongQueuesKeepTheirLeader(boolean isLeaderSlow) {
    List<RaftNode> slowNodes = isLeaderSlow ? List.of(leader) : List.of(second, third);
    for (int round = 0; round < 5; round++) {
      cluster.commitValue(GROUP);
      slowNodes.forEach(node -> node.process.setMessageCost(Duration.ofMillis(700)));
      cluster.runForMs(2_000);
      slowNodes.forEach(node -> node.process.setMessageCost(Duration.ZERO));
      cluster.runForMs(2_000);
    }

    assertThat(cluster.getCount("replication.leader_timeouts")).isZero();
    assertThat(cluster.getCount("replication.majorities_lost")).isZero();
    assertThat(getStatus(leader).term()).isEqualTo(1);
  }

  @Test
  void followersAbandonALiveNodeThatSendsNothingForTheirGroup() {
    cluster.createGroup(1, List.of(third, leader, second));
    cluster.awaitLeader(1);
    cluster.commitValue(GROUP);
    leader.host.removeGroup(GROUP);
    cluster.runForMs(1_200);

    assertThat(cluster.findLeader(GROUP)).isPresent();
  }

  private void stallNodes(List<RaftNode> nodes, long durationMs) {
    cluster.commitValue(GROUP);
    nodes.forEach(node -> node.process.pause());
    cluster.runForMs(durationMs);
    nodes.forEach(node -> node.process.resume());
    cluster.runForMs(10);
  }

  @Test
  void pausedNodesDoNotSuspectEachOther() {
    voters.forEach(node -> node.process.pause());
    cluster.runForMs(5_000);
    second.process.resume();
    third.process.resume();
    cluster.runForMs(50);
    leader.process.resume();

    assertNoNewLeader();
    assertThat(cluster.getCount("replication.leader_timeouts")).isZero();
  }

  @Test
  void candidateRequestsVotesOnlyOnceItsTermIsDurable() {
    assertElectionMessageWaitsForSync(second, third, VoteRequest.class);
  }

  @Test
  void voteIsSentOnlyOnceItIsDurable() {
    assertElectionMessageWaitsForSync(third, second, VoteReply.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartedVoterDoesNotVoteAgainInTheSameTerm(boolean isWiped) {
    cluster.isolateNode(third);
    leader.host.transferLeadership(GROUP, second.address);
    cluster.runUntil(() -> second.isLeader(GROUP));
    cluster.network.healPartitions();
    if (isWiped) {
      restartWithEmptyDisk(leader);
    } else {
      leader.restartProcess();
    }
    cluster.awaitConvergence(GROUP);
    long term = getStatus(leader).term();
    PacketFilter votes = cluster.holdMessages(leader, third, VoteReply.class);
    VoteRequest request = new VoteRequest(7, false, new LogPosition(term, 1_000));

    cluster.injectMessage(third, leader, new Envelope(GROUP, term, request));
    cluster.runForMs(100);
    assertThat(votes.hasPackets()).isFalse();

    cluster.injectMessage(third, leader, new Envelope(GROUP, term + 1, request));
    cluster.runUntil(votes::hasPackets);
  }

  private void assertElectionMessageWaitsForSync(
      RaftNode sender, RaftNode destination, Class<? extends RaftMessage> type) {
    PacketFilter messages = cluster.holdMessages(sender, destination, type);
    sender.disk.setHealth(SimulatedDisk.Health.STALLED);
    leader.host.transferLeadership(GROUP, second.address);
    cluster.runForMs(100);
    assertThat(messages.hasPackets()).isFalse();

    sender.disk.setHealth(SimulatedDisk.Health.WORKING);
    cluster.runUntil(messages::hasPackets);
  }
}
