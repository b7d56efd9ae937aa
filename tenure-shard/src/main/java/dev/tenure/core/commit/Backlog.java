package dev.tenure.core.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A first-in, first-out queue that tells a burst from overload.
 *
 * <p>A burst, such as the retries after a failover, may queue for a long time, because it drains. A
 * queue that is served and still does not drain is overload, and then only what will start soon is
 * worth accepting.
 */
public final class Backlog<T> {
  /** How long a queue may stay non-empty while it is served, grows and has a long wait. */
  private static final long OVERLOAD_DELAY_NS = 1_000_000_000;

  /**
   * How long any queue may stay non-empty. The backlog of a failover or a warm-up drains sooner.
   */
  private static final long BURST_DELAY_NS = 3_000_000_000L;

  /** A queue whose oldest element has waited for less does not become overloaded. */
  private static final long ONSET_WAIT_NS = 100_000_000;

  /** Under overload, arrivals are refused while the oldest element has waited this long. */
  private static final long OVERLOAD_WAIT_NS = 50_000_000;

  /** Overload ends after this long without a refusal. */
  private static final long RECOVERY_DELAY_NS = 500_000_000;

  private static final long MAX_WAIT_NS = 6_000_000_000L;

  /**
   * Below the time after which a client resends, since refusing a second copy costs a log write.
   */
  private static final long MAX_OVERLOAD_WAIT_NS = 400_000_000;

  /** The interval at which the size is compared, and the shortest interruption of service. */
  private static final long SAMPLE_INTERVAL_NS = 250_000_000;

  /** A longer gap in the service shows a consumer that is stalled, and not one that is too slow. */
  private static final long MIN_STALL_NS = 50_000_000;

  private record Queued<T>(T element, long sinceNs) {}

  private final ArrayDeque<Queued<T>> queue = new ArrayDeque<>(1);
  private long lastEmptyNs;
  private long lastServedNs;

  /** The sum of the stalls in the service since the queue was last empty. */
  private long stalledNs;

  private long sampleNs;
  private int sampledSize;
  private boolean isShrinking;
  private boolean wasInterrupted;
  private long overloadedUntilNs = Long.MIN_VALUE;

  public int getSize() {
    return queue.size();
  }

  public boolean isEmpty() {
    return queue.isEmpty();
  }

  public boolean isOverloaded(long nowNs) {
    return nowNs < overloadedUntilNs;
  }

  public Stream<T> stream() {
    return queue.stream().map(Queued::element);
  }

  /** Adds {@code element}, or returns false if it has to be refused. */
  public boolean tryAdd(T element, long nowNs) {
    if (queue.isEmpty()) {
      lastEmptyNs = nowNs;
      lastServedNs = nowNs;
      stalledNs = 0;
      wasInterrupted = false;
    } else if (shouldRefuse(nowNs)) {
      overloadedUntilNs = nowNs + RECOVERY_DELAY_NS;
      return false;
    }
    return queue.add(new Queued<>(element, nowNs));
  }

  /** Returns whether the oldest element has waited for so long that it should be refused. */
  public boolean isFirstOverdue(long nowNs) {
    return !queue.isEmpty()
        && getWaitNs(nowNs) > (isOverloaded(nowNs) ? MAX_OVERLOAD_WAIT_NS : MAX_WAIT_NS);
  }

  /**
   * Removes and returns the elements that match {@code filter}, which does not count as service.
   */
  public List<T> removeMatching(Predicate<T> filter) {
    List<T> removed = new ArrayList<>();
    queue.removeIf(queued -> filter.test(queued.element()) && removed.add(queued.element()));
    return removed;
  }

  public T removeFirst(long nowNs) {
    recordService(nowNs);
    return queue.removeFirst().element();
  }

  /**
   * Reports that the consumer is working, and not waiting for a failover, although it may take
   * nothing.
   */
  public void recordService(long nowNs) {
    sampleProgress(nowNs);
    stalledNs = getStalledNs(nowNs);
    lastServedNs = nowNs;
  }

  private boolean shouldRefuse(long nowNs) {
    if (isOverloaded(nowNs)) {
      return getWaitNs(nowNs) > OVERLOAD_WAIT_NS;
    }
    sampleProgress(nowNs);
    return nowNs - lastEmptyNs > BURST_DELAY_NS
        ? getWaitNs(nowNs) > ONSET_WAIT_NS
        : nowNs - lastEmptyNs - getStalledNs(nowNs) > OVERLOAD_DELAY_NS
            && getWaitNs(nowNs) > MAX_OVERLOAD_WAIT_NS
            && !isShrinking
            && !wasInterrupted;
  }

  private void sampleProgress(long nowNs) {
    wasInterrupted |= nowNs - lastServedNs > SAMPLE_INTERVAL_NS;
    if (nowNs - lastEmptyNs < SAMPLE_INTERVAL_NS || nowNs - sampleNs >= SAMPLE_INTERVAL_NS) {
      isShrinking = queue.size() < sampledSize * 0.95;
      sampledSize = queue.size();
      sampleNs = nowNs;
    }
  }

  private long getStalledNs(long nowNs) {
    return stalledNs + (nowNs - lastServedNs > MIN_STALL_NS ? nowNs - lastServedNs : 0);
  }

  private long getWaitNs(long nowNs) {
    return nowNs - queue.getFirst().sinceNs();
  }
}
