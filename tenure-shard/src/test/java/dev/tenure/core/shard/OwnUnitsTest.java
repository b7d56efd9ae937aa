package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A remote holder of one context of shard 0 starts no convoy there. */
class OwnUnitsTest {
  private final ScriptedCluster cluster = new ScriptedCluster(4, ProtocolOptions.DEFAULT);
  private final ContextKey first = cluster.createContext(0, 1);
  private final ContextKey second = cluster.createContext(0, 2);

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void waiterDoesNotBlockItsEarlierContexts() {
    Gate blocker = holdExclusively(1, second);
    Call waiter = cluster.submitEvent(0, this::incrementBoth);
    cluster.clock.runFor(2);
    Call other = cluster.submitEvent(0, run -> run.incrementField(first, 0));
    cluster.clock.runFor(5);

    assertThat(other.replies).hasSize(1);
    assertThat(waiter.replies).isEmpty();
    blocker.deliverMessages();
    assertThat(waiter.awaitResult()).isEqualTo("2,2");
  }

  /** The plan is valid after each turn, so only the request for all contexts finds the holder. */
  @Test
  void turnAtOneContextGrantsNoOther() {
    Gate firstBlocker = holdEscrow(1, first);
    Call waiter = cluster.submitEvent(0, this::incrementBoth);
    cluster.clock.runFor(2);
    Gate secondBlocker = holdExclusively(2, second);
    firstBlocker.deliverMessages();
    cluster.clock.runFor(10);

    assertThat(waiter.replies).isEmpty();
    secondBlocker.deliverMessages();
    assertThat(waiter.awaitResult()).isEqualTo("1,2");
  }

  @Test
  void waiterKeepsItsContextsAfterManyTurnsAndSoDoesNotStarve() {
    List<ContextKey> contexts = List.of(first, second);
    Gate blocker = holdEscrow(1, first);
    Call waiter = cluster.submitEvent(0, this::incrementBoth);
    int turnCount = 0;
    while (waiter.replies.isEmpty() && turnCount++ < 40) {
      int holderShard = 1 + turnCount % 2;
      ContextKey context = contexts.get(turnCount % 2);
      Gate next = cluster.holdMessages(holderShard, 0, ShardMessage.Commit.class);
      Call holder = cluster.submitEvent(holderShard, run -> holdWithoutChange(run, context));
      cluster.clock.runFor(6);
      blocker.deliverMessages();
      cluster.clock.runFor(6);
      holder.awaitResult();
      cluster.clock.runFor(100);
      blocker = next;
    }

    assertThat(waiter.replies).hasSize(1);
    assertThat(turnCount).isGreaterThan(10);
    blocker.deliverMessages();
  }

  @Test
  void writerThatQueuesBehindAWaitingReaderIsHandedDown() {
    Gate blocker = holdExclusively(1, first);
    Call reader = cluster.submitEvent(0, run -> run.readField(first, 0));
    cluster.clock.runFor(2);
    Call writer = cluster.submitEvent(2, run -> run.incrementField(first, 0));
    cluster.clock.runFor(5);

    assertThat(cluster.getCount("admission.hand_downs")).isOne();
    blocker.deliverMessages();
    assertThat(List.of(reader.awaitResult(), writer.awaitResult())).containsExactly("1", "2");
  }

  @Test
  void handedDownEventOfMediumLengthRunsOnTheLoop() {
    Gate blocker = holdExclusively(1, first);
    cluster.submitEvent(0, run -> run.incrementField(first, 0));
    cluster.clock.runFor(2);
    Call call =
        cluster
            .createCall(2, run -> run.incrementField(first, 0))
            .requireSteps(10_000)
            .sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(20);
    assertThat(cluster.getCount("admission.hand_downs")).isOne();
    long senderRunCount = cluster.getCount("event.worker_runs");
    blocker.deliverMessages();

    assertThat(call.awaitResult()).isEqualTo("3");
    assertThat(cluster.getCount("event.worker_runs")).isPositive().isEqualTo(senderRunCount);
  }

  private String incrementBoth(ScriptedRun run) {
    return run.incrementField(first, 0) + "," + run.incrementField(second, 0);
  }

  private Gate holdExclusively(int coordinatorShard, ContextKey context) {
    return holdUntilCommit(coordinatorShard, run -> run.incrementField(context, 0));
  }

  private Gate holdEscrow(int coordinatorShard, ContextKey context) {
    Gate commit = holdUntilCommit(coordinatorShard, run -> holdWithoutChange(run, context));
    // The commit of an escrow is sent late.
    cluster.clock.runFor(100);
    return commit;
  }

  private Gate holdUntilCommit(int coordinatorShard, Script script) {
    Gate commit = cluster.holdMessages(coordinatorShard, 0, ShardMessage.Commit.class);
    cluster.submitEvent(coordinatorShard, script).awaitResult();
    return commit;
  }

  /** Excludes the assignments of field 0, and leaves their plans valid. */
  private static long holdWithoutChange(ScriptedRun run, ContextKey context) {
    return run.requireNonNegative(context, 0) + run.addBelowLimit(context, 1, 1_000);
  }
}
