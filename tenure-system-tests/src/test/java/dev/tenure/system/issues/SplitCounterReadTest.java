package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.scenario.SplitCounters;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Exact reads of a counter on shard 0, in a cluster whose two shards share no node. */
class SplitCounterReadTest {
  @Context
  public static class Counter {
    @Id final String id;
    private long count;

    public Counter(String id) {
      this.id = id;
    }

    public void incrementCount() {
      count++;
    }

    public long getCount() {
      return count;
    }
  }

  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Counter.class);

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(CODE)
          .setNodeCount(6)
          .configureNodes(config -> config.setShardCount(2).setBalancerEnabled(false))
          .start();
  private final TenureClient client = cluster.getClient();
  private final Ref<Counter> counter =
      client.create(Counter::new, ContextIds.findId(client, Counter.class, 0));

  @Test
  void unsplitCounterIsReadableWithoutTheOtherShard() {
    assertReadableWithoutShard1();
  }

  @Test
  @ExpectedFailure(message = "shard 1 has no reachable leader")
  void splitCounterIsReadableWithoutTheOtherShard() {
    splitCounter();
    assertReadableWithoutShard1();
  }

  @Test
  void busyCounterStaysSplitWhileOneClientWatchesIt() {
    assertNoMergeUnderLoad(1);
  }

  @Test
  @ExpectedFailure(message = "merges of the counter")
  void busyCounterStaysSplitWhileFiveClientsWatchIt() {
    assertNoMergeUnderLoad(5);
  }

  private void splitCounter() {
    SplitCounters.splitCounter(
        cluster, StoredNames.getContextKey(counter), "count", -1 << 20, 1 << 20);
  }

  private void assertReadableWithoutShard1() {
    client.call(counter, Counter::incrementCount);
    cluster.runUntilSettled();
    cluster.getNodes().stream()
        .filter(node -> node.getReplicaStatus(1) != null)
        .forEach(SimulatedNode::crash);

    assertThat(client.call(counter, Counter::getCount)).isOne();
  }

  /** Adds 1,250 times a second for 1.6 s. An unwatched counter merges only below 1,000. */
  private void assertNoMergeUnderLoad(int watcherCount) {
    splitCounter();
    for (int index = 0; index < watcherCount; index++) {
      var _ = new TenureClient(cluster.addClient()).watch(counter, Counter::getCount, _ -> {});
    }
    for (int index = 0; index < 2_000; index++) {
      var _ = client.withShard(index % 2).submit(counter, Counter::incrementCount);
      cluster.runFor(Duration.ofNanos(800_000));
    }

    assertThat(cluster.getCounters().getOrDefault("shares.merges", 0L))
        .as("merges of the counter")
        .isZero();
    assertThat(client.call(counter, Counter::getCount)).isPositive();
  }
}
