package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.unit.ContextKey;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new leader recovers grants in the order of their coordinators' shards, not of granting. */
class GrantRecoveryTest {
  @ParameterizedTest
  @CsvSource({"0, 2", "2, 0"})
  void rangeAndComparisonWithinItAreRecoveredTogether(int rangeShard, int comparisonShard) {
    ScriptedCluster cluster = new ScriptedCluster(3, ScriptedCluster.createOptions(false));
    ContextKey shared = cluster.createContext(1, 1);
    ContextKey rangeReader = cluster.createContext(rangeShard, 2);
    ContextKey comparer = cluster.createContext(comparisonShard, 2);
    Gate rangeCommit = cluster.holdMessages(rangeShard, 1, ShardMessage.Commit.class);
    Gate comparisonCommit = cluster.holdMessages(comparisonShard, 1, ShardMessage.Commit.class);
    cluster
        .submitEvent(
            rangeShard, run -> run.countFields(shared, 5) + run.incrementField(rangeReader, 0))
        .awaitResult();
    cluster
        .submitEvent(
            comparisonShard,
            run -> run.requireNonNegative(shared, 0) + run.incrementField(comparer, 0))
        .awaitResult();

    cluster.replaceLeader(1, false);

    assertThat(cluster.getCount("participant.recovered_grants")).isEqualTo(2);
    Call writer = cluster.submitEvent(1, run -> run.incrementField(shared, 1));
    cluster.clock.runFor(100);
    comparisonCommit.deliverMessages();
    cluster.clock.runFor(100);
    assertThat(writer.replies).as("replies while the range is held").isEmpty();
    rangeCommit.deliverMessages();
    assertThat(writer.awaitResult()).isEqualTo("1");
    cluster.assertNothingLeaked();
  }
}
