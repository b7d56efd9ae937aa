package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long follow-up that reads a field which a client sets five times a second. */
@TenureTest(ContendedFollowUpTest.Job.class)
class ContendedFollowUpTest {
  @Context
  public static class Job {
    @Id final String id;
    private int price;
    private int total;

    public Job(String id) {
      this.id = id;
    }

    public void scheduleTotal() {
      Tenure.scheduleEvent(Duration.ofSeconds(1), Tenure.getRef(this), Job::storeTotal);
    }

    public void storeTotal() {
      int sum = 0;
      for (int count = 0; count < 10_000; count++) {
        sum += price % 7 + 1;
      }
      total = sum;
    }

    public void setPrice(int price) {
      this.price = price;
    }

    public int getTotal() {
      return total;
    }
  }

  private final SimulatedCluster cluster;

  ContendedFollowUpTest(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void followUpOfFourSecondsTakesEffectBesideWrites() {
    assertFollowUpTakesEffect(Duration.ofSeconds(4), 300);
  }

  @Test
  @ExpectedFailure(message = "the follow-up's total")
  void followUpOfSevenSecondsTakesEffectBesideWrites() {
    assertFollowUpTakesEffect(Duration.ofSeconds(7), 300);
  }

  @ParameterizedTest
  @ValueSource(ints = {4_600, 6_000, 7_000, 8_700})
  void starvedFollowUpTakesEffectWithinTwoMinutes(int runMs) {
    assertFollowUpTakesEffect(Duration.ofMillis(runMs), 600);
  }

  private void assertFollowUpTakesEffect(Duration runDuration, int writeCount) {
    TenureClient client = cluster.getClient();
    Ref<Job> job = client.create(Job::new, "job");
    client.call(job, Job::scheduleTotal);
    cluster.awaitLeader(job).setWorkerDuration(runDuration);

    for (int price = 0; price < writeCount; price++) {
      var _ = client.submit(job, Job::setPrice, price);
      cluster.runFor(Duration.ofMillis(200));
    }

    assertThat(cluster.await(client.submit(job, Job::getTotal)).getOrThrow())
        .as("the follow-up's total")
        .isPositive();
  }
}
