package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.unit.ContextKey;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Events that exceed a limit only while the first field of {@code flag} is 0. */
class StaleRefusalTest {
  private static final long HEAP_BYTES = 4 << 20;
  private static final int OVERSIZED_WRITE_BYTES = 1 << 20;

  private final ScriptedCluster cluster =
      new ScriptedCluster(3, ProtocolOptions.DEFAULT.withHeapBytes(HEAP_BYTES));
  private final ContextKey flag = cluster.createContext(1, 1);
  private final ContextKey target = cluster.createContext(2, 1);

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void staleCacheDoesNotExceedTheStorageForOutcomes() {
    Script script = run -> run.incrementField(target, 0) + "x".repeat(isFlagSet(run) ? 0 : 10_000);
    setStorageLevel(0, StorageLevel.OUTCOMES_FULL);
    assertRefused(cluster.submitEvent(0, script), "storage full");

    setFlag();

    assertThat(cluster.submitEvent(0, script).awaitResult()).isEqualTo("1");
  }

  @Test
  void staleCacheDoesNotExceedTheStorageOfAnotherShard() {
    Script script = run -> isFlagSet(run) ? 0 : run.writeField(target, 0, 1_000);
    setStorageLevel(2, StorageLevel.FULL);
    assertRefused(cluster.submitEvent(0, script), "storage full");

    setFlag();

    assertThat(cluster.createKeyedCall(0, script).sendCopy(Request.Kind.RETRY).awaitResult())
        .isEqualTo("0");
  }

  @Test
  void deposedCoordinatorDoesNotRefuseAnEventAsTooLarge() {
    assertRefused(cluster.submitEvent(1, this::writeSizedField), "too large");
    ScriptedLeader deposedLeader = cluster.replaceLeader(1, true);
    setFlag();

    Call call =
        cluster
            .createCall(1, this::writeSizedField)
            .sendCopy(Request.Kind.ONLY_COPY, deposedLeader.address);
    cluster.clock.runFor(100);

    assertThat(call.replies).extracting(reply -> Refusal.decode(reply.body()).reason()).isEmpty();
    assertThat(call.sendCopy(Request.Kind.RETRY).awaitResult()).isEqualTo("1");
  }

  @Test
  void deposedParticipantDoesNotValidateARefusal() {
    assertRefused(cluster.submitEvent(0, this::writeSizedField), "too large");
    Gate prepares = cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    Call call = cluster.submitEvent(0, this::writeSizedField);
    cluster.clock.runFor(1);
    prepares.stopHolding();
    Gate resentPrepares = cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    cluster.replaceLeader(1, true);
    setFlag();
    resentPrepares.stopHolding();

    prepares.deliverMessages();

    assertThat(call.awaitResult()).isEqualTo("1");
  }

  @Test
  void fullLogStillStoresTheRefusalOfAKeyedCall() {
    cluster.getLeaderNode(2).isLogFull = true;
    Call call = cluster.createKeyedCall(2, run -> run.incrementField(target, 0));

    call.sendCopy(Request.Kind.RETRY);

    assertRefused(call, "overloaded: the log");
  }

  private long writeSizedField(ScriptedRun run) {
    return run.writeField(flag, 1, isFlagSet(run) ? 1 : OVERSIZED_WRITE_BYTES);
  }

  private boolean isFlagSet(ScriptedRun run) {
    return run.readField(flag, 0) > 0;
  }

  private void setFlag() {
    cluster.submitEvent(1, run -> run.incrementField(flag, 0)).awaitResult();
  }

  private void setStorageLevel(int shard, StorageLevel level) {
    ShardLeader leader = cluster.getLeaderNode(shard).host.getLeader(shard);
    leader.getLeaderTerm().getMemory().getShardStorage().recordLevel(level);
  }

  private static void assertRefused(Call call, String expectedPrefix) {
    Reply reply = call.awaitReply();
    assertThat(reply.status()).isEqualTo(Reply.Status.REFUSED);
    assertThat(Refusal.decode(reply.body()).reason()).startsWith(expectedPrefix);
  }
}
