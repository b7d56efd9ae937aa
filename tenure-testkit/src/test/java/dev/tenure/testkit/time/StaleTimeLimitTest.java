package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A follow-up whose code reaches its time limit only on a stale copy of another shard's state. */
@TenureTest(value = StaleTimeLimitTest.Job.class, nodeCount = 3)
class StaleTimeLimitTest {
  @Context
  public static class Job {
    @Id final String id;
    private final List<Job> members = new ArrayList<>();
    private int runCount;
    private String name = "";

    public Job(String id) {
      this.id = id;
    }

    public boolean isMissing(String otherId) {
      return Tenure.findContext(Job.class, otherId).isEmpty();
    }

    public void scheduleLoop(String otherId) {
      Tenure.scheduleEvent(Duration.ofSeconds(1), Tenure.getRef(this), Job::runLoop, otherId);
    }

    /** Exceeds the steps of a first try, and terminates only if {@code otherId} exists. */
    public void runLoop(String otherId) {
      int stepCount = 0;
      while (stepCount < 1_100_000) {
        stepCount++;
      }
      boolean isMissing = isMissing(otherId);
      while (isMissing) {
        stepCount++;
      }
      runCount += 1 + name.length();
    }

    public void scheduleSendingLoop(Job recipient) {
      members.add(recipient);
      Tenure.sendEvent(Tenure.getRef(this), Job::runSendingLoop, recipient);
    }

    /** Reads the header of {@code recipient}. */
    public void runSendingLoop(Job recipient) {
      Tenure.scheduleEvent(
          Duration.ofSeconds(1), Tenure.getRef(recipient), Job::setName, "notified");
      runLoop(id);
    }

    public void setName(String name) {
      this.name = name;
    }

    public int getRunCount() {
      return runCount;
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;

  StaleTimeLimitTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.getClient();
  }

  @Test
  void timeLimitOnAStaleCacheCausesNoDeadLetter() {
    assertNoDeadLetter(Duration.ofSeconds(10));
  }

  @Test
  void staleRunWithinTheTimeLimitIsRepeated() {
    assertNoDeadLetter(Duration.ofSeconds(1));
  }

  @Test
  void timeLimitOnContinuallyWrittenStateCausesADeadLetter() {
    Ref<Job> job = client.create(Job::new, findId(shard -> shard == 0));
    client.call(job, Job::scheduleLoop, job.getId());
    cluster.awaitLeader(0).setWorkerDuration(Duration.ofSeconds(10));

    for (int second = 0; second < 200; second++) {
      client.call(job, Job::setName, "name" + second);
      cluster.runFor(Duration.ofSeconds(1));
    }

    assertThat(cluster.getCounters()).containsEntry("outbox.refused_events", 15L);
    assertThat(cluster.listDeadLetters())
        .extracting(DeadLetter::reason)
        .containsExactly(
            "deadline exceeded: the event's code ran until its deadline on stale state, in 16 runs");
  }

  @Test
  void accessThatIsLostWhileAnOverrunIsValidatedCausesNoDeadLetter() {
    SimulatedNode node = cluster.awaitLeader(0);
    Ref<Job> job = client.create(Job::new, findId(shard -> shard == 0));
    String remoteId = findId(shard -> !cluster.awaitLeader(shard).equals(node));
    SimulatedNode remoteLeader =
        cluster.awaitLeader(client.getHashShard(Ref.of(Job.class, remoteId)));
    client.call(job, Job::scheduleLoop, remoteId);
    startWorkerRun(node, Duration.ofSeconds(1));
    startWorkerRun(node, Duration.ofSeconds(1));
    startWorkerRun(node, Duration.ofSeconds(10));
    node.setWorkerDuration(Duration.ofMillis(1));
    PacketFilter filter =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.findShardMessage() instanceof ShardMessage.Confirm);
    cluster.runUntil(() -> !filter.getPackets().isEmpty(), "the overrun's reads are granted");

    remoteLeader.crash();
    cluster.await(client.submitCreate(Job::new, remoteId)).getOrThrow();
    filter.stopCapture();
    remoteLeader.restart();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getCounters()).containsKey("coordinator.lost_read_grants");
    assertThat(cluster.listDeadLetters()).extracting(DeadLetter::reason).isEmpty();
    assertThat(client.call(job, Job::getRunCount)).isOne();
  }

  @Test
  void shardThatIsSilentWhileAnOverrunIsValidatedCausesNoDeadLetter() {
    SimulatedNode node = cluster.awaitLeader(0);
    Ref<Job> job = client.create(Job::new, findId(shard -> shard == 0));
    Ref<Job> remote =
        client.create(Job::new, findId(shard -> !cluster.awaitLeader(shard).equals(node)));
    // Fills the cache, so that each try has one run.
    client.withShard(0).call(job, Job::runSendingLoop, TenureClient.asContext(remote));
    var _ =
        client.withShard(0).submit(job, Job::scheduleSendingLoop, TenureClient.asContext(remote));
    // The short try ends after 9 s, and the long one reaches its time limit 10 s later.
    node.setWorkerCpuShare(0.9);
    node.setWorkerDuration(Duration.ofSeconds(12));
    cluster.runFor(Duration.ofSeconds(10));
    cluster.await(client.submit(job, Job::setName, "first")).getOrThrow();
    node.setWorkerDuration(Duration.ofMillis(1));

    PacketFilter filter =
        cluster.getNetwork().holdPackets(packet -> packet.findShardMessage() != null);
    cluster.runFor(Duration.ofSeconds(11));
    filter.stopCapture();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.listDeadLetters()).extracting(DeadLetter::reason).isEmpty();
    assertThat(client.call(job, Job::getRunCount)).isEqualTo(2 + "first".length());
  }

  private void assertNoDeadLetter(Duration staleRunDuration) {
    // Cache warming would replace the stale copy before the timer is due.
    var _ =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.findShardMessage() instanceof ShardMessage.FetchedPage);
    SimulatedNode node = cluster.awaitLeader(0);
    Ref<Job> job = client.create(Job::new, findId(shard -> shard == 0));
    String remoteId = findId(shard -> !cluster.awaitLeader(shard).equals(node));
    assertThat(client.call(job, Job::isMissing, remoteId)).isTrue();
    client.create(Job::new, remoteId);
    client.call(job, Job::scheduleLoop, remoteId);

    startWorkerRun(node, Duration.ofSeconds(1));
    startWorkerRun(node, staleRunDuration);
    node.setWorkerDuration(Duration.ofMillis(1));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.listDeadLetters()).extracting(DeadLetter::reason).isEmpty();
    assertThat(client.call(job, Job::getRunCount)).isOne();
  }

  private void startWorkerRun(SimulatedNode node, Duration duration) {
    long initialCount = getWorkerRunCount();
    node.setWorkerDuration(duration);
    cluster.runUntil(() -> getWorkerRunCount() > initialCount, "a worker run has started");
    cluster.runFor(Duration.ofMillis(100));
  }

  private String findId(IntPredicate shardFilter) {
    return IntStream.range(0, 1_000)
        .mapToObj(index -> "job" + index)
        .filter(id -> shardFilter.test(client.getHashShard(Ref.of(Job.class, id))))
        .findFirst()
        .orElseThrow();
  }

  private long getWorkerRunCount() {
    return cluster.getCounters().getOrDefault("event.worker_runs", 0L);
  }
}
