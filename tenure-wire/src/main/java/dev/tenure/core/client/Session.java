package dev.tenure.core.client;

import dev.tenure.core.request.RequestId;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a client's requests to one shard, finds them by number, and tracks which outcomes the
 * shard may discard.
 *
 * <p>An unknown outcome is never acknowledged, because its caller may look it up. It would block
 * the acknowledgment of every later request, so it closes the session and they go to a new one.
 */
final class Session {
  private static final int INITIAL_CAPACITY = 16;

  private final int shard;
  private final UUID id;

  /**
   * A ring of the requests from {@link #acknowledgedBelow} to {@link #nextSequence}, in which the
   * completed ones are null. Its length is a power of two.
   */
  private @Nullable PendingRequest[] requests = new PendingRequest[INITIAL_CAPACITY];

  private long acknowledgedBelow = 1;
  private long nextSequence = 1;
  private int pendingCount;
  private long firstUnknownSequence = Long.MAX_VALUE;

  Session(int shard, RandomGenerator random) {
    this.shard = shard;
    this.id = new UUID(random.nextLong(), random.nextLong());
  }

  RequestId addRequest(PendingRequest request, long epoch) {
    if (nextSequence - acknowledgedBelow == requests.length) {
      growRing();
    }
    requests[getSlot(nextSequence)] = request;
    pendingCount++;
    return new RequestId(shard, id, nextSequence++, epoch);
  }

  /** Returns the request of this session with {@code requestId}, unless it has completed. */
  @Nullable PendingRequest findRequest(RequestId requestId) {
    long sequence = requestId.sequence();
    if (sequence < acknowledgedBelow
        || sequence >= nextSequence
        || !id.equals(requestId.session())) {
      return null;
    }
    return requests[getSlot(sequence)];
  }

  void handleCompletion(long sequence, boolean isFinal) {
    pendingCount--;
    if (!isFinal) {
      firstUnknownSequence = Math.min(firstUnknownSequence, sequence);
    }
    requests[getSlot(sequence)] = null;
    while (acknowledgedBelow < Math.min(nextSequence, firstUnknownSequence)
        && requests[getSlot(acknowledgedBelow)] == null) {
      acknowledgedBelow++;
    }
  }

  long getAcknowledgedBelow() {
    return acknowledgedBelow;
  }

  boolean hasPendingRequests() {
    return pendingCount > 0;
  }

  boolean isClosed() {
    return firstUnknownSequence != Long.MAX_VALUE;
  }

  private int getSlot(long sequence) {
    return (int) sequence & (requests.length - 1);
  }

  private void growRing() {
    @Nullable PendingRequest[] previous = requests;
    requests = new PendingRequest[2 * previous.length];
    for (long sequence = acknowledgedBelow; sequence < nextSequence; sequence++) {
      requests[getSlot(sequence)] = previous[(int) sequence & (previous.length - 1)];
    }
  }
}
