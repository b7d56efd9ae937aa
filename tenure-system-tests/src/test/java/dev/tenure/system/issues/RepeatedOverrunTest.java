package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A follow-up's runs reach the time limit while a client overwrites what they have read. */
@TenureTest(RepeatedOverrunTest.Job.class)
class RepeatedOverrunTest {
  @Context
  public static class Job {
    @Id final String id;
    private String input = "";
    private String output = "";

    public Job(String id) {
      this.id = id;
    }

    public void scheduleCopy() {
      Tenure.scheduleEvent(Duration.ofSeconds(1), Tenure.getRef(this), Job::copyInput);
    }

    /** Exceeds the steps of a first try, and so runs on a worker thread. */
    public void copyInput() {
      int stepCount = 0;
      while (stepCount < 1_100_000) {
        stepCount++;
      }
      output = input;
    }

    public void setInput(String input) {
      this.input = input;
    }

    public String getOutput() {
      return output;
    }
  }

  @Test
  void followUpTakesEffectAfterOneMinuteOfStaleOverruns(SimulatedCluster cluster) {
    assertFollowUpTakesEffect(cluster, 60);
  }

  @Test
  @ExpectedFailure(message = "on stale state, in 16 runs")
  void followUpTakesEffectAfter200SecondsOfStaleOverruns(SimulatedCluster cluster) {
    assertFollowUpTakesEffect(cluster, 200);
  }

  /** A run takes 10 s on the inputs of the first {@code overrunSeconds}, and 1 ms on the last. */
  private static void assertFollowUpTakesEffect(SimulatedCluster cluster, int overrunSeconds) {
    TenureClient client = cluster.getClient();
    Ref<Job> job = client.create(Job::new, "job");
    client.call(job, Job::scheduleCopy);
    SimulatedNode leader = cluster.awaitLeader(job);
    leader.setWorkerDuration(Duration.ofSeconds(10));
    for (int second = 0; second < overrunSeconds; second++) {
      client.call(job, Job::setInput, "input" + second);
      cluster.runFor(Duration.ofSeconds(1));
    }

    leader.setWorkerDuration(Duration.ofMillis(1));
    client.call(job, Job::setInput, "last");

    assertThat(cluster.listDeadLetters()).extracting(DeadLetter::reason).isEmpty();
    assertThat(client.call(job, Job::getOutput)).isEqualTo("last");
  }
}
