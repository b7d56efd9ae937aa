package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.unit.Footprint;
import java.util.ArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reason for which a leader refuses an event that needs a worker at its deadline. */
class WorkerQueueTest {
  private static final String STEP_LIMIT_REASON = "the run exceeded its step budget";

  private final ScriptedCluster cluster =
      new ScriptedCluster(1, ScriptedCluster.createOptions(false));
  private ScriptedCluster.Call call;

  @BeforeEach
  void submitEvent() {
    cluster.workerResult =
        new RunResult.LimitExceeded(
            new Footprint(new ArrayList<>()),
            RefusalCause.STEP_LIMIT.createRefusal(STEP_LIMIT_REASON));
    call = cluster.createCall(0, _ -> 0).setTimeoutMs(500).sendCopy(Request.Kind.ONLY_COPY);
    cluster.clock.runFor(10);
  }

  @Test
  void queuedEventIsRefusedAsOverloaded() {
    assertThat(awaitRefusalReason())
        .isEqualTo("overloaded: the leader of shard 0 has no free worker thread");
  }

  @Test
  void repeatedRunIsNotRefusedForItsEarlierStepBudget() {
    cluster.clock.execute(cluster.queuedRuns.removeFirst().get());
    cluster.clock.runFor(10);
    Runnable _ = cluster.queuedRuns.removeFirst().get();

    assertThat(awaitRefusalReason())
        .endsWith("the event's code had not finished; check that it terminates, or split it")
        .doesNotContain(STEP_LIMIT_REASON);
  }

  private String awaitRefusalReason() {
    Reply reply = call.awaitReply();
    assertThat(reply.status()).isEqualTo(Reply.Status.REFUSED);
    return Refusal.decode(reply.body()).reason();
  }
}
