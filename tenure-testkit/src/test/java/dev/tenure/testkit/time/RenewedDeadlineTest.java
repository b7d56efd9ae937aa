package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Channel;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Follow-ups within the limit for one run, whose runs do not fit into one deadline. */
@TenureTest(value = RenewedDeadlineTest.Job.class, nodeCount = 3, isBalancerEnabled = false)
class RenewedDeadlineTest {
  @Context
  public static class Job {
    @Id final String id;
    private final Map<String, Integer> totals = new HashMap<>();
    private final List<Job> members = new ArrayList<>();
    private String name = "";
    private int runCount;

    public Job(String id) {
      this.id = id;
    }

    /** Makes both maps too large for one fetch. */
    public void addMember(Job member) {
      members.add(member);
      for (int index = 0; index < 2_000; index++) {
        totals.put("key" + index, 0);
        member.totals.put("key" + index, 0);
      }
    }

    public void scheduleTotal() {
      Tenure.scheduleEvent(Duration.ofSeconds(1), Tenure.getRef(this), Job::storeTotal);
    }

    public void storeTotal() {
      int total = computeTotal();
      String key = Tenure.getTime().toString();
      for (Job member : members) {
        member.totals.merge(key, total, Integer::sum);
      }
      totals.merge(key, total, Integer::sum);
    }

    public void scheduleCreation(String otherId) {
      Tenure.scheduleEvent(Duration.ofSeconds(1), Tenure.getRef(this), Job::createJob, otherId);
    }

    public void createJob(String otherId) {
      int total = computeTotal();
      new Job(otherId).setName("total" + total);
    }

    public String getName() {
      return name;
    }

    public void scheduleRenaming(Ref<Job> other) {
      Tenure.scheduleEvent(Duration.ofHours(1), other, Job::setName, "renamed");
    }

    public void setName(String name) {
      this.name = name;
    }

    public void deleteJob() {
      Tenure.deleteContext(this);
    }

    public int getRunCount() {
      return runCount;
    }

    /** Needs a worker, but fewer steps than a first try has. */
    private int computeTotal() {
      runCount++;
      int total = name.length();
      for (int count = 0; count < 10_000; count++) {
        total++;
      }
      return total;
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final Ref<Job> job;
  private final SimulatedNode node;
  private final Ref<Job> remote;

  RenewedDeadlineTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.getClient();
    this.job = client.create(Job::new, "job");
    this.node = cluster.awaitLeader(job);
    this.remote =
        IntStream.range(0, 100)
            .mapToObj(index -> client.create(Job::new, "remote" + index))
            .filter(candidate -> !cluster.awaitLeader(candidate).equals(node))
            .findFirst()
            .orElseThrow();
  }

  @Test
  void followUpThatMissesOnEitherShardTakesEffect() {
    client.call(job, Job::addMember, TenureClient.asContext(remote));
    cluster.getNodes().forEach(each -> each.setWorkerDuration(Duration.ofMillis(5_500)));

    client.call(job, Job::scheduleTotal);
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(client.call(job, Job::getRunCount)).isOne();
  }

  @Test
  void followUpTakesEffectWhileOtherThreadsUseMostOfTheCpu() {
    slowDownWorkers();

    client.call(job, Job::scheduleTotal);
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(client.call(job, Job::getRunCount)).isOne();
  }

  @Test
  void writesMeetTheirDeadlinesBesideARepeatedRun() {
    node.setWorkerDuration(Duration.ofSeconds(7));
    client.call(job, Job::scheduleTotal);

    List<CompletableFuture<Outcome<Void>>> outcomes = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      outcomes.add(client.submit(job, Job::setName, "name" + index));
      cluster.runFor(Duration.ofMillis(200));
    }

    assertThat(outcomes).map(cluster::await).allMatch(Outcome.Committed.class::isInstance);
  }

  @Test
  void timerReachesNoSuccessorWhoseCreationStartedLongBeforeItWasScheduled() {
    slowDownWorkers();
    client.call(job, Job::scheduleCreation, remote.getId());
    cluster.runFor(Duration.ofSeconds(26));

    PacketFilter filter =
        cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.COMMIT);
    cluster.await(client.submit(remote, Job::scheduleRenaming, remote)).getOrThrow();
    cluster.await(client.submit(remote, Job::deleteJob)).getOrThrow();
    filter.stopCapture();
    node.setWorkerDuration(Duration.ZERO);
    cluster.runFor(Duration.ofSeconds(10));
    cluster.advanceClock(Duration.ofHours(1));

    assertThat(cluster.listDeadLetters()).isEmpty();
    assertThat(client.call(remote, Job::getName)).startsWith("total");
  }

  private void slowDownWorkers() {
    node.setWorkerCpuShare(0.2);
    node.setWorkerDuration(Duration.ofSeconds(20));
  }
}
