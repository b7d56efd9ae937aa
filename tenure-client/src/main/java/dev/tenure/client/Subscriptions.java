package dev.tenure.client;

import dev.tenure.core.topic.PartitionBacklog;
import dev.tenure.core.topic.SubscriptionName;
import dev.tenure.core.topic.TopicRequest;
import dev.tenure.core.topic.TopicResponse;
import dev.tenure.core.topic.TopicResponse.FailureKind;
import dev.tenure.core.topic.Topics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * Creates, deletes and lists a cluster's subscriptions. Thread-safe. Each method blocks, and throws
 * {@link SubscriptionException} if one of the first 16 shards is unavailable.
 */
public final class Subscriptions {
  private final Connection connection;

  /** Applications call {@link TenureClient#getSubscriptions} instead. */
  public Subscriptions(Connection connection) {
    this.connection = connection;
  }

  /**
   * Creates a subscription unless it exists. It then keeps every later message of {@code topic}
   * until a subscriber has acknowledged it. A topic's first subscription also gets the messages
   * that the topic has retained.
   */
  public void createSubscription(String topic, String name) {
    sendCreation(new SubscriptionName(topic, name), /* maxBacklogMib= */ 0);
  }

  /** Like {@link #createSubscription(String, String)}, and sets the limit of the backlog. */
  public void createSubscription(String topic, String name, int maxBacklogMib) {
    if (maxBacklogMib < 1) {
      throw new IllegalArgumentException(
          "the limit of the backlog must be at least 1 MiB, but is " + maxBacklogMib);
    }
    sendCreation(new SubscriptionName(topic, name), maxBacklogMib);
  }

  /** Deletes a subscription and its backlog, and stops its subscribers. */
  public void deleteSubscription(String topic, String name) {
    SubscriptionName subscription = new SubscriptionName(topic, name);
    // Concurrent creations may each have reached some partitions first.
    List<Long> creationIds =
        listPartitionBacklogs().stream()
            .filter(part -> part.topic().equals(topic) && part.subscription().equals(name))
            .map(PartitionBacklog::creationId)
            .distinct()
            .toList();
    if (creationIds.isEmpty()) {
      throw new SubscriptionException(
          subscription + " does not exist", FailureKind.NO_SUBSCRIPTION);
    }
    for (long creationId : creationIds) {
      sendToAll(unused -> new TopicRequest.Delete(subscription, creationId));
    }
  }

  /** Returns the backlog of each subscription, and of each topic that has messages and none. */
  public List<Backlog> listBacklogs() {
    Map<String, List<PartitionBacklog>> partsByName =
        listPartitionBacklogs().stream()
            .collect(
                Collectors.groupingBy(
                    part -> part.topic() + " " + part.subscription(),
                    TreeMap::new,
                    Collectors.toList()));
    return partsByName.values().stream()
        .map(parts -> Backlog.sumPartitions(parts, getPartitionCount()))
        .toList();
  }

  private void sendCreation(SubscriptionName subscription, int maxBacklogMib) {
    sendToAll(id -> new TopicRequest.Create(subscription, id, maxBacklogMib));
  }

  private List<PartitionBacklog> listPartitionBacklogs() {
    return sendToAll(unused -> new TopicRequest.ListBacklogs()).stream()
        .flatMap(response -> ((TopicResponse.Backlogs) response).backlogs().stream())
        .toList();
  }

  /** Sends every partition the request that {@code factory} creates from a random id. */
  private List<TopicResponse> sendToAll(LongFunction<TopicRequest> factory) {
    connection.requireBlockingAllowed();
    int partitionCount = getPartitionCount();
    CompletableFuture<List<TopicResponse>> future = new CompletableFuture<>();
    connection.useTopicClient(client -> {
      TopicRequest request = factory.apply(client.createId());
      List<TopicResponse> received = new ArrayList<>();
      for (int partition = 0; partition < partitionCount; partition++) {
        client.sendRequest(
            partition,
            request,
            response -> {
              received.add(response);
              if (received.size() == partitionCount) {
                future.complete(received);
              }
            });
      }
    });
    List<TopicResponse> responses = connection.await(future);
    for (TopicResponse response : responses) {
      if (response instanceof TopicResponse.Failure failure) {
        throw SubscriptionException.convertFailure(failure);
      }
    }
    return responses;
  }

  private int getPartitionCount() {
    try {
      return Topics.getPartitionCount(connection.getShardLayout().hashShardCount());
    } catch (RefusedException e) {
      throw new SubscriptionException(String.valueOf(e.getMessage()), FailureKind.UNAVAILABLE);
    }
  }
}
