package dev.tenure.testkit.simulation;

import dev.tenure.core.environment.Scheduler;
import java.time.Duration;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Virtual time: a queue of tasks that run in order of due time, and of submission within one time.
 *
 * <p>One thread owns a simulation and everything in it, and all randomness derives from the seed,
 * so a seed replays identically. Simulations share nothing, and may run on parallel threads.
 */
public final class Simulation {
  /** Turns a storm of messages into a failure with a stack trace, before it exhausts the heap. */
  private static final int MAX_PENDING_TASKS = 1_000_000;

  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private final SplittableRandom random;
  private long nowNs;
  private long submittedCount;
  private long traceHash;
  private boolean isRunning;

  private static final class Task implements Comparable<Task>, Scheduler.Cancellable {
    final long dueNs;
    final long sequence;
    @Nullable Runnable action;

    Task(long dueNs, long sequence, Runnable action) {
      this.dueNs = dueNs;
      this.sequence = sequence;
      this.action = action;
    }

    @Override
    public void cancel() {
      action = null;
    }

    @Override
    public int compareTo(Task other) {
      return dueNs != other.dueNs
          ? Long.compare(dueNs, other.dueNs)
          : Long.compare(sequence, other.sequence);
    }
  }

  public Simulation(long seed) {
    this.random = new SplittableRandom(seed);
  }

  /** Returns the time since the simulation started. No simulated process sees this clock. */
  public long getNowNs() {
    return nowNs;
  }

  /** Returns an independent generator, so that draws in one component do not shift another's. */
  public RandomGenerator splitRandom() {
    return random.split();
  }

  public Scheduler.Cancellable schedule(long delayNs, Runnable action) {
    Task task =
        new Task(nowNs + Math.clamp(delayNs, 0, Long.MAX_VALUE - nowNs), submittedCount++, action);
    tasks.add(task);
    if (tasks.size() > MAX_PENDING_TASKS) {
      throw new IllegalStateException(
          "more than " + MAX_PENDING_TASKS + " tasks are pending at " + this);
    }
    return task;
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /**
   * Runs tasks until {@code condition} holds, and returns false if {@code timeout} passes first.
   */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    if (isRunning) {
      throw new IllegalStateException("a callback that runs inside the simulation must not block");
    }
    isRunning = true;
    try {
      long deadlineNs = nowNs + timeout.toNanos();
      while (!condition.getAsBoolean()) {
        if (!runNextTask(deadlineNs)) {
          return false;
        }
      }
      return true;
    } finally {
      isRunning = false;
    }
  }

  /** Returns the current time, with which log messages start. */
  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%.3f ms", nowNs / 1e6);
  }

  /** Returns a hash of the time and content of every message delivered so far. */
  public long getTraceHash() {
    return traceHash;
  }

  void recordInTrace(long value) {
    traceHash = (Long.rotateLeft(traceHash, 23) ^ value) * 0x9E3779B97F4A7C15L + nowNs;
  }

  private boolean runNextTask(long deadlineNs) {
    Task task = tasks.peek();
    if (task == null || task.dueNs > deadlineNs) {
      nowNs = deadlineNs;
      return false;
    }
    tasks.remove();
    nowNs = task.dueNs;
    if (task.action != null) {
      task.action.run();
    }
    return true;
  }
}
