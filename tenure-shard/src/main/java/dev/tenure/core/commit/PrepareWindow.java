package dev.tenure.core.commit;

import dev.tenure.core.environment.Scheduler;

/**
 * Limits the prepares that one node has sent to one shard and that the shard has not answered.
 *
 * <p>Without it, a shard that falls behind receives the prepares of every coordinator's whole
 * backlog, and spends its time and memory on events that have expired. With it, events wait at
 * their coordinators, holding no access, and overload is refused there.
 *
 * <p>The capacity is what the shard answers in {@link #TARGET_DELAY_NS}. By Little's law its input
 * queue is then no longer than that, however slow it is, so it misses no heartbeat.
 */
public final class PrepareWindow {
  /** What all nodes together may always have outstanding, if each leads two shards. */
  private static final int MIN_CLUSTER_CAPACITY = 512;

  private static final int MIN_CAPACITY = 4;
  private static final long TARGET_DELAY_NS = 50_000_000;

  /**
   * Multiplies the minimum while answers are fast, so that a burst to an idle shard is not
   * deferred.
   */
  private static final int BURST_FACTOR = 4;

  /**
   * A full window admits one prepare per interval, whose answer reveals that earlier ones were
   * lost.
   */
  private static final long PROBE_INTERVAL_NS = 100_000_000;

  /** An event that waits for room in the window. */
  public interface Waiter {
    /** The window has room, or else the event {@code isOverdue} and should be refused. */
    void onResumed(boolean isOverdue);
  }

  private final Scheduler scheduler;
  private final int minCapacity;
  private final Backlog<Waiter> backlog = new Backlog<>();
  private int capacity;
  private int unansweredCount;
  private int intervalAnswerCount;
  private long intervalStartNs;
  private long lastSentNs;

  /** When the latest prepare was sent to the idle window, or sent and since answered. */
  private long responsiveNs;

  private boolean isResumeScheduled;

  PrepareWindow(Scheduler scheduler, int shardCount) {
    this.scheduler = scheduler;
    this.minCapacity = Math.max(MIN_CAPACITY, 2 * MIN_CLUSTER_CAPACITY / shardCount);
    this.capacity = minCapacity;
    this.intervalStartNs = scheduler.getNowNs();
  }

  public boolean isFull() {
    long nowNs = scheduler.getNowNs();
    int burstCapacity = nowNs - responsiveNs < TARGET_DELAY_NS / 2 ? BURST_FACTOR * minCapacity : 0;
    return isResumeScheduled
        || (unansweredCount >= Math.max(capacity, burstCapacity)
            && nowNs - lastSentNs < PROBE_INTERVAL_NS);
  }

  /**
   * Resumes {@code waiter} when the window has room, or returns false if the shard is overloaded.
   */
  public boolean tryDefer(Waiter waiter) {
    return backlog.tryAdd(waiter, scheduler.getNowNs());
  }

  void addPrepare() {
    lastSentNs = scheduler.getNowNs();
    if (unansweredCount++ == 0) {
      responsiveNs = lastSentNs;
    }
  }

  void removePrepare(long sentNs) {
    responsiveNs = Math.max(responsiveNs, sentNs);
    unansweredCount--;
    updateCapacity();
    if (!backlog.isEmpty() && !isResumeScheduled) {
      isResumeScheduled = true;
      scheduler.runBeforeFlush(this::resumeDeferred);
    }
  }

  private void updateCapacity() {
    capacity = Math.max(capacity, ++intervalAnswerCount);
    long elapsedNs = scheduler.getNowNs() - intervalStartNs;
    if (elapsedNs >= TARGET_DELAY_NS) {
      capacity = (int) Math.max(minCapacity, intervalAnswerCount * TARGET_DELAY_NS / elapsedNs);
      intervalAnswerCount = 0;
      intervalStartNs += elapsedNs;
    }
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
