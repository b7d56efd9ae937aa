package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Only the time for which its node runs counts toward the limit of a follow-up's code. */
@TenureTest(value = SlowFollowUpTest.Job.class, nodeCount = 1)
class SlowFollowUpTest {
  @Context
  public static class Job {
    @Id final String id;
    private int stepCount;

    public Job(String id) {
      this.id = id;
    }

    public void scheduleSteps() {
      Tenure.scheduleEvent(Duration.ofSeconds(1), Tenure.getRef(this), Job::takeSteps);
    }

    /** Exceeds the steps of a first try. */
    public void takeSteps() {
      int count = 0;
      while (count < 2_000_000) {
        count++;
      }
      stepCount += count;
    }

    public int getStepCount() {
      return stepCount;
    }
  }

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final Ref<Job> job;

  SlowFollowUpTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.node = cluster.getNodes().getFirst();
    this.job = cluster.getClient().create(Job::new, "job");
    cluster.getClient().call(job, Job::scheduleSteps);
  }

  @Test
  void pauseDuringTheSecondTryCausesNoDeadLetter() {
    node.setWorkerDuration(Duration.ofSeconds(1));
    cluster.runUntil(
        () -> cluster.getCounters().getOrDefault("outbox.started_events", 0L) == 2,
        "the second try has started");
    cluster.runFor(Duration.ofMillis(100));

    node.pause();
    cluster.runFor(Duration.ofSeconds(10));
    node.resume();
    cluster.runUntilSettled();

    assertThat(cluster.listDeadLetters()).isEmpty();
    assertThat(cluster.getClient().call(job, Job::getStepCount)).isEqualTo(2_000_000);
  }

  @Test
  void cpuTimeOfOtherThreadsCausesNoDeadLetter() {
    node.setWorkerCpuShare(0.2);
    node.setWorkerDuration(Duration.ofSeconds(12));
    cluster.runFor(Duration.ofSeconds(60));

    node.setWorkerDuration(Duration.ofSeconds(2));

    assertThat(cluster.listDeadLetters()).isEmpty();
    assertThat(cluster.getClient().call(job, Job::getStepCount)).isEqualTo(2_000_000);
  }

  @Test
  void endlessCodeOnABusyNodeBecomesADeadLetter() {
    node.setWorkerCpuShare(0.2);
    node.setWorkerDuration(Duration.ofHours(1));

    cluster.runFor(Duration.ofSeconds(60));

    assertThat(cluster.listDeadLetters()).hasSize(1);
  }

  @Test
  void codeThatRunsUntilBothDeadlinesBecomesADeadLetter() {
    node.setWorkerDuration(Duration.ofSeconds(10));
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.listDeadLetters())
        .extracting(DeadLetter::reason)
        .containsExactly("the event's code ran until its deadline");
  }
}
