package dev.tenure.core.flow;

import dev.tenure.core.environment.Scheduler;
import java.util.function.LongPredicate;

/**
 * A leader's periodic timer, whose lateness shows a lack of CPU. An idle shard has no tick. Event
 * loop only.
 */
public final class Ticker {
  private static final FlowLimits LIMITS = FlowLimits.DEFAULT;

  /** For how long a loop counts as lately busy, queueing or saturated. */
  static final long RECENT_NS = 1_000_000_000;

  private final Scheduler scheduler;
  private final LongPredicate onTick;
  private boolean isScheduled;
  private long dueNs;
  private long scheduledCpuNs;

  /** The moving average of the part of a tick's lateness that the loop's own work explains. */
  private long meanWorkDelayNs;

  private long lastWorkDelayNs;
  private long queueDelayNs;
  private long queueingUntilNs = Long.MIN_VALUE;
  private int busyPercent;
  private long busyUntilNs = Long.MIN_VALUE;
  private int lateTickCount;
  private long saturatedUntilNs = Long.MIN_VALUE;

  /** {@code onTick} receives the time, and returns whether it needs another tick. */
  public Ticker(Scheduler scheduler, LongPredicate onTick) {
    this.scheduler = scheduler;
    this.onTick = onTick;
  }

  long getNowNs() {
    return scheduler.getNowNs();
  }

  public void requestTick() {
    if (!isScheduled) {
      isScheduled = true;
      scheduledCpuNs = scheduler.getCpuTimeNs();
      dueNs = scheduler.getNowNs() + LIMITS.tickIntervalNs();
      scheduler.schedule(LIMITS.tickIntervalNs(), this::runTick);
    }
  }

  /** Returns whether the loop is late now, or was saturated within the last second. */
  public boolean wasLatelySaturated() {
    return scheduler.getNowNs() < saturatedUntilNs || isTickLate();
  }

  /**
   * Returns the standing delay of the loop's input: the lateness that its own work has caused in
   * both of the last two ticks. A stall or a single burst causes none.
   */
  public long getQueueDelayNs() {
    return queueDelayNs;
  }

  /** Returns the loop's CPU time during the last few ticks, in percent of one core. */
  public int getBusyPercent() {
    return busyPercent;
  }

  /** Returns whether the loop was busy or saturated within the last second. */
  public boolean wasLatelyBusy() {
    return scheduler.getNowNs() < busyUntilNs;
  }

  /** Returns whether {@link #getQueueDelayNs} has exceeded its target within the last second. */
  boolean wasLatelyQueueing() {
    return scheduler.getNowNs() < queueingUntilNs;
  }

  /** Returns whether the loop's iterations last longer than the interval between ticks. */
  public boolean isLoopBusy() {
    return meanWorkDelayNs > LIMITS.tickIntervalNs() / 2;
  }

  /** Returns whether the last two ticks were late, which one collection or pause does not cause. */
  private boolean isLoopSaturated() {
    return lateTickCount > 1;
  }

  /** Returns whether the loop is behind with its timers, which also send the heartbeats. */
  boolean isTickLate() {
    return isScheduled && scheduler.getNowNs() - dueNs > LIMITS.targetDelayNs();
  }

  private void runTick() {
    long cpuNs = scheduler.getCpuTimeNs() - scheduledCpuNs;
    long latenessNs = scheduler.getNowNs() - dueNs;
    busyPercent =
        (3 * busyPercent + (int) (100 * cpuNs / (LIMITS.tickIntervalNs() + latenessNs))) / 4;
    long workDelayNs = Math.min(latenessNs, cpuNs);
    meanWorkDelayNs += (workDelayNs - meanWorkDelayNs) / 2;
    queueDelayNs = Math.min(workDelayNs, lastWorkDelayNs);
    lastWorkDelayNs = workDelayNs;
    if (queueDelayNs > LIMITS.targetQueueDelayNs()) {
      queueingUntilNs = scheduler.getNowNs() + RECENT_NS;
    }
    lateTickCount = isTickLate() ? lateTickCount + 1 : 0;
    if (isLoopSaturated()) {
      saturatedUntilNs = scheduler.getNowNs() + RECENT_NS;
    }
    if (isLoopBusy() || isLoopSaturated()) {
      busyUntilNs = scheduler.getNowNs() + RECENT_NS;
    }
    isScheduled = false;
    if (onTick.test(scheduler.getNowNs())) {
      requestTick();
    }
  }
}
