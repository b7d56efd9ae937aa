package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Drives a leader's tables past their bounds. */
class MemoryBoundsTest {
  private static final long HEAP_BYTES = 4 << 20;
  private static final int WRITE_BYTES = 9 << 10;

  private final ScriptedCluster cluster =
      new ScriptedCluster(2, ProtocolOptions.DEFAULT.withHeapBytes(HEAP_BYTES));
  private final ContextKey remote = cluster.createContext(1, 1);

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void onlyTheNewestCopiesOfARunningRequestAreAnswered() {
    Gate grants = cluster.holdMessages(1, 0, ShardMessage.Granted.class);
    Call call = cluster.submitEvent(0, run -> run.incrementField(remote, 0));
    IntStream.range(1, 100).forEach(_ -> call.sendCopy(Request.Kind.RETRY));
    cluster.clock.runFor(10);
    grants.deliverMessages();
    cluster.clock.runFor(100);

    assertThat(call.replies)
        .allMatch(reply -> reply.status() == Reply.Status.COMMITTED)
        .extracting(Reply::copy)
        .containsExactlyElementsOf(IntStream.range(100 - 64, 100).boxed().toList());
    assertThat(cluster.readField(remote, 0)).isOne();
  }

  @Test
  void largeWriteIsRefusedWhileOtherShardsHavePreparedTooMuch() {
    Gate commits = cluster.holdMessages(0, 1, ShardMessage.Commit.class);
    int fieldCount = 0;
    Reply reply;
    do {
      assertThat(fieldCount).isLessThan(50);
      reply = submitWrite(fieldCount++, WRITE_BYTES).awaitReply();
    } while (reply.status() == Reply.Status.COMMITTED);

    assertThat(Refusal.decode(reply.body()).reason())
        .isEqualTo("overloaded: shard 1 has too many large writes in progress");
    assertThat(cluster.getLeaderNode(1).host.getStore(1).getByteCount(SystemContexts.PREPARES))
        .isBetween(HEAP_BYTES / 40, HEAP_BYTES / 40 + 2 * WRITE_BYTES);
    assertThat(submitWrite(fieldCount++, 100).awaitResult()).isEqualTo("100");
    commits.deliverMessages();
    cluster.clock.runFor(100);
    assertThat(submitWrite(fieldCount, WRITE_BYTES).awaitResult()).isEqualTo("" + WRITE_BYTES);
  }

  @Test
  void largeResultOfAResentReadIsDeliveredButNotStored() {
    Call call = cluster.createCall(0, _ -> "x".repeat(10_000)).sendCopy(Request.Kind.RETRY);

    Reply reply = call.awaitReply();
    assertThat(reply.body()).hasSize(10_000);
    assertThat(reply).matches(Reply::isLogged).matches(Reply::isDiscarded);
    assertThat(call.sendCopy(Request.Kind.LOOK_UP).awaitReply().status())
        .isEqualTo(Reply.Status.REFUSED);
  }

  @Test
  void largeResultOfAResentWriteIsStored() {
    Call call = cluster.createCall(0, run -> "x".repeat(10_000) + run.incrementField(remote, 0));

    assertThat(call.sendCopy(Request.Kind.RETRY).awaitReply().isDiscarded()).isFalse();
    assertThat(call.sendCopy(Request.Kind.LOOK_UP).awaitResult()).hasSize(10_001);
  }

  @Test
  void largeCorrectionIsNotRetainedForResends() {
    int byteCount = 20_000;
    cluster.submitEvent(0, run -> run.readField(remote, 0)).awaitResult();
    cluster.submitEvent(1, run -> run.writeField(remote, 0, byteCount)).awaitResult();
    Gate lostAnswers = cluster.holdMessages(1, 0, ShardMessage.Stale.class);
    Call read =
        cluster.submitEvent(
            0,
            run -> {
              byte[] value = run.readBytes(remote, 0);
              return value == null ? 0 : value.length;
            });
    cluster.clock.runFor(1);
    lostAnswers.stopHolding();

    assertThat(read.awaitResult()).isEqualTo("" + byteCount);
    assertThat(cluster.sentEnvelopes)
        .filteredOn(envelope -> envelope.message() instanceof ShardMessage.Stale)
        .extracting(envelope -> envelope.encode().length > byteCount)
        .as("whether each answer has the value")
        .containsExactly(true, false);
  }

  private Call submitWrite(int field, int byteCount) {
    return cluster.submitEvent(0, run -> run.writeField(remote, field, byteCount));
  }
}
