package dev.tenure.transport;

import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Gives a loop iteration that writes to peers a minimum duration, by what is scarce: packets, and
 * cores.
 *
 * <p>While the loop sleeps here it is not blocked on its sockets, so senders pay for no wake-up,
 * and the next iteration shares its writes among all the input that accumulated. The first task
 * from another thread, usually a completed sync, interrupts the sleep but does not end it: its
 * output leaves at once, and input still waits. See journal/transport-cost.md.
 *
 * <p>A loop that is known to share its core has a fixed minimum too, and sleeps through tasks. See
 * journal/speculation-and-minimum-tick.md.
 */
public final class IterationPacer {
  /** The system property with that minimum, in microseconds. {@code cluster start} sets it. */
  public static final String MIN_DURATION_PROPERTY = "tenure.minIterationUs";

  /** The paced loop. */
  interface Loop {
    boolean hasQueuedTasks();

    /** Runs the queued tasks and flushes their output, without reading input or running timers. */
    void runQueuedTasks();
  }

  /** The budget of a loop is about 13,000 writes a second. */
  private static final long NS_PER_WRITE = 75_000;

  /** Batches for the I/O loop cost no packets, so they lengthen an iteration only up to this. */
  private static final long MAX_HANDOFF_DURATION_NS = 500_000;

  /** By how much Linux lets any sleep overrun, which is no wait for a core. */
  private static final long TIMER_SLACK_NS = 50_000;

  /** A mean wait up to this occurs beside idle cores too, so it shows no scarcity. */
  private static final long NORMAL_CORE_WAIT_NS = 80_000;

  private static final int DURATION_PER_EXCESS_WAIT = 6;

  /** An iteration without writes of its own saves less by waiting. See journal/packets.md. */
  private static final int HANDOFF_DURATION_PER_EXCESS_WAIT = 2;

  private static final long MAX_DURATION_NS = 6_000_000;
  private static final int MEAN_SAMPLE_COUNT = 32;

  private final long minDurationNs;
  private long iterationStartNs = System.nanoTime();
  private int writeCount;
  private int handoffCount;
  private long pollIntervalNs;
  private volatile long meanCoreWaitNs;
  private volatile @Nullable Thread sleeper;

  IterationPacer() {
    this(1_000 * Long.getLong(MIN_DURATION_PROPERTY, 0));
  }

  IterationPacer(long minDurationNs) {
    this.minDurationNs = minDurationNs;
  }

  void countWrite() {
    writeCount++;
  }

  /** Counts a batch of messages that the I/O loop will write, as another thread. */
  void countHandoff() {
    handoffCount++;
  }

  /** See {@link WritePacer#getPollIntervalNs}. */
  void setPollInterval(long intervalNs) {
    pollIntervalNs = intervalNs;
  }

  /** Ends an iteration of a loop that is paced only by its poll interval. */
  void awaitNextPoll() {
    if (pollIntervalNs > 0) {
      LockSupport.parkNanos(iterationStartNs + pollIntervalNs - System.nanoTime());
    }
    startIteration();
  }

  /** Interrupts the sleep, after a task has been queued. Thread-safe. */
  void wakeLoop() {
    LockSupport.unpark(sleeper);
  }

  void awaitNextIteration(Loop loop) {
    if (getRemainingNs() > 0 && loop.hasQueuedTasks()) {
      loop.runQueuedTasks();
    }
    if (minDurationNs > 0) {
      sleepWhileIdle(null);
    } else if (getRemainingNs() > 0) {
      sleeper = Thread.currentThread();
      sleepWhileIdle(loop);
      sleeper = null;
      if (getRemainingNs() > 0) {
        loop.runQueuedTasks();
        sleepWhileIdle(null);
      }
    }
    startIteration();
  }

  void startIteration() {
    iterationStartNs = System.nanoTime();
    writeCount = 0;
    handoffCount = 0;
  }

  /** Returns the minimum duration of the current iteration, given its writes so far. */
  long getMinimumDurationNs() {
    if (writeCount + handoffCount == 0) {
      return pollIntervalNs;
    }
    long outputNs =
        Math.max(
            writeCount * NS_PER_WRITE,
            Math.min(handoffCount * NS_PER_WRITE, MAX_HANDOFF_DURATION_NS));
    int gain = writeCount > 0 ? DURATION_PER_EXCESS_WAIT : HANDOFF_DURATION_PER_EXCESS_WAIT;
    long coreWaitNs = gain * (meanCoreWaitNs - NORMAL_CORE_WAIT_NS);
    long floorNs = Math.max(minDurationNs, pollIntervalNs);
    return Math.max(Math.min(Math.max(outputNs, coreWaitNs), MAX_DURATION_NS), floorNs);
  }

  /** Records how late a sleep ended. One that was ended early says nothing about the cores. */
  void recordOversleep(long oversleepNs) {
    if (oversleepNs >= 0) {
      long waitNs = Math.clamp(oversleepNs - TIMER_SLACK_NS, 0, MAX_DURATION_NS / 2);
      long oldMeanNs = meanCoreWaitNs;
      meanCoreWaitNs = oldMeanNs + (waitNs - oldMeanNs) / MEAN_SAMPLE_COUNT;
    }
  }

  /** Returns by how much the recent sleeps have overrun, on average. */
  long getMeanCoreWaitNs() {
    return meanCoreWaitNs;
  }

  /** Returns 0 up to the normal wait for a core, rising to 1 at three times that. Thread-safe. */
  double getCoreScarcity() {
    return Math.clamp((meanCoreWaitNs - NORMAL_CORE_WAIT_NS) / (2.0 * NORMAL_CORE_WAIT_NS), 0, 1);
  }

  /** Returns how long the loop would sleep if the iteration ended now, or 0 or less. */
  long getRemainingNs() {
    return iterationStartNs + getMinimumDurationNs() - System.nanoTime();
  }

  /** Sleeps until the iteration's end, or until {@code loop}, unless it is null, has a task. */
  private void sleepWhileIdle(@Nullable Loop loop) {
    long endNs = iterationStartNs + getMinimumDurationNs();
    long remainingNs = endNs - System.nanoTime();
    while (remainingNs > 0 && (loop == null || !loop.hasQueuedTasks())) {
      LockSupport.parkNanos(remainingNs);
      remainingNs = endNs - System.nanoTime();
      recordOversleep(-remainingNs);
    }
  }
}
