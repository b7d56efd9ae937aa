package dev.tenure.core.client;

import dev.tenure.core.request.RequestId;
import java.util.ArrayDeque;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Numbers a client's requests to one shard, and tracks which outcomes the shard may discard.
 *
 * <p>An unknown outcome is never acknowledged, because its caller may look it up. It would block
 * the acknowledgment of every later request, so it closes the session and they go to a new one.
 */
final class Session {
  private final int shard;
  private final UUID id;

  /** The requests from {@link #acknowledgedBelow} on, in sequence order. */
  private final ArrayDeque<PendingRequest> unacknowledged = new ArrayDeque<>();

  private long acknowledgedBelow = 1;
  private boolean isClosed;

  Session(int shard, RandomGenerator random) {
    this.shard = shard;
    this.id = new UUID(random.nextLong(), random.nextLong());
  }

  RequestId addRequest(PendingRequest request, long epoch) {
    long sequence = acknowledgedBelow + unacknowledged.size();
    unacknowledged.addLast(request);
    return new RequestId(shard, id, sequence, epoch);
  }

  void handleCompletion(PendingRequest request) {
    isClosed |= !request.hasFinalOutcome();
    while (!unacknowledged.isEmpty() && unacknowledged.getFirst().hasFinalOutcome()) {
      unacknowledged.removeFirst();
      acknowledgedBelow++;
    }
  }

  long getAcknowledgedBelow() {
    return acknowledgedBelow;
  }

  boolean isClosed() {
    return isClosed;
  }
}
