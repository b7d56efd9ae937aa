package dev.tenure.server.http;

import dev.tenure.client.Connection;
import dev.tenure.client.SubscriptionException;
import dev.tenure.core.topic.Receipt;
import dev.tenure.core.topic.SubscriptionName;
import dev.tenure.core.topic.TopicMessage;
import dev.tenure.core.topic.TopicRequest;
import dev.tenure.core.topic.TopicResponse;
import dev.tenure.core.topic.TopicResponse.Batch;
import dev.tenure.core.topic.TopicResponse.Failure;
import dev.tenure.core.topic.Topics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Polls all partitions of a subscription for one HTTP request, on that request's thread.
 *
 * <p>It waits without taking leases, and then leases only partitions that have messages. So it
 * leaves no lease behind for which no client has a receipt, and an unavailable partition does not
 * stop the others.
 */
final class PartitionPoller {
  /** How long the ready partitions wait for the answers of the others. */
  private static final long GRACE_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How long an empty result waits for a partition that has not answered. */
  private static final long LATE_ANSWER_NS = TimeUnit.SECONDS.toNanos(1);

  /** The time that leasing leaves for confirming the application. */
  private static final long CONFIRMATION_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MAX_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(TopicRequest.MAX_WAIT_MS);

  /** A page takes no further partition's batch once it has this many bytes. */
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** What a receipt says about one partition. */
  record PartitionReceipt(int partition, Receipt receipt, int messageCount) {}

  /** The messages of one partition. */
  record LeasedBatch(PartitionReceipt receipt, List<TopicMessage> messages) {}

  private record Answer(int partition, TopicResponse response) {}

  private final RouteRequest request;
  private final Connection connection;
  private final SubscriptionName subscription;
  private final int partitionCount;
  private final long leaseId = ThreadLocalRandom.current().nextLong() | 1;

  PartitionPoller(RouteRequest request, Connection connection, SubscriptionName subscription) {
    this.request = request;
    this.connection = connection;
    this.subscription = subscription;
    this.partitionCount = Topics.getPartitionCount(connection.getShardLayout().hashShardCount());
  }

  /**
   * Returns at most {@code limit} messages, or none if none is available by {@code deadlineNs}. The
   * request holds the capacity for them.
   */
  List<LeasedBatch> pollBatches(int limit, int leaseMs, long deadlineNs) {
    while (true) {
      Set<Integer> readyPartitions = awaitReadyPartitions(deadlineNs);
      List<LeasedBatch> batches = leaseBatches(readyPartitions, limit, leaseMs);
      if (!batches.isEmpty() || System.nanoTime() - deadlineNs >= 0) {
        return admitBatches(batches);
      }
    }
  }

  /** Ends the leases of {@code receipts}, and waits only briefly, since they expire anyway. */
  void releaseLeases(List<PartitionReceipt> receipts) {
    BlockingQueue<Answer> answers = sendAcknowledgments(receipts, /* count= */ 0);
    long endNs = System.nanoTime() + GRACE_NS;
    receipts.forEach(_ -> request.pollQueue(answers, endNs));
  }

  /** Returns the first of {@code batches} that fit a page and the node, and releases the others. */
  private List<LeasedBatch> admitBatches(List<LeasedBatch> batches) {
    int count = 0;
    for (int pageBytes = 0; count < batches.size() && pageBytes < MAX_PAGE_BYTES; count++) {
      int batchBytes =
          batches.get(count).messages().stream()
              .mapToInt(message -> message.key().length() + message.value().length)
              .sum();
      if (!request.tryReserveResultBytes(batchBytes)) {
        break;
      }
      pageBytes += batchBytes;
    }
    releaseLeases(batches.stream().skip(count).map(LeasedBatch::receipt).toList());
    if (count == 0 && !batches.isEmpty()) {
      throw new HttpException(HttpStatus.TOO_MANY_REQUESTS, JsonOutcomes.NO_ROOM_REASON);
    }
    return List.copyOf(batches.subList(0, count));
  }

  /** Acknowledges the first {@code count} messages of {@code receipts}, and ends their leases. */
  void acknowledgeMessages(List<PartitionReceipt> receipts, int count) {
    BlockingQueue<Answer> answers = sendAcknowledgments(receipts, count);
    receipts.stream()
        .map(PartitionReceipt::partition)
        .distinct()
        .forEach(_ -> throwIfFailure(takeAnswer(answers).response()));
  }

  private BlockingQueue<Answer> sendAcknowledgments(List<PartitionReceipt> receipts, int count) {
    Map<Integer, TopicRequest> requests = new HashMap<>();
    int remainingCount = count;
    for (PartitionReceipt part : receipts) {
      if (part.partition() >= partitionCount) {
        throw new IllegalArgumentException("the receipt is from another cluster");
      }
      int processedCount = Math.min(remainingCount, part.messageCount());
      remainingCount -= processedCount;
      Receipt receipt = part.receipt().withSkippedCount(part.messageCount() - processedCount);
      requests.put(part.partition(), new TopicRequest.Acknowledge(subscription, receipt, false));
    }
    return sendRequests(requests);
  }

  /** Returns the partitions that have messages and no lease, and waits for the first. */
  private Set<Integer> awaitReadyPartitions(long deadlineNs) {
    Set<Integer> ready = findReadyPartitions();
    if (!ready.isEmpty()) {
      return ready;
    }
    // Even without a wait, a partition that is slower than the grace gets its turn here.
    long waitNs = Math.clamp(deadlineNs - System.nanoTime(), 0, MAX_WAIT_NS);
    long endNs = System.nanoTime() + waitNs + LATE_ANSWER_NS;
    BlockingQueue<Answer> answers = probePartitions((int) Math.ceilDiv(waitNs, 1_000_000));
    for (int count = 0; count < partitionCount; count++) {
      Answer answer = request.pollQueue(answers, endNs);
      if (answer == null) {
        break;
      } else if (isReady(answer)) {
        // The other messages of a burst cost one more round trip now, and a whole poll later.
        ready = findReadyPartitions();
        ready.add(answer.partition());
        break;
      }
    }
    return ready;
  }

  /** Asks every partition at once, so that the nearest cannot starve the others. */
  private Set<Integer> findReadyPartitions() {
    BlockingQueue<Answer> answers = probePartitions(/* waitMs= */ 0);
    Set<Integer> ready = new HashSet<>();
    Answer answer = takeAnswer(answers);
    long graceEndNs = System.nanoTime() + GRACE_NS;
    for (int count = 1; answer != null; count++) {
      if (isReady(answer)) {
        ready.add(answer.partition());
      }
      answer = count < partitionCount ? request.pollQueue(answers, graceEndNs) : null;
    }
    return ready;
  }

  private BlockingQueue<Answer> probePartitions(int waitMs) {
    Map<Integer, TopicRequest> requests = new HashMap<>();
    // A probe that is left waiting must not be taken for a copy of a later request.
    long probeId = ThreadLocalRandom.current().nextLong() | 1;
    IntStream.range(0, partitionCount)
        .forEach(partition ->
            requests.put(partition, new TopicRequest.Poll(subscription, probeId, 0, waitMs, 0)));
    return sendRequests(requests);
  }

  /** Takes the partitions in random order, so that a message that always fails blocks only one. */
  private List<LeasedBatch> leaseBatches(Set<Integer> readyPartitions, int limit, int leaseMs) {
    List<Integer> partitions = new ArrayList<>(readyPartitions);
    Collections.shuffle(partitions, ThreadLocalRandom.current());
    int count = Math.min(partitions.size(), limit);
    Map<Integer, TopicRequest> requests = new HashMap<>();
    for (int index = 0; index < count; index++) {
      int share = limit / count + (index < limit % count ? 1 : 0);
      requests.put(
          partitions.get(index), new TopicRequest.Poll(subscription, leaseId, share, 0, leaseMs));
    }
    BlockingQueue<Answer> answers = sendRequests(requests);
    List<LeasedBatch> batches = new ArrayList<>();
    Set<Integer> silentPartitions = new HashSet<>(requests.keySet());
    for (int index = 0; index < count; index++) {
      Answer answer = request.pollQueue(answers, request.getDeadlineNs() - CONFIRMATION_NS);
      if (answer == null) {
        break;
      }
      silentPartitions.remove(answer.partition());
      // The next probe reports a failure. Throwing here would abandon the other leases.
      if (answer.response() instanceof Batch batch) {
        int messageCount = batch.messages().size();
        Receipt receipt = batch.createReceipt(leaseId, messageCount);
        batches.add(
            new LeasedBatch(
                new PartitionReceipt(answer.partition(), receipt, messageCount), batch.messages()));
      }
    }
    releaseLeases(
        silentPartitions.stream()
            .map(partition -> new PartitionReceipt(partition, Receipt.ofLease(leaseId), 0))
            .toList());
    Collections.shuffle(batches, ThreadLocalRandom.current());
    return batches;
  }

  private BlockingQueue<Answer> sendRequests(Map<Integer, TopicRequest> requests) {
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    connection.useTopicClient(client ->
        requests.forEach((partition, message) ->
            client.sendRequest(
                partition, message, response -> answers.add(new Answer(partition, response)))));
    return answers;
  }

  private static boolean isReady(Answer answer) {
    throwIfFailure(answer.response());
    return answer.response() instanceof Batch;
  }

  private static void throwIfFailure(TopicResponse response) {
    if (response instanceof Failure failure) {
      throw SubscriptionException.convertFailure(failure);
    }
  }

  private Answer takeAnswer(BlockingQueue<Answer> answers) {
    Answer answer = request.pollQueue(answers, request.getDeadlineNs());
    if (answer == null) {
      throw new HttpException(HttpStatus.BAD_GATEWAY, "no leader of a partition answered in time");
    }
    return answer;
  }
}
