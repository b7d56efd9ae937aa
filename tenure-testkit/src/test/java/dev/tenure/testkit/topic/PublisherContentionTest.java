package dev.tenure.testkit.topic;

import static dev.tenure.testkit.topic.Publisher.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Message;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.topic.Topics;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Publishes at a rate far above one message for each round of replication, in simulated time. */
@TenureTest(Publisher.class)
class PublisherContentionTest {
  private static final int RATE = 5_000;
  private static final int REQUEST_COUNT = 2 * RATE;
  private static final int PUBLISHER_COUNT = 500;

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final List<Ref<Publisher>> publishers;

  PublisherContentionTest(SimulatedCluster cluster, TenureClient client) {
    this.cluster = cluster;
    this.client = client;
    this.publishers =
        IntStream.range(0, PUBLISHER_COUNT)
            .mapToObj(index -> client.create(Publisher::new, "p" + index))
            .toList();
    cluster.runUntilSettled();
  }

  @Test
  void publishersOfDifferentKeysNeverWait() {
    long waitCount = cluster.getCounters().getOrDefault("access.waits", 0L);

    assertLoadIsSustained(index -> submitText(index, "k" + index));

    assertThat(cluster.getCounters().getOrDefault("access.waits", 0L)).isEqualTo(waitCount);
  }

  @Test
  void contendedContextPublishesKeysOfOtherShardsInOrder() {
    Ref<Publisher> hot = publishers.getFirst();
    int homeShard = cluster.findHomeShard(hot);
    List<String> keys = List.of(findKey(homeShard + 1), findKey(homeShard + 2));

    // Most requests arrive at other shards, and are handed down.
    assertLoadIsSustained(index ->
        client
            .withShard(index % cluster.getShardCount())
            .submit(hot, Publisher::publishNextNumber, keys));

    for (String key : keys) {
      assertThat(cluster.listMessages(TOPIC, Integer.class))
          .filteredOn(message -> message.getKey().equals(key))
          .map(Message::getValue)
          .isEqualTo(IntStream.rangeClosed(1, REQUEST_COUNT).boxed().toList());
    }
  }

  @Test
  void contextsOfAllShardsPublishOneKey() {
    assertLoadIsSustained(index -> submitText(index, "k"));

    assertThat(cluster.listMessages(TOPIC, String.class)).hasSize(REQUEST_COUNT);
  }

  private CompletableFuture<? extends Outcome<?>> submitText(int index, String key) {
    return client.submit(
        publishers.get(index % PUBLISHER_COUNT), Publisher::publishText, TOPIC, key, "");
  }

  private String findKey(int shard) {
    int shardCount = cluster.getShardCount();
    return IntStream.range(0, 1_000)
        .mapToObj(index -> "k" + index)
        .filter(key -> Topics.getPartition(key, shardCount) == shard % shardCount)
        .findFirst()
        .orElseThrow();
  }

  /** A key that is held across a round trip gives a few hundred events a second. */
  private void assertLoadIsSustained(IntFunction<CompletableFuture<? extends Outcome<?>>> request) {
    List<Long> latenciesMs = new ArrayList<>();
    List<Outcome<?>> failures = new ArrayList<>();
    for (int index = 0; index < REQUEST_COUNT; index++) {
      long sentNs = cluster.getSimulation().getNowNs();
      var _ =
          request
              .apply(index)
              .thenAccept(outcome -> {
                latenciesMs.add((cluster.getSimulation().getNowNs() - sentNs) / 1_000_000);
                if (!(outcome instanceof Outcome.Committed)) {
                  failures.add(outcome);
                }
              });
      cluster.runFor(Duration.ofSeconds(1).dividedBy(RATE));
    }
    cluster.runUntil(() -> latenciesMs.size() == REQUEST_COUNT, "every request has an outcome");
    List<Long> sorted = latenciesMs.stream().sorted().toList();
    assertThat(failures.stream().limit(3)).isEmpty();
    assertThat(sorted.get(REQUEST_COUNT * 99 / 100)).as("p99 in ms").isLessThan(100);
  }
}
