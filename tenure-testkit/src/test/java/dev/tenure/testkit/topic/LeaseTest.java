package dev.tenure.testkit.topic;

import static dev.tenure.testkit.topic.Publisher.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Connection;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.client.TopicClient;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.topic.Receipt;
import dev.tenure.core.topic.SubscriptionName;
import dev.tenure.core.topic.TopicRequest;
import dev.tenure.core.topic.TopicResponse;
import dev.tenure.core.topic.TopicResponse.Batch;
import dev.tenure.core.topic.Topics;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.testkit.SimulatedClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Sends one partition the requests of several subscribers. It has two messages. The balancer is
 * off, because each new leader restarts a lease.
 */
@TenureTest(value = Publisher.class, isBalancerEnabled = false)
class LeaseTest {
  private static final SubscriptionName NAME = new SubscriptionName(TOPIC, "s");
  private static final int LEASE_MS = 10_000;

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final int partition;

  LeaseTest(SimulatedCluster cluster, TenureClient client) {
    this.cluster = cluster;
    this.client = client;
    this.partition = Topics.getPartition("k", cluster.getShardCount());
    Ref<Publisher> publisher = client.create(Publisher::new, "p");
    client.getSubscriptions().createSubscription(TOPIC, NAME.name());
    client.call(publisher, Publisher::publishPadding, "k", 2, 0);
    cluster.runUntilSettled();
  }

  @Test
  void leaseExcludesOthersAcrossAFailoverUntilItExpires() {
    Batch batch = (Batch) pollPartition(1);
    cluster.awaitLeader(partition).crash();

    assertThat(pollPartition(2)).isInstanceOf(TopicResponse.Done.class);
    cluster.runFor(Duration.ofMillis(LEASE_MS + 1_000));

    assertThat(((Batch) pollPartition(2)).firstSequence()).isEqualTo(batch.firstSequence());
    assertThat(sendRequest(new TopicRequest.Acknowledge(NAME, batch.createReceipt(1, 0), true)))
        .isInstanceOf(TopicResponse.Failure.class);
  }

  @Test
  void holderGetsItsBatchAgainAndCanAcknowledgeAPart() {
    assertThat(((Batch) pollPartition(1)).messages()).hasSize(2);
    Batch batch = (Batch) pollPartition(1);

    sendRequest(new TopicRequest.Acknowledge(NAME, batch.createReceipt(1, 1), false));

    assertThat(((Batch) pollPartition(2)).messages())
        .singleElement()
        .matches(message -> message.formatId().equals(batch.messages().getLast().formatId()));
  }

  @Test
  void lateReceiptDoesNotEndAnotherLease() {
    Batch batch = (Batch) pollPartition(1);
    cluster.runFor(Duration.ofMillis(LEASE_MS));
    assertThat(pollPartition(2)).isInstanceOf(Batch.class);

    sendRequest(new TopicRequest.Acknowledge(NAME, batch.createReceipt(1, 1), false));

    assertThat(pollPartition(3)).isInstanceOf(TopicResponse.Done.class);
  }

  @Test
  void receiptOfOtherMessagesWithTheSameNumbersAcknowledgesNothing() {
    Receipt receipt = ((Batch) pollPartition(1)).createReceipt(1, 2);
    Receipt foreign = new Receipt(1, receipt.lastSequence(), receipt.lastNonce() + 1, 0);

    sendRequest(new TopicRequest.Acknowledge(NAME, foreign, false));

    assertThat(((Batch) pollPartition(2)).messages()).hasSize(2);
  }

  @Test
  void lateDeletionSparesAnotherSubscriptionOfTheName() {
    sendRequest(new TopicRequest.Delete(NAME, /* creationId= */ 2));

    assertThat(pollPartition(1)).isInstanceOf(Batch.class);
  }

  @Test
  void slowHandlerKeepsItsLeaseAndACrashedOneLosesIt() {
    SimulatedClient connection = cluster.addClient();
    List<Runnable> stalledHandlers = new ArrayList<>();
    new TenureClient(new StallingConnection(connection, stalledHandlers))
        .subscribe(TOPIC, NAME.name(), String.class, _ -> {});
    cluster.runUntil(() -> !stalledHandlers.isEmpty(), "the first subscriber has the batch");
    List<String> receivedIds = new ArrayList<>();
    client.subscribe(TOPIC, NAME.name(), String.class, message -> receivedIds.add(message.getId()));

    cluster.runFor(Duration.ofMinutes(1));
    assertThat(receivedIds).isEmpty();

    connection.close();
    cluster.runUntil(() -> receivedIds.size() == 2, "the second subscriber has the batch");
  }

  @Test
  void slowHandlerKeepsItsLeaseThroughAnOutageThatOutlastsARenewal() {
    List<Runnable> stalledHandlers = new ArrayList<>();
    new TenureClient(new StallingConnection(cluster.addClient(), stalledHandlers))
        .subscribe(TOPIC, NAME.name(), String.class, _ -> {});
    cluster.runUntil(() -> !stalledHandlers.isEmpty(), "the subscriber has the batch");

    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(12));
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(pollPartition(2)).isInstanceOf(TopicResponse.Done.class);
  }

  @Test
  void subscriberStartsNoMessageAfterItsLeaseMayHaveExpired() {
    List<Runnable> stalledHandlers = new ArrayList<>();
    List<String> receivedIds = new ArrayList<>();
    SimulatedClient connection = cluster.addClient();
    new TenureClient(new StallingConnection(connection, stalledHandlers))
        .subscribe(TOPIC, NAME.name(), String.class, message -> receivedIds.add(message.getId()));
    cluster.runUntil(() -> !stalledHandlers.isEmpty(), "the subscriber has the batch");
    // The first renewal takes effect, and its answer arrives late. No later one is sent meanwhile.
    PacketFilter replies =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.destination().equals(connection.getAddress()));
    cluster.runFor(Duration.ofMillis(1_200));
    cluster.getNetwork().holdPackets(packet -> packet.sender().equals(connection.getAddress()));
    cluster.runFor(Duration.ofSeconds(6));
    replies.releasePackets();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(pollPartition(2)).isInstanceOf(Batch.class);

    stalledHandlers.getFirst().run();

    assertThat(receivedIds).isEmpty();
  }

  private TopicResponse pollPartition(long leaseId) {
    return sendRequest(new TopicRequest.Poll(NAME, leaseId, 10, /* waitMs= */ 100, LEASE_MS));
  }

  private TopicResponse sendRequest(TopicRequest request) {
    CompletableFuture<TopicResponse> response = new CompletableFuture<>();
    cluster
        .getClients()
        .getFirst()
        .useTopicClient(topics -> topics.sendRequest(partition, request, response::complete));
    return cluster.await(response);
  }

  /** Collects the calls of handlers instead of running them. */
  private record StallingConnection(SimulatedClient delegate, List<Runnable> handlers)
      implements Connection {
    @Override
    public void runHandler(Runnable task) {
      handlers.add(task);
    }

    @Override
    public void useTopicClient(Consumer<TopicClient> task) {
      delegate.useTopicClient(task);
    }

    @Override
    public ShardLayout getShardLayout() {
      return delegate.getShardLayout();
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
      return delegate.await(future);
    }

    @Override
    public void submit(Submission submission, Consumer<Completion> callback) {
      delegate.submit(submission, callback);
    }

    @Override
    public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
      delegate.lookUpOutcome(id, callback);
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
