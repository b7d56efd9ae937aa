package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.flow.FlowLimits;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that stay on shard 0, and which of them need no plan. */
class LocalReadTest {
  private final ScriptedCluster cluster = new ScriptedCluster(2, ProtocolOptions.DEFAULT);
  private final ContextKey own = cluster.createContext(0, 1);
  private final ContextKey remote = cluster.createContext(1, 2);

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void readHasNoAttemptMessageOrLogEntry() {
    cluster.submitEvent(0, run -> run.incrementField(own, 0)).awaitResult();
    ScriptedLeader node = cluster.getLeaderNode(0);
    int entryCount = node.log.size();
    int messageCount = cluster.sentEnvelopes.size();
    node.stallReplication();

    Call read = submitRead();
    cluster.clock.runFor(10);

    assertThat(node.host.getLeader(0).listAttemptKeys()).isEmpty();
    assertThat(read.replies).isEmpty();
    node.resumeReplication();
    assertThat(read.awaitResult()).isEqualTo("1");
    assertThat(node.log).hasSize(entryCount);
    assertThat(cluster.sentEnvelopes).hasSize(messageCount);
    assertLocalReadCount(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readWaitsForAnAcknowledgedWriteThatIsNotApplied(boolean changesLeader) {
    Gate commit = cluster.holdMessages(1, 0, ShardMessage.Commit.class);
    cluster
        .submitEvent(1, run -> run.incrementField(remote, 0) + run.addBelowLimit(own, 0, 10))
        .awaitResult();
    if (changesLeader) {
      cluster.replaceLeader(0, true);
    }

    assertReadWaitsFor(commit);
  }

  @Test
  void readWaitsForAStagedPlanThatTheNextLeaderRecovers() {
    Gate grant = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    cluster.submitEvent(0, run -> run.incrementField(own, 0) + run.incrementField(remote, 0));
    cluster.clock.runFor(10);
    grant.stopHolding();
    Gate pin = cluster.holdMessages(0, 1, ShardMessage.Pin.class);
    cluster.replaceLeader(0, true);

    assertReadWaitsFor(pin);
  }

  @Test
  void duplicateThatOnlyReadsGetsTheOutcomeThatWasStoredDuringItsConfirmation() {
    ContextKey other = cluster.createContext(0, 1);
    Gate grant = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    ScriptedLeader first = cluster.getLeaderNode(0);
    Call call =
        cluster.submitEvent(
            0,
            run ->
                first.equals(cluster.getLeaderNode(0))
                    ? run.incrementField(own, 0) + run.incrementField(remote, 0)
                    : run.readField(other, 0));
    cluster.clock.runFor(10);
    grant.stopHolding();
    Gate pin = cluster.holdMessages(0, 1, ShardMessage.Pin.class);
    cluster.replaceLeader(0, true);
    cluster.getLeaderNode(0).stallReplication();

    call.sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(10);
    pin.deliverMessages();
    cluster.clock.runFor(10);
    cluster.getLeaderNode(0).resumeReplication();

    assertThat(call.awaitResult()).isEqualTo("2");
    assertLocalReadCount(1);
  }

  @Test
  void readIsPlannedWhileADeploymentHoldsTheVersion() {
    Gate commit = cluster.holdMessages(1, 0, ShardMessage.Commit.class);
    cluster.submitEvent(1, run -> run.incrementVersion(0) + run.incrementVersion(1)).awaitResult();
    cluster.clock.runFor(100);

    submitRead().awaitResult();

    assertLocalReadCount(0);
    commit.deliverMessages();
  }

  @Test
  void readOfTheTimeIsPlanned() {
    cluster.submitEvent(0, run -> run.readField(own, 0) + run.readTimeUs()).awaitResult();

    assertLocalReadCount(0);
  }

  @Test
  void deposedLeaderRefusesTheReadAtItsDeadline() {
    ScriptedLeader deposed = cluster.replaceLeader(0, true);
    cluster.submitEvent(0, run -> run.incrementField(own, 0)).awaitResult();

    Call read =
        cluster
            .createCall(0, run -> run.readField(own, 0))
            .setTimeoutMs(500)
            .sendCopy(Request.Kind.ONLY_COPY, deposed.address);

    assertThat(read.awaitReply().status()).isEqualTo(Reply.Status.REFUSED);
    assertLocalReadCount(1);
  }

  @Test
  void endOfTheTermRedirectsTheRead() {
    ScriptedLeader node = cluster.getLeaderNode(0);
    node.stallReplication();
    Call read = submitRead();
    cluster.clock.runFor(10);

    node.stateMachine.onLeadershipLost();

    assertThat(read.awaitReply().status()).isEqualTo(Reply.Status.NOT_LEADER);
    cluster.replaceLeader(0, true);
  }

  @Test
  void unconfirmedReadsLeaveTheWindowUpToABound() {
    FlowLimits limits = FlowLimits.DEFAULT;
    cluster.getLeaderNode(0).stallReplication();
    List<Call> reads = Stream.generate(this::submitRead).limit(2_000).toList();
    cluster.clock.runFor(5);

    assertLocalReadCount(limits.idleWindowEvents() + limits.maxEvictedEvents() / 2);
    cluster.getLeaderNode(0).resumeReplication();
    reads.forEach(Call::awaitResult);
  }

  private Call submitRead() {
    return cluster.submitEvent(0, run -> run.readField(own, 0));
  }

  private void assertReadWaitsFor(Gate decision) {
    Call read = submitRead();
    cluster.clock.runFor(100);
    assertThat(read.replies).isEmpty();
    decision.deliverMessages();
    assertThat(read.awaitResult()).isEqualTo("1");
    assertLocalReadCount(0);
  }

  private void assertLocalReadCount(long expectedCount) {
    assertThat(cluster.getCount("event.local_reads")).isEqualTo(expectedCount);
  }
}
