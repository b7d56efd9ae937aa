package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.unit.ContextKey;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** A cluster of four shards, in which shard 0 coordinates large reads. */
abstract class LargeReadScenario {
  static final int LARGE_FIELD_COUNT = 1_024;

  /** Gives the before-images of a shard 1 MiB. */
  private static final long HEAP_BYTES = 64 << 20;

  final ScriptedCluster cluster =
      new ScriptedCluster(4, ProtocolOptions.DEFAULT.withHeapBytes(HEAP_BYTES));

  private final ContextKey padding = cluster.createContext(0, 1);

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
    for (int shard = 0; shard < 4; shard++) {
      assertThat(countOpenSnapshots(shard)).as("snapshots of shard %d", shard).isZero();
    }
  }

  int countOpenSnapshots(int shard) {
    ShardLeader leader = cluster.getLeaderNode(shard).host.getLeader(shard);
    return leader.getLeaderTerm().getLog().getSnapshots().getOpenCount();
  }

  /** Returns a script whose result lists field 0 of each of {@code contexts}. */
  static Script readFields(ContextKey... contexts) {
    return run -> Arrays.stream(contexts).map(context -> run.readField(context, 0)).toList();
  }

  /**
   * Returns a script that increments field 0 of each of {@code contexts}, and lists the results.
   */
  static Script incrementFields(ContextKey... contexts) {
    return run -> Arrays.stream(contexts).map(context -> run.incrementField(context, 0)).toList();
  }

  /** Creates a call that reads {@code fieldCount} absent fields, and then runs {@code script}. */
  Call createRead(int fieldCount, Script script) {
    return cluster
        .createCall(
            0,
            run -> {
              IntStream.range(0, fieldCount).forEach(field -> run.readField(padding, field));
              return script.apply(run);
            })
        .requireWorker();
  }

  Call submitRead(Script script) {
    return createRead(LARGE_FIELD_COUNT, script).sendCopy(Request.Kind.ONLY_COPY);
  }

  Call submitIncrement(int shard, ContextKey context) {
    return cluster.submitEvent(shard, run -> run.incrementField(context, 0));
  }

  /** Submits an increment that passes every gate. */
  Call submitRankedIncrement(int shard, ContextKey context) {
    return cluster.submitExclusiveEvent(shard, context, run -> run.incrementField(context, 0));
  }

  /** Has shard 3 acknowledge {@code script}, and holds back its commit notice to {@code shard}. */
  Gate commitWithoutApplying(int shard, Script script) {
    Gate notices = cluster.holdMessages(3, shard, ShardMessage.Commit.class);
    cluster.submitEvent(3, script).awaitResult();
    return notices;
  }

  /** Asserts that {@code call} commits within {@code maxMs}. */
  void assertCommitsWithin(int maxMs, Call call) {
    long startNs = cluster.clock.getNowNs();
    call.awaitResult();
    assertThat((cluster.clock.getNowNs() - startNs) / 1_000_000).isLessThanOrEqualTo(maxMs);
  }
}
