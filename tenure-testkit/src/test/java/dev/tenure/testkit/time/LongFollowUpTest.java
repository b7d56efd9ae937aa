package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Follow-ups that read another node's shard after they have exceeded the steps of a first try. */
@TenureTest(value = LongFollowUpTest.Job.class, nodeCount = 3)
class LongFollowUpTest {
  private static final int STALLED_COUNT = 60;

  @Context
  public static class Job {
    @Id final String id;
    private int runCount;

    public Job(String id) {
      this.id = id;
    }

    public void scheduleLookup(String otherId) {
      Tenure.scheduleEvent(Duration.ofSeconds(1), Tenure.getRef(this), Job::runLookup, otherId);
    }

    public void runLookup(String otherId) {
      int stepCount = 0;
      while (stepCount < 1_100_000) {
        stepCount++;
      }
      if (Tenure.findContext(Job.class, otherId).isEmpty()) {
        runCount++;
      }
    }

    public void scheduleLoop(String otherId) {
      Tenure.scheduleEvent(Duration.ofSeconds(1), Tenure.getRef(this), Job::runLoop, otherId);
    }

    /** Terminates only if the context {@code otherId} exists. */
    public void runLoop(String otherId) {
      int stepCount = 0;
      while (stepCount < 1_100_000) {
        stepCount++;
      }
      boolean isMissing = Tenure.findContext(Job.class, otherId).isEmpty();
      while (isMissing) {
        stepCount++;
      }
      runCount++;
    }

    public int getRunCount() {
      return runCount;
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final SimulatedNode node;
  private final Ref<Job> job;
  private final String remoteId;
  private int idCount;

  LongFollowUpTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.getClient();
    this.node = cluster.awaitLeader(0);
    this.job = createJob(0);
    this.remoteId =
        generateId(
            IntStream.range(0, cluster.getShardCount())
                .filter(shard -> !cluster.awaitLeader(shard).equals(node))
                .findFirst()
                .orElseThrow());
  }

  @Test
  void repeatedRunWithinTheTimeLimitTakesEffect() {
    repeatLongRun(Duration.ofSeconds(4), Duration.ofSeconds(6));

    assertThat(cluster.listDeadLetters()).isEmpty();
    assertThat(client.call(job, Job::getRunCount)).isEqualTo(1);
  }

  @Test
  void repeatedRunBeyondTheTimeLimitBecomesADeadLetter() {
    repeatLongRun(Duration.ofSeconds(4), Duration.ofSeconds(10));

    assertThat(cluster.listDeadLetters())
        .extracting(DeadLetter::reason)
        .containsExactly("the event's code ran until its deadline");
  }

  @Test
  void waitsForASilentShardDoNotBlockOtherLongFollowUps() {
    Ref<Job> healthy = createJob(0);
    PacketFilter filter = scheduleStalledLookups();

    assertOnlyStalledLookupsWait(healthy, filter);
  }

  @Test
  void retriesForASilentShardDoNotBlockOtherLongFollowUps() {
    Ref<Job> healthy = createJob(0);
    PacketFilter filter = scheduleStalledLookups();
    node.setWorkerDuration(Duration.ofMillis(500));
    cluster.runFor(Duration.ofSeconds(60));

    assertOnlyStalledLookupsWait(healthy, filter);
  }

  @Test
  void stepLimitOnAStaleCacheCausesNoDeadLetter() {
    PacketFilter filter = scheduleLoopOnStaleCache();
    cluster.runFor(Duration.ofSeconds(8));
    filter.stopCapture();
    cluster.runUntilSettled();

    assertThat(cluster.listDeadLetters()).isEmpty();
    assertThat(client.call(job, Job::getRunCount)).isEqualTo(2);
  }

  private PacketFilter scheduleLoopOnStaleCache() {
    client.call(job, Job::runLookup, remoteId);
    client.create(Job::new, remoteId);
    client.call(job, Job::scheduleLoop, remoteId);
    return cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.COMMIT);
  }

  /** The first run of the long try misses the cache for {@code remoteId}, and is repeated. */
  private void repeatLongRun(Duration firstDuration, Duration repeatedDuration) {
    client.call(job, Job::scheduleLookup, remoteId);
    long initialCount = getWorkerRunCount();
    node.setWorkerDuration(firstDuration);
    cluster.runUntil(() -> getWorkerRunCount() == initialCount + 2, "the long try has started");
    cluster.runFor(Duration.ofMillis(100));
    node.setWorkerDuration(repeatedDuration);
    cluster.runFor(Duration.ofSeconds(30));
  }

  private long getWorkerRunCount() {
    return cluster.getCounters().getOrDefault("event.worker_runs", 0L);
  }

  private PacketFilter scheduleStalledLookups() {
    PacketFilter filter =
        cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.COMMIT);
    for (int index = 0; index < STALLED_COUNT; index++) {
      client.call(job, Job::scheduleLookup, remoteId);
    }
    return filter;
  }

  private void assertOnlyStalledLookupsWait(Ref<Job> healthy, PacketFilter filter) {
    client.call(healthy, Job::scheduleLookup, generateId(0));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(client.call(healthy, Job::getRunCount)).isEqualTo(1);

    filter.stopCapture();
    node.setWorkerDuration(Duration.ofMillis(1));
    cluster.runUntilSettled();
    assertThat(client.call(job, Job::getRunCount)).isEqualTo(STALLED_COUNT);
  }

  private Ref<Job> createJob(int shard) {
    return client.create(Job::new, generateId(shard));
  }

  /** Returns an unused id that hashes to {@code shard}. */
  private String generateId(int shard) {
    Ref<Job> ref;
    do {
      ref = Ref.of(Job.class, "job" + idCount++);
    } while (StoredNames.getContextKey(ref).getHashShard(cluster.getShardCount()) != shard);
    return ref.getId();
  }
}
