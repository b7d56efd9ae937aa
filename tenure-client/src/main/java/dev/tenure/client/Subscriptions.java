package dev.tenure.client;

import dev.tenure.core.topic.PartitionBacklog;
import dev.tenure.core.topic.SubscriptionName;
import dev.tenure.core.topic.TopicRequest;
import dev.tenure.core.topic.TopicResponse;
import dev.tenure.core.topic.TopicResponse.FailureKind;
import dev.tenure.core.topic.TopicResponse.NextCreation;
import dev.tenure.core.topic.Topics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Creates, deletes and lists a cluster's subscriptions. Thread-safe. Each method blocks, and throws
 * {@link SubscriptionException} if one of the first 16 shards is unavailable.
 */
public final class Subscriptions {
  private final Connection connection;
  private final LongSupplier timeoutNs;

  /** Applications call {@link TenureClient#getSubscriptions} instead. */
  public Subscriptions(Connection connection) {
    this(connection, () -> Long.MAX_VALUE);
  }

  /** {@code timeoutNs} returns the time that is left for a request. Not for applications. */
  public Subscriptions(Connection connection, LongSupplier timeoutNs) {
    this.connection = connection;
    this.timeoutNs = timeoutNs;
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
      TopicRequest deletion = new TopicRequest.Delete(subscription, creationId);
      sendToFirst(deletion);
      sendToOthers(deletion);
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

  /** Partition 0 orders creations and deletions, and the other partitions follow it. */
  private void sendCreation(SubscriptionName subscription, int maxBacklogMib) {
    var unused = getPartitionCount();
    NextCreation next = startCreation(subscription, maxBacklogMib, /* completeName= */ "");
    while (!next.subscription().equals(subscription)) {
      completeCreation(next, /* maxBacklogMib= */ 0);
      next = startCreation(subscription, maxBacklogMib, next.subscription().name());
    }
    completeCreation(next, maxBacklogMib);
  }

  private NextCreation startCreation(
      SubscriptionName subscription, int maxBacklogMib, String completeName) {
    long id = createId();
    return sendToFirst(new TopicRequest.Create(subscription, id, maxBacklogMib, completeName))
            instanceof NextCreation next
        ? next
        : new NextCreation(subscription, id);
  }

  /** Copies a subscription of partition 0 to the others, unless it is deleted meanwhile. */
  private void completeCreation(NextCreation creation, int maxBacklogMib) {
    SubscriptionName name = creation.subscription();
    sendToOthers(new TopicRequest.Create(name, creation.creationId(), maxBacklogMib, null));
    try {
      sendToFirst(new TopicRequest.Poll(name, createId(), /* maxCount= */ 0, 0, 0));
    } catch (SubscriptionException e) {
      if (!e.isSubscriptionMissing()) {
        throw e;
      }
      sendToOthers(new TopicRequest.Delete(name, creation.creationId()));
    }
  }

  private long createId() {
    CompletableFuture<Long> id = new CompletableFuture<>();
    connection.useTopicClient(client -> id.complete(client.createId()));
    return connection.await(id);
  }

  private List<PartitionBacklog> listPartitionBacklogs() {
    return sendRequest(new TopicRequest.ListBacklogs(), 0, getPartitionCount()).stream()
        .flatMap(response -> ((TopicResponse.Backlogs) response).backlogs().stream())
        .toList();
  }

  private TopicResponse sendToFirst(TopicRequest request) {
    return sendRequest(request, 0, 1).getFirst();
  }

  private void sendToOthers(TopicRequest request) {
    sendRequest(request, 1, getPartitionCount());
  }

  /** Returns the responses of the partitions from {@code start} to before {@code end}. */
  private List<TopicResponse> sendRequest(TopicRequest request, int start, int end) {
    if (start == end) {
      return List.of();
    }
    CompletableFuture<List<TopicResponse>> future = new CompletableFuture<>();
    connection.useTopicClient(client -> {
      List<TopicResponse> received = new ArrayList<>();
      for (int partition = start; partition < end; partition++) {
        client.sendRequest(
            partition,
            request,
            timeoutNs.getAsLong(),
            response -> {
              received.add(response);
              if (received.size() == end - start) {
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

  /** Waits until the client is connected, so it precedes every request. */
  private int getPartitionCount() {
    connection.requireBlockingAllowed();
    try {
      return Topics.getPartitionCount(connection.getShardLayout().hashShardCount());
    } catch (RefusedException e) {
      throw new SubscriptionException(String.valueOf(e.getMessage()), FailureKind.UNAVAILABLE);
    }
  }
}
