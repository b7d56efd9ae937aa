package dev.tenure.core.flow;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.refusal.Refusal;

/**
 * Bounds the prepares and hand-downs that one node has sent to one shard and that the shard has not
 * answered. Event loop only.
 *
 * <p>Without it, a shard that falls behind receives every coordinator's whole backlog, misses its
 * heartbeats, and spends its time on events that have expired. With it, events wait at their
 * coordinators, holding no access, and overload is refused there.
 */
public final class SendWindow {
  private static final FlowLimits LIMITS = FlowLimits.DEFAULT;

  private static final int THROTTLE_DIVISOR = 2;

  /** Longer than one move on an overloaded shard. */
  private static final long THROTTLE_DURATION_NS = 300_000_000;

  /** An event that waits for room in the window. */
  public interface Waiter {
    /** The window has room, or else the event {@code isOverdue} and should be refused. */
    void onResumed(boolean isOverdue);
  }

  private final Scheduler scheduler;
  private int capacity;
  private final Backlog<Waiter> backlog;
  private int unansweredCount;
  private long lastSentNs;

  /** When the latest message was sent to the idle window, or sent and since answered. */
  private long responsiveNs;

  private long throttledUntilNs = Long.MIN_VALUE;
  private boolean isResumeScheduled;

  public SendWindow(Scheduler scheduler, int shardCount) {
    this.scheduler = scheduler;
    this.backlog = new Backlog<>(scheduler::getCompilationTimeNs);
    setShardCount(shardCount);
  }

  /** Divides a shard's bound among the senders of a cluster with {@code shardCount}. */
  public void setShardCount(int shardCount) {
    capacity = Math.ceilDiv(2 * LIMITS.maxUnansweredMessages(), shardCount);
  }

  /**
   * A full window still admits a message now and then, whose answer shows that others were lost.
   */
  public boolean isFull() {
    long nowNs = scheduler.getNowNs();
    return isResumeScheduled
        || (unansweredCount >= getLimit(nowNs) && nowNs - lastSentNs < LIMITS.slowEventNs());
  }

  /**
   * Returns whether the next message should be acknowledged on arrival, if its answer may take
   * long. Messages that wait at their receiver then never fill the window.
   */
  public boolean needsAcknowledgment() {
    return 2 * unansweredCount >= capacity;
  }

  /**
   * Resumes {@code waiter} when the window has room, or returns false if the shard is overloaded.
   */
  public boolean tryDefer(Waiter waiter) {
    return backlog.tryAdd(waiter, scheduler.getNowNs());
  }

  /** Returns {@code refusal} with the time that the deferred events need to leave. */
  public Refusal addRetryAfter(Refusal refusal) {
    return backlog.addRetryAfter(refusal, scheduler.getNowNs());
  }

  /**
   * Shrinks the window for a while if events wait for it, because the shard is moving contexts
   * away. Each step of a move waits there behind all unanswered messages.
   */
  public void recordSpreading() {
    backlog.recordSpreading(scheduler.getNowNs());
    if (!backlog.isEmpty()) {
      throttledUntilNs = scheduler.getNowNs() + THROTTLE_DURATION_NS;
    }
  }

  public void addMessage() {
    lastSentNs = scheduler.getNowNs();
    if (unansweredCount++ == 0) {
      responsiveNs = lastSentNs;
    }
  }

  /** Reports, once for each added message, that it was answered or given up. */
  public void removeMessage(long sentNs) {
    responsiveNs = Math.max(responsiveNs, sentNs);
    if (--unansweredCount < 0) {
      throw new IllegalStateException("unansweredCount is " + unansweredCount);
    }
    if (!backlog.isEmpty() && !isResumeScheduled) {
      isResumeScheduled = true;
      scheduler.runBeforeFlush(this::resumeDeferred);
    }
  }

  private int getLimit(long nowNs) {
    if (nowNs < throttledUntilNs) {
      return Math.ceilDiv(capacity, THROTTLE_DIVISOR);
    }
    boolean isResponsive = nowNs - responsiveNs < LIMITS.targetDelayNs() / 2;
    return capacity * (isResponsive ? LIMITS.burstFactor() : 1);
  }

  private void resumeDeferred() {
    isResumeScheduled = false;
    long nowNs = scheduler.getNowNs();
    while (backlog.isFirstOverdue(nowNs)) {
      backlog.removeFirst(nowNs).onResumed(true);
    }
    while (!backlog.isEmpty() && !isFull()) {
      backlog.removeFirst(nowNs).onResumed(false);
    }
  }
}
