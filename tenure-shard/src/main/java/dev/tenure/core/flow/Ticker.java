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
      dueNs = scheduler.getNowNs() + LIMITS.tickIntervalNs();
      scheduler.schedule(LIMITS.tickIntervalNs(), this::runTick);
    }
  }

  /** Returns whether the loop was saturated within the time that a queue may grow. */
  public boolean wasLatelySaturated() {
    return scheduler.getNowNs() < saturatedUntilNs;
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
    lateTickCount = isTickLate() ? lateTickCount + 1 : 0;
    if (isLoopSaturated()) {
      saturatedUntilNs = scheduler.getNowNs() + LIMITS.overloadDelayNs();
    }
    isScheduled = false;
    if (onTick.test(scheduler.getNowNs())) {
      requestTick();
    }
  }
}
