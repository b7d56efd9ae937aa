package dev.tenure.testkit.topic;

import static dev.tenure.testkit.topic.Publisher.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tenure.Ref;
import dev.tenure.client.Backlog;
import dev.tenure.client.Subscriptions;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.topic.SubscriptionName;
import dev.tenure.core.topic.TopicRequest;
import dev.tenure.core.topic.TopicResponse;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where a subscription starts, beside another creation or a commit that is still under way. */
@TenureTest(value = Publisher.class, isBalancerEnabled = false)
class SubscriptionStartTest {
  private static final List<String> KEYS =
      IntStream.range(0, 60).mapToObj(index -> "key" + index).toList();

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final Subscriptions subscriptions;
  private final Ref<Publisher> publisher;

  SubscriptionStartTest(SimulatedCluster cluster, TenureClient client) {
    this.cluster = cluster;
    this.client = client;
    this.subscriptions = client.getSubscriptions();
    this.publisher = client.create(Publisher::new, "p");
  }

  @Test
  void subscriptionThatReachedPartitionZeroFirstGetsAllRetainedMessages() {
    client.call(publisher, Publisher::publishNextNumber, KEYS);
    cluster.runUntilSettled();
    sendRequest(0, new TopicRequest.Create(new SubscriptionName(TOPIC, "first"), 1, 0, ""));

    subscriptions.createSubscription(TOPIC, "second");
    subscriptions.createSubscription(TOPIC, "first");

    assertBacklogs(KEYS.size(), 0);
  }

  @Test
  void laterSubscriptionGetsNoMessageThatWasAcknowledgedBeforeItsPartitionKnew() {
    subscriptions.createSubscription(TOPIC, "first");
    PacketFilter commits =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.findShardMessage() instanceof ShardMessage.Commit);
    client.call(publisher, Publisher::publishNextNumber, KEYS);
    cluster.getSimulation().schedule(Duration.ofMillis(200).toNanos(), commits::releasePackets);

    subscriptions.createSubscription(TOPIC, "second");

    cluster.runFor(Duration.ofSeconds(1));
    assertBacklogs(KEYS.size(), 0);
  }

  @Test
  void creationDuringADeletionReachesEveryPartition() {
    SubscriptionName name = new SubscriptionName(TOPIC, "first");
    sendRequest(0, new TopicRequest.Create(name, 1, 0, ""));
    subscriptions.createSubscription(TOPIC, "first");
    subscriptions.createSubscription(TOPIC, "second");

    sendRequest(0, new TopicRequest.Delete(name, 1));
    subscriptions.createSubscription(TOPIC, "first");
    for (int partition = 1; partition < cluster.getShardCount(); partition++) {
      sendRequest(partition, new TopicRequest.Delete(name, 1));
    }

    client.call(publisher, Publisher::publishNextNumber, KEYS);
    cluster.runFor(Duration.ofSeconds(1));
    assertBacklogs(KEYS.size(), KEYS.size());
  }

  private void sendRequest(int partition, TopicRequest request) {
    CompletableFuture<TopicResponse> response = new CompletableFuture<>();
    cluster
        .getClients()
        .getFirst()
        .useTopicClient(topics -> topics.sendRequest(partition, request, response::complete));
    cluster.await(response);
  }

  private void assertBacklogs(long firstCount, long secondCount) {
    assertThat(subscriptions.listBacklogs())
        .extracting(Backlog::subscription, Backlog::messageCount)
        .containsExactly(tuple("first", firstCount), tuple("second", secondCount));
  }
}
