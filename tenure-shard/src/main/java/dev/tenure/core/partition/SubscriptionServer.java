package dev.tenure.core.partition;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.partition.PartitionReader.StoredMessage;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.topic.PartitionBacklog;
import dev.tenure.core.topic.Receipt;
import dev.tenure.core.topic.SubscriptionName;
import dev.tenure.core.topic.TopicRequest;
import dev.tenure.core.topic.TopicRequest.Acknowledge;
import dev.tenure.core.topic.TopicRequest.Create;
import dev.tenure.core.topic.TopicRequest.Delete;
import dev.tenure.core.topic.TopicRequest.ListBacklogs;
import dev.tenure.core.topic.TopicRequest.Poll;
import dev.tenure.core.topic.TopicResponse;
import dev.tenure.core.topic.TopicResponse.Failure;
import dev.tenure.core.topic.TopicResponse.FailureKind;
import dev.tenure.core.topic.Topics;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the {@link TopicRequest}s to one shard's leader during one term. Event loop only.
 *
 * <p>A batch always starts at the stored position, which only an acknowledgment advances. So no
 * message is lost or first delivered out of order, whatever happens to leases. They only keep two
 * subscribers from processing a partition at once. A batch is sent once it is committed.
 */
public final class SubscriptionServer {
  private static final long MAX_BATCH_BYTES = 256 << 10;

  /** For each subscription. A further poll ends the oldest, as does one without memory. */
  private static final int MAX_WAITER_COUNT = 1_024;

  /** A waiter with its poll, its callback and its timer. */
  private static final int WAITER_BYTES = 512;

  /** A message's objects in a batch. */
  private static final int MESSAGE_BYTES = 96;

  private static final long MEMORY_POLL_INTERVAL_NS = 20_000_000;
  private static final long DELETION_INTERVAL_NS = 1_000_000;
  private static final long APPEND_POLL_INTERVAL_NS = 5_000_000;

  /** The client resends a request more often than this. */
  private static final long APPEND_TIMEOUT_NS = 3_000_000_000L;

  private static final TopicResponse DONE = new TopicResponse.Done();

  /** Tells when the events that now write some contexts have been applied or released. */
  public interface WriterTracker {
    BooleanSupplier trackWriters(Predicate<ContextKey> filter);
  }

  private record Waiter(
      Address client, Poll poll, Consumer<TopicResponse> callback, Scheduler.Cancellable timeout) {}

  /** The state of a subscription that does not outlast the term. */
  private static final class Delivery {
    /** By lease id, in order of arrival. */
    final SequencedMap<Long, Waiter> waiters = new LinkedHashMap<>();

    /** When the stored lease was last granted or renewed, or else when the term began. */
    long leaseStartNs;

    Delivery(long leaseStartNs) {
      this.leaseStartNs = leaseStartNs;
    }
  }

  private final ShardLog log;
  private final PartitionLog partitions;
  private final WriterTracker writers;
  private final SubscriberMemory memory;
  private final PartitionReader reader;
  private final Scheduler scheduler;
  private final Counters counters;
  private final long termStartNs;
  private final Map<String, Map<SubscriptionName, Delivery>> deliveriesByTopic = new HashMap<>();
  private final Set<String> changedTopics = new LinkedHashSet<>();
  private final Set<String> trimmedTopics = new LinkedHashSet<>();

  /** The subscriptions whose next batch waits for memory, the longest waiting first. */
  private final SequencedMap<SubscriptionName, Delivery> deferredDeliveries = new LinkedHashMap<>();

  private boolean isRetryScheduled;
  private boolean isClosed;

  public SubscriptionServer(
      ShardLog log,
      PartitionLog partitions,
      WriterTracker writers,
      SubscriberMemory memory,
      Scheduler scheduler,
      Counters counters) {
    this.log = log;
    this.partitions = partitions;
    this.writers = writers;
    this.memory = memory;
    this.reader = partitions.reader;
    this.scheduler = scheduler;
    this.counters = counters;
    this.termStartNs = scheduler.getNowNs();
    partitions.appendListener = this::scheduleDelivery;
    partitions.discardListener = this::scheduleDeletion;
    // The last leader may not have finished a deletion.
    log.getStore()
        .getAllUnits(SystemContexts.PARTITIONS)
        .forEach(unit -> scheduleDeletion(new ByteReader(unit.key()).readString()));
  }

  /** Calls {@code callback} at most once. The client resends a request that the term outlasts. */
  public void handleRequest(Address client, byte[] payload, Consumer<TopicResponse> callback) {
    TopicRequest request;
    try {
      request = TopicRequest.readFrom(new ByteReader(payload));
    } catch (MalformedDataException | IllegalArgumentException e) {
      callback.accept(new Failure(FailureKind.INVALID, "malformed request: " + e.getMessage()));
      return;
    }
    switch (request) {
      case ListBacklogs _ -> answerAfterConfirmation(listBacklogs(), callback);
      case Create create when reader.findSubscription(create.subscription()) != null ->
          answerAfterConfirmation(createSubscription(create), callback);
      case Create create ->
          answerAfterAppends(create.subscription(), () -> createSubscription(create), callback);
      case Delete delete ->
          answerAfterAppends(delete.subscription(), () -> deleteSubscription(delete), callback);
      case Acknowledge acknowledge -> answerAfterConfirmation(applyReceipt(acknowledge), callback);
      case Poll poll -> addWaiter(client, poll, callback);
    }
  }

  public void close() {
    isClosed = true;
  }

  private void answerAfterConfirmation(TopicResponse response, Consumer<TopicResponse> callback) {
    log.runAfterConfirmation(() -> callback.accept(response));
  }

  /**
   * Runs {@code action} once the partition has every message that may have been acknowledged
   * already. A client can learn a decision before the partition does.
   */
  private void answerAfterAppends(
      SubscriptionName name, Supplier<TopicResponse> action, Consumer<TopicResponse> callback) {
    runAfterRelease(
        writers.trackWriters(context ->
            SystemContexts.isPublication(context) && Topics.getTopic(context).equals(name.topic())),
        scheduler.getNowNs() + APPEND_TIMEOUT_NS,
        () -> answerAfterConfirmation(action.get(), callback));
  }

  private void runAfterRelease(BooleanSupplier isReleased, long deadlineNs, Runnable action) {
    if (isClosed) {
      return;
    }
    if (isReleased.getAsBoolean()) {
      action.run();
    } else if (scheduler.getNowNs() - deadlineNs < 0) {
      scheduler.schedule(
          APPEND_POLL_INTERVAL_NS, () -> runAfterRelease(isReleased, deadlineNs, action));
    }
  }

  private TopicResponse listBacklogs() {
    List<PartitionBacklog> backlogs = new ArrayList<>(reader.listSubscriptionBacklogs());
    backlogs.addAll(reader.listRetainedBacklogs());
    return new TopicResponse.Backlogs(backlogs);
  }

  private TopicResponse createSubscription(Create request) {
    SubscriptionName name = request.subscription();
    SubscriptionRecord existing = reader.findSubscription(name);
    int maxMib =
        request.maxBacklogMib() == 0 ? Topics.DEFAULT_MAX_BACKLOG_MIB : request.maxBacklogMib();
    long maxBytes = reader.computeShare((long) maxMib << 20);
    if (existing != null) {
      // A copy takes partition 0's id, so the deletion of its predecessor spares it.
      SubscriptionRecord updated =
          request.completeName() == null ? existing.withCreationId(request.creationId()) : existing;
      updated = request.maxBacklogMib() == 0 ? updated : updated.withMaxBytes(maxBytes);
      if (!updated.equals(existing)) {
        partitions.writeSubscription(name, updated);
      }
      return createAnswer(request, name, existing.creationId());
    }
    String completeName = request.completeName();
    if (completeName != null) {
      Map<SubscriptionName, SubscriptionRecord> others = reader.readSubscriptions(name.topic());
      for (Map.Entry<SubscriptionName, SubscriptionRecord> other : others.entrySet()) {
        if (others.size() == 1 && !other.getKey().name().equals(completeName)) {
          return createAnswer(request, other.getKey(), other.getValue().creationId());
        }
      }
    }
    if (log.getStore().getUnitCount(SystemContexts.SUBSCRIPTIONS)
        >= Topics.MAX_SUBSCRIPTION_COUNT) {
      return new Failure(
          FailureKind.INVALID,
          "cannot create %s: a cluster can have at most %d subscriptions"
              .formatted(name, Topics.MAX_SUBSCRIPTION_COUNT));
    }
    PartitionRecord partition = reader.readPartition(name.topic());
    Position position = partition.hasSubscription() ? partition.end() : partition.start();
    partitions.writeSubscription(
        name, new SubscriptionRecord(request.creationId(), maxBytes, position, 0, 0));
    return createAnswer(request, name, request.creationId());
  }

  private static TopicResponse createAnswer(
      Create request, SubscriptionName next, long creationId) {
    return request.completeName() == null ? DONE : new TopicResponse.NextCreation(next, creationId);
  }

  private TopicResponse deleteSubscription(Delete request) {
    SubscriptionName name = request.subscription();
    SubscriptionRecord record = reader.findSubscription(name);
    if (record != null && record.creationId() == request.creationId()) {
      partitions.writeSubscription(name, null);
      scheduleDeletion(name.topic());
      Delivery delivery = openDelivery(name);
      deliveriesByTopic.computeIfPresent(
          name.topic(),
          (_, deliveries) -> {
            deliveries.remove(name);
            return deliveries.isEmpty() ? null : deliveries;
          });
      for (Waiter waiter : List.copyOf(delivery.waiters.values())) {
        removeWaiter(delivery, waiter);
        answerAfterConfirmation(createMissingFailure(name), waiter.callback());
      }
    }
    return DONE;
  }

  private TopicResponse applyReceipt(Acknowledge request) {
    SubscriptionName name = request.subscription();
    SubscriptionRecord record = reader.findSubscription(name);
    if (record == null) {
      return createMissingFailure(name);
    }
    Receipt receipt = request.receipt();
    Delivery delivery = openDelivery(name);
    boolean isHolder = record.leaseId() == receipt.leaseId();
    SubscriptionRecord updated = record;
    if (!request.renewsLease()) {
      updated = isHolder ? record.withLease(0, 0) : record;
      endWaiter(delivery, receipt.leaseId());
    } else if (isHolder) {
      delivery.leaseStartNs = scheduler.getNowNs();
    }
    Position position = findProcessedEnd(name.topic(), receipt);
    if (position != null && position.sequence() > record.position().sequence()) {
      counters
          .getCounter("topic.acknowledged_messages")
          .add(position.sequence() - record.position().sequence());
      updated = updated.withPosition(position);
    }
    if (!updated.equals(record)) {
      partitions.writeSubscription(name, updated);
      scheduleDeletion(name.topic());
      scheduleDelivery(name.topic());
    }
    return request.renewsLease() && !isHolder
        ? new Failure(FailureKind.LEASE_LOST, "a lease of " + name + " has expired")
        : DONE;
  }

  /** Returns null unless the partition has the processed messages of {@code receipt}. */
  private @Nullable Position findProcessedEnd(String topic, Receipt receipt) {
    StoredMessage last = reader.findMessage(topic, receipt.lastSequence());
    if (last == null || last.message().nonce() != receipt.lastNonce()) {
      return null;
    }
    StoredMessage processed =
        reader.findMessage(topic, receipt.lastSequence() - receipt.skippedCount());
    return processed == null ? null : processed.end();
  }

  private void addWaiter(Address client, Poll poll, Consumer<TopicResponse> callback) {
    SubscriptionName name = poll.subscription();
    if (reader.findSubscription(name) == null) {
      answerAfterConfirmation(createMissingFailure(name), callback);
      return;
    }
    Delivery delivery = openDelivery(name);
    Waiter earlierCopy = delivery.waiters.get(poll.leaseId());
    if (earlierCopy != null) {
      removeWaiter(delivery, earlierCopy);
    } else if (delivery.waiters.size() == MAX_WAITER_COUNT
        || (!delivery.waiters.isEmpty() && !memory.polls().hasRoomFor(WAITER_BYTES))) {
      endWaiter(delivery, delivery.waiters.firstEntry().getKey());
    }
    // An expired lease needs no timer, since each subscriber polls again after its timeout.
    Scheduler.Cancellable timeout =
        scheduler.schedule(
            TimeUnit.MILLISECONDS.toNanos(poll.waitMs()),
            () -> endWaiter(delivery, poll.leaseId()));
    delivery.waiters.put(poll.leaseId(), new Waiter(client, poll, callback, timeout));
    memory.polls().addBytes(WAITER_BYTES);
    serveWaiters(name, delivery);
  }

  /** Tells the waiter with {@code leaseId}, if there is one, that it gets no batch. */
  private void endWaiter(Delivery delivery, long leaseId) {
    Waiter waiter = delivery.waiters.get(leaseId);
    if (waiter != null) {
      removeWaiter(delivery, waiter);
      waiter.callback().accept(DONE);
    }
  }

  private void removeWaiter(Delivery delivery, Waiter waiter) {
    waiter.timeout().cancel();
    memory.polls().addBytes(-WAITER_BYTES);
    delivery.waiters.remove(waiter.poll().leaseId());
  }

  /** Lets the appends of one loop iteration share a batch, and the batch's lease their entry. */
  private void scheduleDelivery(String topic) {
    if (deliveriesByTopic.containsKey(topic) && changedTopics.add(topic)) {
      scheduler.runBeforeFlush(() -> {
        changedTopics.remove(topic);
        if (!isClosed) {
          deliveriesByTopic.getOrDefault(topic, Map.of()).forEach(this::serveWaiters);
        }
      });
    }
  }

  private void serveWaiters(SubscriptionName name, Delivery delivery) {
    while (!delivery.waiters.isEmpty()) {
      SubscriptionRecord record = reader.findSubscription(name);
      Position end = reader.readPartition(name.topic()).end();
      if (record == null || record.position().equals(end)) {
        return;
      }
      Waiter waiter = findEligibleWaiter(record, delivery);
      if (waiter == null) {
        return;
      }
      Poll poll = waiter.poll();
      long expectedBytes = Math.min(end.offset() - record.position().offset(), MAX_BATCH_BYTES);
      if (poll.maxCount() > 0 && !memory.hasRoomForBatch(waiter.client(), expectedBytes)) {
        deferDelivery(name, delivery);
        return;
      }
      removeWaiter(delivery, waiter);
      long firstSequence = record.position().sequence() + 1;
      if (poll.maxCount() == 0) {
        waiter.callback().accept(new TopicResponse.Batch(firstSequence, List.of()));
        continue;
      }
      if (record.leaseId() != 0 && record.leaseId() != poll.leaseId()) {
        counters.increment("topic.expired_leases");
      }
      partitions.writeLease(name, record.withLease(poll.leaseId(), poll.leaseMs()));
      delivery.leaseStartNs = scheduler.getNowNs();
      sendBatch(waiter, record.position());
    }
  }

  private void sendBatch(Waiter waiter, Position start) {
    Poll poll = waiter.poll();
    List<StoredMessage> messages =
        reader.readMessages(poll.subscription().topic(), start, poll.maxCount(), MAX_BATCH_BYTES);
    TopicResponse batch =
        new TopicResponse.Batch(
            start.sequence() + 1, messages.stream().map(StoredMessage::message).toList());
    long byteCount =
        messages.isEmpty()
            ? 0
            : messages.getLast().end().offset()
                - start.offset()
                + (long) MESSAGE_BYTES * messages.size();
    memory.batches().addBytes(byteCount);
    log.runAfterCommit(() -> {
      memory.batches().addBytes(-byteCount);
      waiter.callback().accept(batch);
    });
  }

  private void deferDelivery(SubscriptionName name, Delivery delivery) {
    counters.increment("topic.deferred_batches");
    deferredDeliveries.put(name, delivery);
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      scheduler.schedule(MEMORY_POLL_INTERVAL_NS, this::retryDeliveries);
    }
  }

  private void retryDeliveries() {
    isRetryScheduled = false;
    for (int count = deferredDeliveries.size(); count > 0 && !isClosed; count--) {
      Map.Entry<SubscriptionName, Delivery> oldest = deferredDeliveries.pollFirstEntry();
      serveWaiters(oldest.getKey(), oldest.getValue());
    }
  }

  /** While a lease lasts, only its holder is served, whose batch may have been lost. */
  private @Nullable Waiter findEligibleWaiter(SubscriptionRecord record, Delivery delivery) {
    long leaseAgeNs = scheduler.getNowNs() - delivery.leaseStartNs;
    return record.leaseId() != 0 && leaseAgeNs < TimeUnit.MILLISECONDS.toNanos(record.leaseMs())
        ? delivery.waiters.get(record.leaseId())
        : delivery.waiters.firstEntry().getValue();
  }

  private void scheduleDeletion(String topic) {
    if (trimmedTopics.add(topic)) {
      scheduler.schedule(
          DELETION_INTERVAL_NS,
          () -> {
            trimmedTopics.remove(topic);
            if (!isClosed && partitions.deleteUnneededMessages(topic)) {
              log.endAtomicWrites();
              scheduleDeletion(topic);
            }
          });
    }
  }

  private Delivery openDelivery(SubscriptionName name) {
    return deliveriesByTopic
        .computeIfAbsent(name.topic(), _ -> new LinkedHashMap<>())
        .computeIfAbsent(name, _ -> new Delivery(termStartNs));
  }

  private static Failure createMissingFailure(SubscriptionName name) {
    return new Failure(FailureKind.NO_SUBSCRIPTION, name + " does not exist");
  }
}
