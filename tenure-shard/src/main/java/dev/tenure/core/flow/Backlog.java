package dev.tenure.core.flow;

import dev.tenure.core.refusal.Refusal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A first-in, first-out queue that tells a burst from overload.
 *
 * <p>A burst, such as the retries after a failover, may queue for a long time, because it drains. A
 * queue that is served and still does not drain is overload, and then only what will start soon is
 * worth accepting.
 *
 * <p>The first burst of a kind runs uncompiled code, and is served several times faster a second
 * later. So while the compilers are busy, a queue may grow for as long as it would drain in time.
 */
final class Backlog<T> {
  private static final FlowLimits LIMITS = FlowLimits.DEFAULT;

  /** The interval at which the size is compared, and the shortest interruption of service. */
  private static final long SAMPLE_INTERVAL_NS = LIMITS.overloadDelayNs() / 4;

  /** The compilers are busy if they work for one part in this many of the time. */
  private static final int BUSY_COMPILER_DIVISOR = 10;

  private record Queued<T>(T element, long sinceNs) {}

  private final ArrayDeque<Queued<T>> queue = new ArrayDeque<>(1);
  private final LongSupplier compilationTimeNs;
  private long lastEmptyNs;
  private long lastServedNs;

  private long lastTickNs = Long.MIN_VALUE;

  /** The sum of the consumer's stalls since the queue was last empty. */
  private long stalledNs;

  /** The elements that have been served since the queue was last empty. */
  private long servedCount;

  private long sampleNs;
  private int sampledSize;
  private boolean isShrinking;
  private boolean wasInterrupted;
  private long overloadedUntilNs = Long.MIN_VALUE;
  private long spreadingUntilNs = Long.MIN_VALUE;

  /** The compilation time at the first sample of the queue, or -1 before that sample. */
  private long firstCompilationNs = -1;

  private boolean isCompilerBusy;

  Backlog(LongSupplier compilationTimeNs) {
    this.compilationTimeNs = compilationTimeNs;
  }

  int getSize() {
    return queue.size();
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** Returns {@code refusal} with the time that the queue needs to drain, by its oldest wait. */
  Refusal addRetryAfter(Refusal refusal, long nowNs) {
    long waitNs = Math.max(queue.isEmpty() ? 0 : getWaitNs(nowNs), LIMITS.targetDelayNs());
    return refusal.withRetryAfterMs((int) TimeUnit.NANOSECONDS.toMillis(waitNs));
  }

  private boolean isOverloaded(long nowNs) {
    return nowNs < overloadedUntilNs;
  }

  Stream<T> stream() {
    return queue.stream().map(Queued::element);
  }

  /** Adds {@code element}, or returns false if it has to be refused. */
  boolean tryAdd(T element, long nowNs) {
    if (queue.isEmpty()) {
      lastEmptyNs = nowNs;
      lastServedNs = nowNs;
      stalledNs = 0;
      servedCount = 0;
      firstCompilationNs = -1;
      isCompilerBusy = false;
      wasInterrupted = false;
    } else if (shouldRefuse(nowNs)) {
      overloadedUntilNs = nowNs + LIMITS.maxOverloadWaitNs();
      return false;
    }
    return queue.add(new Queued<>(element, nowNs));
  }

  /** Returns whether the oldest element has waited for so long that it should be refused. */
  boolean isFirstOverdue(long nowNs) {
    return isOverloaded(nowNs) && !queue.isEmpty() && getWaitNs(nowNs) > LIMITS.maxOverloadWaitNs();
  }

  /**
   * Removes and returns the elements that match {@code filter}, which does not count as service.
   */
  List<T> removeMatching(Predicate<T> filter) {
    List<T> removed = new ArrayList<>();
    queue.removeIf(queued -> filter.test(queued.element()) && removed.add(queued.element()));
    return removed;
  }

  T removeFirst(long nowNs) {
    recordService(nowNs);
    servedCount++;
    return queue.removeFirst().element();
  }

  /**
   * Reports that the consumer is working, and not waiting for a failover, although it may take
   * nothing.
   */
  void recordService(long nowNs) {
    sampleProgress(nowNs);
    stalledNs = getStalledNs(nowNs);
    lastServedNs = nowNs;
  }

  /** Reports that the gaps in the service so far were the consumer's own work, and no stall. */
  void recordBusyConsumer(long nowNs) {
    if (isOverloaded(lastServedNs) && !queue.isEmpty()) {
      // One iteration may last longer than the overloaded state.
      overloadedUntilNs += Math.max(0, nowNs - lastServedNs - LIMITS.targetDelayNs());
    }
    lastServedNs = nowNs;
    stalledNs = 0;
    wasInterrupted = false;
    // Clients hold their requests for so slow a consumer, so no arrival may notice the overload.
    if (!queue.isEmpty() && !isOverloaded(nowNs) && shouldRefuse(nowNs)) {
      overloadedUntilNs = nowNs + LIMITS.maxOverloadWaitNs();
    }
  }

  /**
   * Reports that the consumer's loop runs. A short gap in its service is then no stall: a saturated
   * shard answers a whole window of events at once.
   */
  void recordTick(long nowNs) {
    stalledNs = getStalledNs(nowNs);
    lastTickNs = nowNs;
  }

  /** Reports a hot shard's spreading, which like a failover slows the service, and then ends. */
  void recordSpreading(long nowNs) {
    spreadingUntilNs = nowNs + LIMITS.overloadDelayNs();
  }

  private boolean shouldRefuse(long nowNs) {
    if (isOverloaded(nowNs)) {
      return getWaitNs(nowNs) > LIMITS.targetDelayNs();
    }
    sampleProgress(nowNs);
    long serviceNs = nowNs - lastEmptyNs - getStalledNs(nowNs);
    boolean drainsInTime =
        (double) queue.size() * serviceNs < (double) servedCount * LIMITS.burstDelayNs();
    if (isCompilerBusy
        && drainsInTime
        && (isShrinking || nowNs - lastEmptyNs <= LIMITS.burstDelayNs())) {
      return false;
    }
    boolean isGrowing = serviceNs > LIMITS.overloadDelayNs() && !isShrinking && !wasInterrupted;
    return getWaitNs(nowNs) > LIMITS.maxOverloadWaitNs()
        && ((isGrowing && nowNs >= spreadingUntilNs)
            || nowNs - lastEmptyNs > LIMITS.burstDelayNs());
  }

  private void sampleProgress(long nowNs) {
    wasInterrupted |= nowNs - lastServedNs > SAMPLE_INTERVAL_NS;
    if (nowNs - lastEmptyNs < SAMPLE_INTERVAL_NS || nowNs - sampleNs >= SAMPLE_INTERVAL_NS) {
      isShrinking = queue.size() < sampledSize * 0.95;
      sampledSize = queue.size();
      sampleNs = nowNs;
      sampleCompiler(nowNs);
    }
  }

  /** Most queues empty within one interval, and never read the compilation time. */
  private void sampleCompiler(long nowNs) {
    long durationNs = nowNs - lastEmptyNs - SAMPLE_INTERVAL_NS;
    if (durationNs >= 0) {
      long compilationNs = compilationTimeNs.getAsLong();
      firstCompilationNs = firstCompilationNs < 0 ? compilationNs : firstCompilationNs;
      isCompilerBusy = (compilationNs - firstCompilationNs) * BUSY_COMPILER_DIVISOR > durationNs;
    }
  }

  private long getStalledNs(long nowNs) {
    long gapNs = nowNs - Math.max(lastServedNs, lastTickNs);
    return stalledNs + (gapNs > LIMITS.targetDelayNs() ? gapNs : 0);
  }

  private long getWaitNs(long nowNs) {
    return nowNs - queue.getFirst().sinceNs();
  }
}
