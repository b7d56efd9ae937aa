package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A commit notice waits for a piggyback only while no request waits for its grant. */
class CommitNoticeTest {
  private final ScriptedCluster cluster = new ScriptedCluster(3, ProtocolOptions.DEFAULT);
  private final ContextKey own = cluster.createContext(0, 1);
  private final ContextKey remote = cluster.createContext(1, 2);
  private final List<Urgency> urgencies = cluster.getLeaderNode(0).noticeUrgencies;

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void noticeOfAnAdditionWaitsForAPiggyback() {
    submitAddition().awaitResult();
    cluster.clock.runFor(10);

    assertThat(urgencies).containsExactly(Urgency.BACKGROUND);
    assertThat(countAwaitedMessages()).isZero();
  }

  @Test
  void noticeOfAnAssignmentIsSentSoon() {
    cluster.submitEvent(0, run -> run.incrementField(remote, 0)).awaitResult();
    cluster.clock.runFor(10);

    assertThat(urgencies).containsExactly(Urgency.SOON);
  }

  @Test
  void noticeOfAPlanThatChangesAnOwnHeaderIsSentSoon() {
    cluster
        .submitEvent(0, run -> run.setLevel(own, 3) + run.addBelowLimit(remote, 0, 9))
        .awaitResult();
    cluster.clock.runFor(10);

    assertThat(urgencies).containsExactly(Urgency.SOON);
  }

  @Test
  void firstWaiterHastensABufferedNotice() {
    Gate buffer = cluster.holdMessages(0, 1, ShardMessage.Commit.class);
    submitAddition().awaitResult();
    cluster.clock.runFor(10);
    buffer.stopHolding();
    List<Call> reads = List.of(submitRead(1), submitRead(1));
    cluster.clock.runFor(2);

    assertThat(urgencies).containsExactly(Urgency.BACKGROUND, Urgency.IMMEDIATE);
    assertThat(reads).extracting(Call::awaitResult).containsExactly("1", "1");
    assertThat(countAwaitedMessages()).isOne();
    buffer.deliverMessages();
    assertThat(cluster.readField(remote, 0)).isOne();
  }

  @Test
  void waiterBeforeTheDecisionMakesTheNoticeImmediate() {
    Gate grant = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    submitAddition();
    cluster.clock.runFor(5);
    Call read = submitRead(2);
    cluster.clock.runFor(2);
    grant.deliverMessages();
    cluster.clock.runFor(2);

    assertThat(urgencies).containsExactly(Urgency.IMMEDIATE);
    assertThat(read.awaitResult()).isEqualTo("1");
  }

  @Test
  void waiterFlushesAStagedDecision() {
    submitAddition().awaitResult();
    assertThat(urgencies).isEmpty();
    Call read = submitRead(1);
    cluster.clock.runFor(2);

    assertThat(urgencies).containsExactly(Urgency.IMMEDIATE);
    assertThat(read.awaitResult()).isEqualTo("1");
  }

  private Call submitAddition() {
    return cluster.submitEvent(
        0, run -> run.incrementField(own, 0) + run.addBelowLimit(remote, 0, 9));
  }

  private Call submitRead(int shard) {
    return cluster.submitEvent(shard, run -> run.readField(remote, 0));
  }

  private long countAwaitedMessages() {
    return cluster.sentEnvelopes.stream()
        .filter(envelope -> envelope.message() instanceof ShardMessage.Awaited)
        .count();
  }
}
