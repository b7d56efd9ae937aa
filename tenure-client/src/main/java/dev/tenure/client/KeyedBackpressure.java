package dev.tenure.client;

import dev.tenure.core.client.Completion;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Slows the submitters of keyed calls while many are pending. A client cannot refuse such a call,
 * so any that its shard has no time to refuse would end unknown. Thread-safe.
 */
final class KeyedBackpressure {
  static final int MAX_PENDING_COUNT = 1 << 14;

  private final AtomicInteger pendingCount = new AtomicInteger();

  /**
   * Counts a call until the returned wrapper of {@code callback} runs. The {@code blockedCount}
   * requests that wait for a missing leader do not count, so that they do not slow the calls to
   * other shards.
   */
  Consumer<Completion> admitCall(
      Consumer<Completion> callback, int blockedCount, boolean mayPause) {
    if (pendingCount.incrementAndGet() - blockedCount > MAX_PENDING_COUNT && mayPause) {
      LockSupport.parkNanos(SubmissionQueue.BACKPRESSURE_PAUSE_NS);
    }
    return completion -> {
      pendingCount.decrementAndGet();
      callback.accept(completion);
    };
  }
}
