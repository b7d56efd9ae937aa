package dev.tenure.client;

import dev.tenure.core.client.TopicClient;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.topic.Receipt;
import dev.tenure.core.topic.TopicRequest;
import dev.tenure.core.topic.TopicResponse;
import dev.tenure.core.topic.TopicResponse.Batch;
import dev.tenure.core.topic.TopicResponse.Failure;
import dev.tenure.core.topic.TopicResponse.FailureKind;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the batches of one partition to a subscriber's handler, one at a time. Everything but the
 * handler runs on the client's event loop.
 */
final class PartitionConsumer {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionConsumer.class);
  private static final int LEASE_MS = 10_000;
  private static final long LEASE_NS = TimeUnit.MILLISECONDS.toNanos(LEASE_MS);
  private static final long RENEWAL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NS = TimeUnit.SECONDS.toNanos(10);

  private enum State {
    /** A poll is under way, or is delayed after a failure of the handler. */
    POLLING,
    HANDLING,
    ACKNOWLEDGING,
    STOPPED
  }

  /** A leased batch. The handler's thread shares it. */
  private static final class Lease {
    final Batch batch;
    volatile int handledCount;

    /**
     * The lease lasts at least until then, since the leader starts it after the request is sent.
     */
    volatile long expiryNs;

    Scheduler.@Nullable Cancellable renewalTimer;

    Lease(Batch batch, long requestNs) {
      this.batch = batch;
      this.expiryNs = requestNs + LEASE_NS;
    }
  }

  private final Subscription subscription;
  private final TopicClient client;
  private final int partition;
  private State state = State.POLLING;

  /** Changes only after a batch, so that a batch whose reply is lost is sent again at once. */
  private long leaseId;

  private long backoffNs;
  private boolean isUnavailable;

  PartitionConsumer(Subscription subscription, TopicClient client, int partition) {
    this.subscription = subscription;
    this.client = client;
    this.partition = partition;
    this.leaseId = client.createId();
  }

  void pollPartition() {
    if (state == State.POLLING) {
      long sentNs = client.getScheduler().getNowNs();
      client.sendPoll(
          partition,
          new TopicRequest.Poll(
              subscription.name,
              leaseId,
              TopicRequest.MAX_BATCH_COUNT,
              TopicRequest.MAX_WAIT_MS,
              LEASE_MS),
          response -> handlePollResponse(response, sentNs));
    }
  }

  /** In any other state, the consumer stops by itself, since its subscription is stopping. */
  void stopPolling() {
    if (state == State.POLLING) {
      state = State.STOPPED;
      sendReceipt(Receipt.ofLease(leaseId), false, unused -> subscription.countStoppedConsumer());
    }
  }

  private void handlePollResponse(TopicResponse response, long sentNs) {
    if (state != State.POLLING) {
      return;
    }
    boolean wasUnavailable = isUnavailable;
    isUnavailable = hasFailureKind(response, FailureKind.UNAVAILABLE);
    switch (response) {
      case Batch batch -> startHandler(new Lease(batch, sentNs));
      case Failure failure when !isUnavailable -> subscription.handleFailure(failure);
      case Failure failure when !wasUnavailable -> {
        LOG.warn("The subscriber of {} keeps trying: {}", subscription.name, failure.reason());
        pollPartition();
      }
      default -> pollPartition();
    }
  }

  private void startHandler(Lease lease) {
    state = State.HANDLING;
    if (lease.expiryNs - client.getScheduler().getNowNs() < LEASE_NS / 2) {
      renewBeforeHandling(lease);
      return;
    }
    scheduleRenewal(lease);
    subscription.connection.runHandler(() -> {
      boolean hasFailed = !tryHandleBatch(lease);
      client.getScheduler().execute(() -> acknowledgeBatch(lease, hasFailed));
    });
  }

  /** A batch that has used up its lease in transit is valid unless another subscriber took it. */
  private void renewBeforeHandling(Lease lease) {
    long sentNs = client.getScheduler().getNowNs();
    sendReceipt(
        createReceipt(lease),
        /* renewsLease= */ true,
        response -> {
          if (subscription.isStopping()
              || (response instanceof Failure failure
                  && failure.kind() != FailureKind.UNAVAILABLE)) {
            acknowledgeBatch(lease, /* hasFailed= */ false);
          } else {
            startHandler(response instanceof Failure ? lease : new Lease(lease.batch, sentNs));
          }
        });
  }

  /** Runs on the handler's thread. Returns false if the handler has thrown. */
  private boolean tryHandleBatch(Lease lease) {
    for (int index = 0;
        index < lease.batch.messages().size()
            && client.getScheduler().getNowNs() - lease.expiryNs < 0
            && !subscription.isStopping();
        index++) {
      if (!subscription.tryDeliverMessage(lease.batch.messages().get(index))) {
        return false;
      }
      lease.handledCount = index + 1;
    }
    return true;
  }

  private void scheduleRenewal(Lease lease) {
    lease.renewalTimer =
        client.getScheduler().schedule(RENEWAL_INTERVAL_NS, () -> renewLease(lease));
  }

  /** Also stores the progress. A lease outlasts an outage, since a new leader restarts it. */
  private void renewLease(Lease lease) {
    long renewedId = leaseId;
    long sentNs = client.getScheduler().getNowNs();
    sendReceipt(
        createReceipt(lease),
        /* renewsLease= */ true,
        response -> {
          if (!(response instanceof Failure)) {
            lease.expiryNs = sentNs + LEASE_NS;
          } else if (!hasFailureKind(response, FailureKind.UNAVAILABLE)) {
            lease.expiryNs = sentNs;
            return;
          }
          if (state == State.HANDLING && leaseId == renewedId) {
            scheduleRenewal(lease);
          }
        });
  }

  private void acknowledgeBatch(Lease lease, boolean hasFailed) {
    if (lease.renewalTimer != null) {
      lease.renewalTimer.cancel();
    }
    state = State.ACKNOWLEDGING;
    backoffNs =
        hasFailed
            ? Math.clamp(lease.handledCount > 0 ? 0 : 2 * backoffNs, MIN_BACKOFF_NS, MAX_BACKOFF_NS)
            : 0;
    sendFinalReceipt(createReceipt(lease));
  }

  /** Outlasts an outage, so that an outage alone repeats no message. */
  private void sendFinalReceipt(Receipt receipt) {
    sendReceipt(
        receipt,
        /* renewsLease= */ false,
        response -> {
          if (subscription.isStopping()) {
            state = State.STOPPED;
            subscription.countStoppedConsumer();
          } else if (hasFailureKind(response, FailureKind.UNAVAILABLE)) {
            sendFinalReceipt(receipt);
          } else {
            state = State.POLLING;
            leaseId = client.createId();
            var unused = client.getScheduler().schedule(backoffNs, this::pollPartition);
          }
        });
  }

  private Receipt createReceipt(Lease lease) {
    return lease.batch.createReceipt(leaseId, lease.handledCount);
  }

  private void sendReceipt(Receipt receipt, boolean renewsLease, Consumer<TopicResponse> callback) {
    client.sendRequest(
        partition, new TopicRequest.Acknowledge(subscription.name, receipt, renewsLease), callback);
  }

  private static boolean hasFailureKind(TopicResponse response, FailureKind kind) {
    return response instanceof Failure failure && failure.kind() == kind;
  }
}
