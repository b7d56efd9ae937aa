package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.replication.RaftMessage.Append;
import dev.tenure.core.replication.RaftMessage.AppendReply;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class CommitTest extends ThreeVoterScenario {
  @Test
  void appendsDoNotWaitForReplies() {
    cluster.holdMessages(second, leader, AppendReply.class);
    for (int count = 0; count < 20; count++) {
      cluster.proposeValue(leader, GROUP, 0);
      cluster.runForMs(2);
    }

    assertThat(getStatus(second).lastIndex()).isEqualTo(getStatus(leader).lastIndex());
  }

  @Test
  void entryCommitsOnlyOnceAMajorityHasSyncedIt() {
    leader.disk.setHealth(SimulatedDisk.Health.STALLED);
    second.disk.setHealth(SimulatedDisk.Health.STALLED);
    long value = cluster.proposeValue(leader, GROUP, 0);
    cluster.runForMs(250);
    assertThat(getCommittedValues()).doesNotContain(value);

    second.disk.setHealth(SimulatedDisk.Health.WORKING);
    cluster.runForMs(100);
    assertThat(getCommittedValues()).contains(value);
    assertThat(leader.isLeader(GROUP)).isTrue();
  }

  @Test
  void entryOfAnEarlierTermDoesNotCommitByCountingReplicas() {
    cluster.isolateNode(third);
    cluster.network.partitionOneWay(List.of(leader.address), List.of(second.address));
    // An entry this large is sent in a message of its own.
    long value = cluster.proposeValue(leader, GROUP, 300_000);
    long index = getStatus(leader).lastIndex();
    cluster.runUntil(() -> !leader.isLeader(GROUP));
    cluster.holdMessages(
        leader,
        second,
        message ->
            message instanceof Append append
                && append.entries().stream().anyMatch(Entry::isMembership));
    cluster.network.healPartitions();
    cluster.isolateNode(third);
    cluster.runUntil(() -> getStatus(second).lastIndex() == index);
    cluster.runForMs(300);

    assertThat(getCommittedValues()).doesNotContain(value);
  }

  @Test
  void syncOfAReplacedEntryDoesNotAcknowledgeItsReplacement() {
    LogPosition last = appendUncommittedEntryToSecond();
    cluster.runForMs(50);
    second.disk.setHealth(SimulatedDisk.Health.STALLED);
    PacketFilter acknowledgments =
        cluster.holdMessages(
            second,
            third,
            message -> message instanceof AppendReply reply && reply.durableIndex() > last.index());
    cluster.injectMessage(
        third,
        second,
        new Envelope(
            GROUP, 2, new Append(last, List.of(new Entry(2, false, new byte[8])), 0, 0, 0, false)));
    cluster.runForMs(150);
    assertThat(acknowledgments.hasPackets()).isFalse();

    second.disk.setHealth(SimulatedDisk.Health.WORKING);
    cluster.runUntil(acknowledgments::hasPackets);
  }

  @Test
  void followerCommitsOnlyEntriesKnownToMatchTheLeader() {
    LogPosition last = appendUncommittedEntryToSecond();
    cluster.injectMessage(
        third,
        second,
        new Envelope(GROUP, 2, new Append(last, List.of(), last.index() + 1, 0, 0, false)));
    cluster.runForMs(50);

    assertThat(getStatus(second).commitIndex()).isEqualTo(last.index());
  }

  @Test
  void deposedLeaderConfirmsNoRead() {
    leader.getStateMachine(GROUP).startRead();
    cluster.runUntil(() -> cluster.getHistory(GROUP).confirmedReadCount == 1);
    PacketFilter oldReplies = cluster.holdMessages(second, leader, AppendReply.class);
    cluster.runUntil(oldReplies::hasPackets);
    leader.process.pause();
    cluster.isolateNode(leader);
    cluster.commitValue(GROUP);
    leader.process.resume();
    leader.getStateMachine(GROUP).startRead();
    oldReplies.releasePackets();
    cluster.runUntil(() -> !leader.isLeader(GROUP));

    assertThat(cluster.getHistory(GROUP).confirmedReadCount).isEqualTo(1);
  }

  @Test
  void readsAndIdleTimeWriteNothing() {
    cluster.runForMs(500);
    long syncCount = cluster.getCount("log.syncs");
    leader.getStateMachine(GROUP).startRead();
    cluster.runForMs(10_000);

    assertThat(cluster.getHistory(GROUP).confirmedReadCount).isEqualTo(1);
    assertThat(cluster.getCount("log.syncs")).isEqualTo(syncCount);
  }

  @ParameterizedTest
  @EnumSource(names = {"STALLED", "FULL", "FAILING_SYNCS"})
  void leaderWithAnUnhealthyDiskHandsOverReportsTheCauseAndRecovers(SimulatedDisk.Health health) {
    leader.disk.setHealth(health);
    for (int count = 0; count < 70 && leader.isLeader(GROUP); count++) {
      cluster.proposeValue(leader, GROUP, 4_000);
      cluster.runForMs(10);
    }
    assertThat(leader.isLeader(GROUP)).isFalse();
    assertThat(leader.host.getDiskFailure())
        .contains(
            switch (health) {
              case FULL -> "No space left";
              case FAILING_SYNCS -> "Input/output error";
              default -> "stalled";
            });
    cluster.commitValue(GROUP);

    leader.disk.setHealth(SimulatedDisk.Health.WORKING);
    cluster.runUntil(() -> leader.host.getDiskFailure() == null);
    third.process.crash();
    leader.restartProcess();
    cluster.commitValue(GROUP);
  }

  /**
   * Isolates {@code second}, appends an entry to it alone, and returns that entry's predecessor.
   */
  private LogPosition appendUncommittedEntryToSecond() {
    cluster.runForMs(200);
    cluster.isolateNode(second);
    LogPosition last = new LogPosition(1, getStatus(second).lastIndex());
    cluster.injectMessage(
        leader,
        second,
        new Envelope(
            GROUP, 1, new Append(last, List.of(new Entry(1, false, new byte[8])), 0, 0, 0, false)));
    return last;
  }
}
