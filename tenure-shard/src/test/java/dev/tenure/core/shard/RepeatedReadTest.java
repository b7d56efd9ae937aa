package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.shard.ScriptedCluster.Gate;
import dev.tenure.core.shard.ScriptedCluster.Script;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Equal reads of shard 0 share a result only while a run would give that result. */
class RepeatedReadTest {
  private final ScriptedCluster cluster = new ScriptedCluster(2, ProtocolOptions.DEFAULT);
  private final ContextKey owner = cluster.createContext(0, 1);
  private final ContextKey member = cluster.createContext(0, 2);
  private final ContextKey remote = cluster.createContext(1, 3);
  private int runCount;
  private Script script = run -> run.readField(owner, 0) + run.readField(member, 0);
  private final Call original =
      cluster.createCall(
          0,
          run -> {
            runCount++;
            return script.apply(run);
          });

  @BeforeEach
  void cacheResult() {
    assertThat(List.of(repeatRead(), repeatRead(), repeatRead())).containsOnly("0");
    assertThat(runCount).isEqualTo(2);
    runCount = 0;
  }

  @AfterEach
  void assertNothingLeaked() {
    cluster.assertNothingLeaked();
  }

  @Test
  void writeOfAnotherContextKeepsTheResult() {
    ContextKey other = cluster.createContext(0, 1);
    cluster.submitEvent(0, run -> run.incrementField(other, 0)).awaitResult();

    assertThat(repeatRead()).isEqualTo("0");
    assertThat(runCount).isZero();
  }

  @Test
  void writeOfAnyUsedContextCausesOneRun() {
    cluster.submitEvent(0, run -> run.incrementField(member, 0)).awaitResult();

    assertThat(List.of(repeatRead(), repeatRead())).containsOnly("1");
    assertThat(runCount).isOne();
  }

  @Test
  void readWaitsForAnAcknowledgedWriteThatIsNotApplied() {
    Gate commit = cluster.holdMessages(1, 0, ShardMessage.Commit.class);
    cluster
        .submitEvent(1, run -> run.incrementField(remote, 0) + run.incrementField(member, 0))
        .awaitResult();
    Call read = submitRead();
    cluster.clock.runFor(100);

    assertThat(read.replies).isEmpty();
    commit.deliverMessages();
    assertThat(read.awaitResult()).isEqualTo("1");
  }

  @Test
  void deploymentCausesARun() {
    cluster.submitEvent(0, run -> run.incrementVersion(0)).awaitResult();
    script = run -> run.readField(owner, 0) + 7;

    assertThat(repeatRead()).isEqualTo("7");
  }

  @Test
  void cachedResultWaitsForTheConfirmationOfTheTerm() {
    cluster.getLeaderNode(0).stallReplication();
    Call read = submitRead();
    cluster.clock.runFor(50);

    assertThat(read.replies).isEmpty();
    cluster.getLeaderNode(0).resumeReplication();
    assertThat(read.awaitResult()).isEqualTo("0");
    assertThat(runCount).isZero();
  }

  @Test
  void readOfTheSeedIsNotCached() {
    assertEveryCallRuns(run -> {
      run.getView().recordSeedRead();
      return run.readField(owner, 0);
    });
  }

  @Test
  void readOfTheTimeIsNotCached() {
    assertEveryCallRuns(run -> run.readTimeUs() + run.readField(owner, 0));
  }

  @Test
  void writeIsNotCached() {
    assertEveryCallRuns(run -> run.incrementField(member, 0));

    assertThat(cluster.readField(member, 0)).isEqualTo(3);
  }

  private void assertEveryCallRuns(Script nextScript) {
    cluster.submitEvent(0, run -> run.incrementField(owner, 0)).awaitResult();
    script = nextScript;
    for (int index = 0; index < 3; index++) {
      assertThat(submitRead().awaitReply().status()).isEqualTo(Reply.Status.COMMITTED);
    }

    assertThat(runCount).isEqualTo(3);
  }

  private Call submitRead() {
    return original.createEqualCall().sendCopy(Request.Kind.ONLY_COPY);
  }

  private String repeatRead() {
    return submitRead().awaitResult();
  }
}
