package dev.tenure.core.flow;

import dev.tenure.core.refusal.Refusal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A first-in, first-out queue that refuses only in a lasting overload.
 *
 * <p>A <em>backlog</em> begins when the oldest element has waited for {@link
 * FlowLimits#slowEventNs}. It may grow during {@link FlowLimits#maxGrowthNs} of service, whatever
 * the cause, and must then shrink at a rate that drains it within {@link FlowLimits#maxWaitNs}.
 * Otherwise the queue is <em>overloaded</em> once its wait reaches {@link
 * FlowLimits#minOverloadWaitNs}. It then accepts only what will start soon, until it refuses
 * little.
 */
final class Backlog<T> {
  private static final FlowLimits LIMITS = FlowLimits.DEFAULT;

  /**
   * A longer gap between two removals is a stall or a failover, and counts as this much service.
   */
  private static final long MAX_SERVICE_GAP_NS = 250_000_000;

  /** With fewer refusals, it is the short wait of the overloaded state that causes them. */
  private static final int REMOVALS_PER_REFUSAL = 5;

  private record Queued<T>(T element, long sinceNs) {}

  private final ArrayDeque<Queued<T>> queue = new ArrayDeque<>(1);

  /** For how long the backlog has been served, or 0 without a backlog. */
  private long serviceNs;

  private long lastServedNs;

  /** The largest size of the backlog while it was allowed to grow. */
  private int peakSize;

  private boolean isOverloaded;
  private long lastRefusalNs;

  /** When the overload was last confirmed, and the elements that were refused and removed since. */
  private long confirmedNs;

  private long refusedCount;
  private long removedCount;

  int getSize() {
    return queue.size();
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** Returns for how long the oldest element has waited, or 0 if there is none. */
  long getWaitNs(long nowNs) {
    return queue.isEmpty() ? 0 : nowNs - queue.getFirst().sinceNs();
  }

  /** Returns {@code refusal} with the time that the queue needs to drain, by its oldest wait. */
  Refusal addRetryAfter(Refusal refusal, long nowNs) {
    long waitNs = Math.max(getWaitNs(nowNs), LIMITS.targetDelayNs());
    return refusal.withRetryAfterMs((int) TimeUnit.NANOSECONDS.toMillis(waitNs));
  }

  Stream<T> stream() {
    return queue.stream().map(Queued::element);
  }

  /** Adds {@code element}, or returns false if it has to be refused. */
  boolean tryAdd(T element, long nowNs) {
    updateState(nowNs);
    if (isOverloaded && getWaitNs(nowNs) > LIMITS.targetDelayNs()) {
      recordRefusal(nowNs);
      return false;
    }
    return queue.add(new Queued<>(element, nowNs));
  }

  /** Returns whether the oldest element has waited for so long that it should be refused. */
  boolean isFirstOverdue(long nowNs) {
    updateState(nowNs);
    if (isOverloaded && getWaitNs(nowNs) > LIMITS.maxOverloadWaitNs()) {
      recordRefusal(nowNs);
      return true;
    }
    return false;
  }

  /**
   * Removes and returns the elements that match {@code filter}, which does not count as service.
   */
  List<T> removeMatching(Predicate<T> filter) {
    List<T> removed = new ArrayList<>();
    queue.removeIf(queued -> filter.test(queued.element()) && removed.add(queued.element()));
    return removed;
  }

  T getFirst() {
    return queue.getFirst().element();
  }

  T removeFirst(long nowNs) {
    lastServedNs = Math.max(lastServedNs, nowNs - MAX_SERVICE_GAP_NS);
    recordService(nowNs);
    removedCount++;
    return queue.removeFirst().element();
  }

  /**
   * Reports that the consumer has been congested, and not stalled, since it last took an element.
   * Clients send so slow a consumer little, so a lack of refusals does not end an overload.
   */
  void recordCongestion(long nowNs) {
    recordService(nowNs);
    lastRefusalNs = nowNs;
    confirmedNs = nowNs;
  }

  private void recordService(long nowNs) {
    long backlogAgeNs = getWaitNs(nowNs) - LIMITS.slowEventNs();
    serviceNs += Math.clamp(backlogAgeNs, 0, nowNs - lastServedNs);
    lastServedNs = nowNs;
  }

  private void updateState(long nowNs) {
    long waitNs = getWaitNs(nowNs);
    boolean wasOverloaded = isOverloaded;
    if (waitNs <= LIMITS.slowEventNs()) {
      serviceNs = 0;
      peakSize = 0;
      isOverloaded &= nowNs - lastRefusalNs < Ticker.RECENT_NS;
      if (isOverloaded && nowNs - confirmedNs >= Ticker.RECENT_NS) {
        isOverloaded = refusedCount * REMOVALS_PER_REFUSAL > removedCount;
        startPeriod(nowNs);
      }
    } else if (serviceNs <= LIMITS.maxGrowthNs()) {
      peakSize = Math.max(peakSize, queue.size());
    } else if (waitNs > LIMITS.minOverloadWaitNs()) {
      double drainedFraction = (double) (serviceNs - LIMITS.maxGrowthNs()) / LIMITS.maxWaitNs();
      isOverloaded |= queue.size() > peakSize * (1 - drainedFraction);
    }
    isOverloaded |= waitNs > LIMITS.maxWaitNs();
    if (isOverloaded && !wasOverloaded) {
      startPeriod(nowNs);
    }
  }

  private void recordRefusal(long nowNs) {
    lastRefusalNs = nowNs;
    refusedCount++;
  }

  private void startPeriod(long nowNs) {
    confirmedNs = nowNs;
    refusedCount = 0;
    removedCount = 0;
  }
}
