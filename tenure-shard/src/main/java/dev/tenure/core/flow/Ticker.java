package dev.tenure.core.flow;

import dev.tenure.core.environment.Scheduler;
import java.util.function.LongPredicate;

/**
 * A leader's periodic timer, whose lateness shows a lack of CPU. An idle shard has no tick. Event
 * loop only.
 */
public final class Ticker {
  private static final FlowLimits LIMITS = FlowLimits.DEFAULT;

  private final Scheduler scheduler;
  private final LongPredicate onTick;
  private boolean isScheduled;
  private long dueNs;
  private long scheduledCpuNs;

  /** The moving average of the part of a tick's lateness that the loop's own work explains. */
  private long meanWorkDelayNs;

  private int busyPercent;
  private long busyUntilNs = Long.MIN_VALUE;
  private int lateTickCount;
  private long saturatedUntilNs = Long.MIN_VALUE;

  /** {@code onTick} receives the time, and returns whether it needs another tick. */
  public Ticker(Scheduler scheduler, LongPredicate onTick) {
    this.scheduler = scheduler;
    this.onTick = onTick;
  }

  public void requestTick() {
    if (!isScheduled) {
      isScheduled = true;
      scheduledCpuNs = scheduler.getCpuTimeNs();
      dueNs = scheduler.getNowNs() + LIMITS.tickIntervalNs();
      scheduler.schedule(LIMITS.tickIntervalNs(), this::runTick);
    }
  }

  /**
   * Returns whether the loop is late now, or was saturated within the time that a queue may grow.
   */
  public boolean wasLatelySaturated() {
    return scheduler.getNowNs() < saturatedUntilNs || isTickLate();
  }

  /** Returns the loop's CPU time during the last few ticks, in percent of one core. */
  public int getBusyPercent() {
    return busyPercent;
  }

  /** Returns whether the loop was busy or saturated within the time that a queue may grow. */
  boolean wasLatelyBusy() {
    return scheduler.getNowNs() < busyUntilNs;
  }

  /** Returns whether the loop's iterations last longer than the interval between ticks. */
  public boolean isLoopBusy() {
    return meanWorkDelayNs > LIMITS.tickIntervalNs() / 2;
  }

  /** Returns whether the last two ticks were late, which one collection or pause does not cause. */
  boolean isLoopSaturated() {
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
    lateTickCount = isTickLate() ? lateTickCount + 1 : 0;
    if (isLoopSaturated()) {
      saturatedUntilNs = scheduler.getNowNs() + LIMITS.overloadDelayNs();
    }
    if (isLoopBusy() || isLoopSaturated()) {
      busyUntilNs = scheduler.getNowNs() + LIMITS.overloadDelayNs();
    }
    isScheduled = false;
    if (onTick.test(scheduler.getNowNs())) {
      requestTick();
    }
  }
}
