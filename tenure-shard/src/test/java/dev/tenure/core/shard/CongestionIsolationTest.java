package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.request.Reply;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that are blocked by a failed shard must not delay the independent events of shard 0. */
class CongestionIsolationTest {
  private final ScriptedCluster cluster = new ScriptedCluster(4, ProtocolOptions.DEFAULT);
  private final ContextKey independent = cluster.createContext(0, 1);

  @ParameterizedTest
  @CsvSource({"11, 50", "12, 50", "12, 5"})
  void unitsHeldByAFailedCoordinatorDelayNoOtherEvent(int contextCount, int intervalMs) {
    List<ContextKey> contexts = createContexts(0, contextCount);
    cluster.holdMessages(1, 0, ShardMessage.Commit.class);
    contexts.forEach(context -> cluster.submitEvent(1, increment(context)).awaitResult());
    cluster.holdMessages(1, 0, ShardMessage.class);
    assertProbesCommit(contexts, intervalMs);
  }

  /** The blocked events are half of those of shard 0, and wait on that shard or on another. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void waitsForAFailedCoordinatorAreNoContention(int homeShard) {
    List<ContextKey> contexts = createContexts(homeShard, 24);
    cluster.holdMessages(1, homeShard, ShardMessage.Commit.class);
    contexts.forEach(context -> cluster.submitEvent(1, increment(context)).awaitResult());
    cluster.holdMessages(1, homeShard, ShardMessage.class);
    cluster.clock.runFor(500);

    assertProbesCommit(contexts, 1);
  }

  @ParameterizedTest
  @CsvSource({"11, 20", "12, 20"})
  void handDownsToASilentShardDelayNoOtherEvent(int contextCount, int intervalMs) {
    List<ContextKey> contexts = createContexts(1, contextCount);
    contexts.forEach(this::markContended);
    cluster.holdMessages(0, 1, ShardMessage.class);
    assertProbesCommit(contexts, intervalMs);
  }

  /** Shard 1 answers every 90 ms, so it is late but not silent. */
  @Test
  void handDownsForManyContextsOfOneSlowShardDelayNoOtherEvent() {
    List<ContextKey> contexts = createContexts(1, 24);
    contexts.forEach(this::markContended);

    for (int round = 0; round < 20; round++) {
      Gate decisions = cluster.holdMessages(1, 0, ShardMessage.Commit.class);
      Call probe = null;
      for (int nowMs = 0; nowMs < 90; nowMs++) {
        if (nowMs == 60) {
          probe =
              cluster.submitEvent(0, run -> run.addBelowLimit(independent, 0, Integer.MAX_VALUE));
        }
        cluster.submitEvent(0, increment(contexts.get(nowMs % contexts.size())));
        cluster.clock.runFor(1);
      }

      assertThat(Objects.requireNonNull(probe).replies).as("replies in round %d", round).hasSize(1);
      decisions.deliverMessages();
    }
  }

  private void markContended(ContextKey context) {
    IntStream.range(0, 10)
        .mapToObj(_ -> cluster.submitEvent(0, increment(context)))
        .toList()
        .forEach(Call::awaitResult);
  }

  /** Sends a probe every millisecond for 5 s, and expects each to commit within 100 ms. */
  private void assertProbesCommit(List<ContextKey> contexts, int intervalMs) {
    List<Call> probes = new ArrayList<>();
    for (int nowMs = 0; nowMs < 5_100; nowMs++) {
      if (nowMs >= 100) {
        assertThat(probes.get(nowMs - 100).replies)
            .as("replies to the probe at %d ms", nowMs - 100)
            .extracting(Reply::status)
            .containsExactly(Reply.Status.COMMITTED);
      }
      if (nowMs % intervalMs == 0) {
        cluster.submitEvent(0, increment(contexts.get(nowMs / intervalMs % contexts.size())));
      }
      probes.add(
          cluster.submitEvent(0, run -> run.addBelowLimit(independent, 0, Integer.MAX_VALUE)));
      cluster.clock.runFor(1);
    }
  }

  private List<ContextKey> createContexts(int shard, int count) {
    return IntStream.range(0, count).mapToObj(_ -> cluster.createContext(shard, 2)).toList();
  }

  private static Script increment(ContextKey context) {
    return run -> run.incrementField(context, 0);
  }
}
