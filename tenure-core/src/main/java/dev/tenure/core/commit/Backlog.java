package dev.tenure.core.commit;

import java.util.ArrayDeque;

/**
 * A first-in, first-out queue that tells a burst from overload.
 *
 * <p>A burst, such as the retries after a failover, may queue for a long time, because it drains. A
 * queue that does not drain is overload, and then only what will start soon is worth accepting.
 */
public final class Backlog<T> {
  /** Long enough for the backlog of a failover to drain on a busy cluster. */
  public static final long DEFAULT_OVERLOAD_DELAY_NS = 3_000_000_000L;

  /** Under overload, arrivals are refused while the oldest element has waited this long. */
  private static final long OVERLOAD_WAIT_NS = 100_000_000;

  /** Overload ends after this long without a refusal. */
  private static final long RECOVERY_DELAY_NS = 500_000_000;

  private record Queued<T>(T element, long sinceNs) {}

  private final ArrayDeque<Queued<T>> queue = new ArrayDeque<>(1);
  private final long overloadDelayNs;
  private long lastEmptyNs;
  private long overloadedUntilNs = Long.MIN_VALUE;

  /**
   * Creates a queue that counts as overloaded once it has been non-empty for {@code
   * overloadDelayNs}.
   */
  public Backlog(long overloadDelayNs) {
    this.overloadDelayNs = overloadDelayNs;
  }

  public int getSize() {
    return queue.size();
  }

  public boolean isEmpty() {
    return queue.isEmpty();
  }

  /** Adds {@code element}, or returns false if it has to be refused. */
  public boolean tryAdd(T element, long nowNs) {
    if (queue.isEmpty()) {
      lastEmptyNs = nowNs;
    } else if (nowNs - queue.getFirst().sinceNs() > OVERLOAD_WAIT_NS
        && (nowNs - lastEmptyNs > overloadDelayNs || nowNs < overloadedUntilNs)) {
      overloadedUntilNs = nowNs + RECOVERY_DELAY_NS;
      return false;
    }
    return queue.add(new Queued<>(element, nowNs));
  }

  /**
   * Returns whether the oldest element has waited for twice the overload delay, so it was no burst.
   */
  public boolean isFirstOverdue(long nowNs) {
    return !queue.isEmpty() && nowNs - queue.getFirst().sinceNs() > 2 * overloadDelayNs;
  }

  public T removeFirst() {
    return queue.removeFirst().element();
  }
}
