package dev.tenure.core.commit;

import dev.tenure.core.environment.Scheduler;

/**
 * Limits the prepares that one node has sent to one shard and that the shard has not answered.
 *
 * <p>Without it, a shard that falls behind receives the prepares of every coordinator's whole
 * backlog, and spends its time and memory on events that have expired. With it, events wait at
 * their coordinators, holding no access, and overload is refused there.
 */
public final class PrepareWindow {
  /** What all nodes together may have outstanding, if each leads two shards. */
  private static final int CLUSTER_CAPACITY = 4096;

  private static final int MIN_CAPACITY = 16;

  private final Scheduler scheduler;
  private final int capacity;
  private final Backlog<Runnable> backlog = new Backlog<>(Backlog.DEFAULT_OVERLOAD_DELAY_NS);
  private int unansweredCount;
  private boolean isResumeScheduled;

  PrepareWindow(Scheduler scheduler, int shardCount) {
    this.scheduler = scheduler;
    this.capacity = Math.max(MIN_CAPACITY, 2 * CLUSTER_CAPACITY / shardCount);
  }

  public boolean isFull() {
    return unansweredCount >= capacity || isResumeScheduled;
  }

  /** Runs {@code task} when the window has room, or returns false if the shard is overloaded. */
  public boolean tryDefer(Runnable task) {
    return backlog.tryAdd(task, scheduler.getNowNs());
  }

  void addPrepare() {
    unansweredCount++;
  }

  void removePrepare() {
    unansweredCount--;
    if (!backlog.isEmpty() && !isResumeScheduled) {
      isResumeScheduled = true;
      scheduler.runBeforeFlush(this::resumeDeferred);
    }
  }

  private void resumeDeferred() {
    isResumeScheduled = false;
    while (!backlog.isEmpty() && !isFull()) {
      backlog.removeFirst().run();
    }
  }
}
