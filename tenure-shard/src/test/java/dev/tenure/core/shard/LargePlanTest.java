package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Events that touch many contexts, among small events that keep writing those contexts. */
class LargePlanTest {
  private final ScriptedCluster cluster = new ScriptedCluster(4, ProtocolOptions.DEFAULT);
  private final List<ContextKey> contexts =
      IntStream.range(0, 64)
          .mapToObj(index -> cluster.createContext(1 + index % 2, index + 1))
          .toList();

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void trap19_largeReadWaitsForAllItsContextsAtOnce() {
    cluster.submitEvent(0, this::sumFields).awaitResult();
    List<Call> writers = submitWriters(10);
    Call audit = cluster.submitEvent(0, this::sumFields);
    writers.addAll(submitWriters(10));

    assertThat(audit.replies).hasSize(1);
    assertThat(Long.parseLong(audit.awaitResult())).isEqualTo(10L * contexts.size());
    writers.forEach(Call::awaitResult);
  }

  @Test
  void overlappingLargeEventsDoNotStarveAWriter() {
    ContextKey tally = cluster.createContext(0, 100);
    Script audit = run -> sumFields(run) + run.addBelowLimit(tally, 0, 1_000);
    Call writer = cluster.createCall(3, run -> run.incrementField(contexts.getLast(), 0));
    for (int elapsedMs = 0; elapsedMs < 30; elapsedMs++) {
      cluster.submitEvent(0, audit);
      if (elapsedMs == 18) {
        writer.sendCopy(Request.Kind.ONLY_COPY);
      }
      cluster.clock.runFor(1);
    }

    assertThat(writer.replies).hasSize(1);
  }

  @Test
  void largeEventsThatEachHoldWhatTheOtherAwaitsBothCommit() {
    Script incrementAll =
        run ->
            contexts.stream()
                .mapToLong(context -> run.incrementField(context, 0))
                .max()
                .orElseThrow();
    Gate prepare = cluster.holdMessages(0, 1, ShardMessage.Prepare.class);
    cluster.submitEvent(3, this::sumFields).awaitResult();
    Call older = cluster.submitEvent(0, this::sumFields);
    cluster.clock.runFor(20);
    Call younger = cluster.submitEvent(3, incrementAll);
    cluster.clock.runFor(2);
    prepare.deliverMessages();

    assertThat(List.of(older.awaitResult(), younger.awaitResult())).containsExactly("0", "1");
    assertThat(cluster.getCount("coordinator.stuck_yields")).isZero();
  }

  private long sumFields(ScriptedRun run) {
    return contexts.stream().mapToLong(context -> run.readField(context, 0)).sum();
  }

  /** Adds one to every context in every millisecond. */
  private List<Call> submitWriters(int durationMs) {
    List<Call> calls = new ArrayList<>();
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      for (ContextKey context : contexts) {
        calls.add(
            cluster.submitEvent(calls.size() % 2 * 3, run -> run.addBelowLimit(context, 0, 1_000)));
      }
      cluster.clock.runFor(1);
    }
    return calls;
  }
}
