package dev.tenure.core.environment;

import java.util.concurrent.atomic.AtomicLong;

/** Limits a rate. Thread-safe, and a denial writes no memory. */
public final class TokenBucket {
  private final long refillInterval;
  private final int capacity;

  /** The time at which the bucket is full again. */
  private final AtomicLong fullTime = new AtomicLong(Long.MIN_VALUE);

  /** Creates a full bucket. {@code refillInterval} has the unit of the caller's clock. */
  public TokenBucket(int capacity, long refillInterval) {
    this.capacity = capacity;
    this.refillInterval = refillInterval;
  }

  public boolean tryAcquireToken(long now) {
    while (true) {
      long current = fullTime.get();
      long next = Math.max(current, now) + refillInterval;
      if (next - now > capacity * refillInterval) {
        return false;
      } else if (fullTime.compareAndSet(current, next)) {
        return true;
      }
    }
  }
}
