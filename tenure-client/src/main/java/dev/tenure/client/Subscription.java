package dev.tenure.client;

import dev.tenure.core.client.TopicClient;
import dev.tenure.core.topic.SubscriptionName;
import dev.tenure.core.topic.TopicMessage;
import dev.tenure.core.topic.TopicResponse;
import dev.tenure.core.topic.TopicResponse.FailureKind;
import dev.tenure.core.topic.Topics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running subscriber, from {@link TenureClient#subscribe}. It survives failovers and outages of
 * the cluster. Thread-safe.
 */
public final class Subscription implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);
  private static final long START_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Passes a message to the application. */
  interface Receiver {
    void receiveMessage(TopicMessage message) throws Exception;
  }

  final SubscriptionName name;
  final Connection connection;

  private final Receiver receiver;
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private final ThreadLocal<Boolean> isInHandler = ThreadLocal.withInitial(() -> false);

  /** Set by the start of the consumers, or by an earlier {@link #close}. */
  private final AtomicBoolean isStartDecided = new AtomicBoolean();

  private volatile boolean isStopping;

  // Event loop only.
  private final List<PartitionConsumer> consumers = new ArrayList<>();
  private int stoppedCount;
  private @Nullable RuntimeException failure;

  private Subscription(Connection connection, SubscriptionName name, Receiver receiver) {
    this.connection = connection;
    this.name = name;
    this.receiver = receiver;
  }

  static <T> Subscription startSubscriber(
      Connection connection,
      SubscriptionName name,
      Class<T> valueClass,
      MessageHandler<T> handler) {
    Function<TopicMessage, Message<T>> decoder =
        Message.createDecoder(valueClass, handler.getClass());
    Subscription subscription =
        new Subscription(
            connection, name, message -> handler.handleMessage(decoder.apply(message)));
    if (awaitConnection(connection)) {
      subscription.createAndStart();
    } else {
      LOG.warn("The subscriber of {} starts once its client reaches the cluster", name);
      connection.runHandler(subscription::startInBackground);
    }
    return subscription;
  }

  /** Returns false if no seed has ever answered, and throws if the seeds reject the client. */
  private static boolean awaitConnection(Connection connection) {
    connection.requireBlockingAllowed();
    try {
      var unused = connection.getShardLayout();
      return true;
    } catch (RefusedException e) {
      if (e.getCode().isRetryable()) {
        return false;
      }
      throw new SubscriptionException(String.valueOf(e.getMessage()), FailureKind.UNAVAILABLE);
    }
  }

  private void createAndStart() {
    new Subscriptions(connection).createSubscription(name.topic(), name.name());
    if (isStartDecided.compareAndSet(false, true)) {
      connection.useTopicClient(this::startConsumers);
    }
  }

  private void startInBackground() {
    try {
      if (!isStopping) {
        createAndStart();
      }
    } catch (RuntimeException e) {
      if (connection.isClosed()) {
        termination.complete(null);
      } else if (e instanceof SubscriptionException exception && exception.isUnavailable()) {
        connection.scheduleRetry(
            START_DELAY_NS, () -> connection.runHandler(this::startInBackground));
      } else {
        LOG.error("The subscriber of {} cannot start", name, e);
        termination.completeExceptionally(e);
      }
    }
  }

  /**
   * Returns a future that completes once this subscriber has stopped: normally if it or its client
   * was closed, and with a {@link SubscriptionException} if the subscription was deleted.
   */
  public CompletableFuture<@Nullable Void> getTermination() {
    return termination.thenApplyAsync(unused -> null, connection.getCallbackExecutor());
  }

  /**
   * Stops this subscriber. Unless a handler calls it, it waits for the running handlers and the
   * acknowledgment of their messages. The subscription remains, and keeps later messages.
   */
  @Override
  public void close() {
    isStopping = true;
    if (isStartDecided.compareAndSet(false, true)) {
      termination.complete(null);
    }
    if (termination.isDone()) {
      return;
    }
    try {
      connection.useTopicClient(unused -> stopConsumers());
    } catch (IllegalStateException unused2) {
      return; // The client is closed, which has stopped the consumers.
    }
    if (!isInHandler.get()) {
      connection.requireBlockingAllowed();
      var unused3 = connection.await(termination.handle((unused4, unused5) -> true));
    }
  }

  boolean isStopping() {
    return isStopping;
  }

  /** Calls the handler on this thread, and returns whether it succeeded. */
  boolean tryDeliverMessage(TopicMessage message) {
    isInHandler.set(true);
    try {
      receiver.receiveMessage(message);
      return true;
    } catch (Throwable thrown) {
      LOG.warn(
          "The handler of {} failed on message {}, which will be delivered again",
          name,
          message.formatId(),
          thrown);
      return false;
    } finally {
      isInHandler.remove();
    }
  }

  /** Stops this subscriber because of {@code cause}. Event loop only. */
  void handleFailure(TopicResponse.Failure cause) {
    if (!isStopping) {
      LOG.error("The subscriber of {} has stopped: {}", name, cause.reason());
      failure = SubscriptionException.convertFailure(cause);
    }
    stopConsumers();
  }

  /** Event loop only. */
  void countStoppedConsumer() {
    if (++stoppedCount == consumers.size()) {
      completeTermination();
    }
  }

  private void startConsumers(TopicClient client) {
    int partitionCount = Topics.getPartitionCount(connection.getShardLayout().hashShardCount());
    for (int partition = 0; partition < partitionCount; partition++) {
      consumers.add(new PartitionConsumer(this, client, partition));
    }
    Runnable closeListener =
        () -> {
          stopConsumers();
          completeTermination();
        };
    var unused =
        termination.whenComplete((unused2, unused3) -> client.removeCloseListener(closeListener));
    client.addCloseListener(closeListener);
    consumers.forEach(
        isStopping ? PartitionConsumer::stopPolling : PartitionConsumer::pollPartition);
  }

  private void stopConsumers() {
    isStopping = true;
    consumers.forEach(PartitionConsumer::stopPolling);
  }

  private void completeTermination() {
    if (failure == null) {
      termination.complete(null);
    } else {
      termination.completeExceptionally(failure);
    }
  }
}
