package dev.tenure.core.flow;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.refusal.Refusal;

/**
 * Bounds the time that one node's prepares or hand-downs queue at one shard, by limiting how many
 * are unanswered. Event loop only.
 *
 * <p>The shard reports its queueing delay in every message. The limit grows while that is below the
 * target and shrinks while it is above, so the latency of the network and of replication does not
 * limit the rate. Excess events wait at their coordinators, holding no access, and overload is
 * refused there.
 */
public final class SendWindow {
  private static final FlowLimits LIMITS = FlowLimits.DEFAULT;

  /** The largest part by which the limit grows or shrinks in one round trip. */
  private static final double GAIN = 0.5;

  /** An event that waits for room in the window. */
  public interface Waiter {
    /** Returns false if the event must wait although the window has room. */
    default boolean tryResume() {
      return true;
    }

    /** The window has room, or else the event {@code isOverdue} and should be refused. */
    void onResumed(boolean isOverdue);
  }

  private final Scheduler scheduler;
  private final Backlog<Waiter> backlog = new Backlog<>();
  private int minLimit;
  private int idleLimit;
  private double limit;
  private long receiverDelayNs = QueueDelays.UNKNOWN_NS;
  private int unansweredCount;
  private long lastSentNs;
  private boolean isResumeScheduled;
  private boolean isRetryScheduled;

  public SendWindow(Scheduler scheduler, int shardCount) {
    this.scheduler = scheduler;
    setShardCount(shardCount);
    this.limit = idleLimit;
  }

  /** Divides a shard's bounds among the senders of a cluster with {@code shardCount}. */
  public void setShardCount(int shardCount) {
    minLimit = Math.ceilDiv(2 * LIMITS.minUnansweredMessages(), shardCount);
    idleLimit = Math.ceilDiv(2 * LIMITS.idleUnansweredMessages(), shardCount);
  }

  /** Records the queueing delay that the shard has reported, or {@link QueueDelays#UNKNOWN_NS}. */
  public void setReceiverDelay(long delayNs) {
    receiverDelayNs = delayNs;
  }

  /**
   * A full window still admits a message now and then, whose answer shows that others were lost.
   */
  public boolean isFull() {
    return isResumeScheduled
        || (unansweredCount >= (int) limit
            && scheduler.getNowNs() - lastSentNs < LIMITS.slowEventNs());
  }

  /**
   * Returns whether the next message should be acknowledged on arrival, if its answer may take
   * long. Messages that wait at their receiver then never fill the window.
   */
  public boolean needsAcknowledgment() {
    return 2 * unansweredCount >= limit;
  }

  /**
   * Resumes {@code waiter} when the window has room, or returns false if the shard is overloaded.
   */
  public boolean tryDefer(Waiter waiter) {
    return backlog.tryAdd(waiter, scheduler.getNowNs());
  }

  /** Returns whether events wait for room for longer than the target delay. */
  public boolean isBacklogged() {
    return backlog.getWaitNs(scheduler.getNowNs()) > LIMITS.targetDelayNs();
  }

  /** Returns for how long the oldest deferred event has waited, or 0 if there is none. */
  public long getWaitNs() {
    return backlog.isEmpty() ? 0 : backlog.getWaitNs(scheduler.getNowNs());
  }

  /** Returns {@code refusal} with the time that the deferred events need to leave. */
  public Refusal addRetryAfter(Refusal refusal) {
    return backlog.addRetryAfter(refusal, scheduler.getNowNs());
  }

  public void addMessage() {
    lastSentNs = scheduler.getNowNs();
    unansweredCount++;
  }

  /** Adjusts the limit for the answer to a message of {@code sentNs}, before it is removed. */
  public void recordAnswer(long sentNs) {
    long roundTripNs = scheduler.getNowNs() - sentNs;
    // The round trip bounds the delay of a shard that reports none. One that is close to the resend
    // interval shows a queue that the shard cannot see, such as that of a saturated link.
    long delayNs =
        receiverDelayNs == QueueDelays.UNKNOWN_NS
            ? roundTripNs
            : Math.max(receiverDelayNs, roundTripNs - LIMITS.maxOverloadWaitNs());
    double slack = Math.max(-1, 1 - (double) delayNs / LIMITS.targetQueueDelayNs());
    boolean isInUse = !backlog.isEmpty() || 2 * unansweredCount >= limit;
    if (slack < 0) {
      limit = Math.max(minLimit, Math.min(limit, 2 * unansweredCount) + GAIN * slack);
    } else if (isInUse || limit < idleLimit) {
      limit += GAIN * slack;
    } else {
      limit = Math.max(idleLimit, limit - GAIN / 16);
    }
  }

  /** Reports, once for each added message, that it was answered or given up. */
  public void removeMessage() {
    if (--unansweredCount < 0) {
      throw new IllegalStateException("unansweredCount is " + unansweredCount);
    }
    scheduleResume();
  }

  private void scheduleResume() {
    if (!backlog.isEmpty() && !isResumeScheduled) {
      isResumeScheduled = true;
      scheduler.runBeforeFlush(this::resumeDeferred);
    }
  }

  private void resumeDeferred() {
    isResumeScheduled = false;
    long nowNs = scheduler.getNowNs();
    while (backlog.isFirstOverdue(nowNs)) {
      backlog.removeFirst(nowNs).onResumed(true);
    }
    while (!backlog.isEmpty() && !isFull()) {
      if (!backlog.getFirst().tryResume()) {
        scheduleRetry();
        return;
      }
      backlog.removeFirst(nowNs).onResumed(false);
    }
  }

  private void scheduleRetry() {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      scheduler.schedule(
          LIMITS.tickIntervalNs(),
          () -> {
            isRetryScheduled = false;
            scheduleResume();
          });
    }
  }
}
