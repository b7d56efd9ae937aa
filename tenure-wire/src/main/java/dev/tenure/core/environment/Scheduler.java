package dev.tenure.core.environment;

import java.util.function.LongConsumer;

/** The event loop and clocks of one process. Only {@link #execute} may be called off the loop. */
public interface Scheduler {
  /** An iteration flushes its messages after each slice of this much input, but runs no timer. */
  long MAX_INPUT_SLICE_NS = 150_000_000;

  /** A scheduled task. Cancelling it after it has run has no effect. */
  interface Cancellable {
    void cancel();
  }

  /** Returns monotonic time, which is comparable only within this process. */
  long getNowNs();

  /** Returns wall-clock time since the Unix epoch. It may jump, so safety never depends on it. */
  long getWallClockUs();

  default long getWallClockMs() {
    return getWallClockUs() / 1_000;
  }

  /** Returns the CPU time that the loop has used, or 0 if that is not measured. */
  default long getCpuTimeNs() {
    return 0;
  }

  /** Runs {@code task} on the loop, after the current task. Thread-safe. */
  void execute(Runnable task);

  Cancellable schedule(long delayNs, Runnable task);

  /**
   * Runs {@code task} after {@code delayNs}, and passes it a sample of the nanoseconds for which
   * the loop is runnable but not running when it has work, or 0 if that is not measured. One probe
   * may be pending.
   */
  default void scheduleProbe(long delayNs, LongConsumer task) {
    schedule(delayNs, () -> task.accept(0));
  }

  /**
   * Returns a delay for a task whose order is not promised. It is 0 except in the simulator, which
   * exposes code that depends on that order.
   */
  default long drawReorderingDelayNs() {
    return 0;
  }

  /**
   * Runs {@code task} once, after this iteration's input has been handled and before its messages
   * are flushed. Tasks that it registers run before the same flush. Batches are closed here.
   */
  void runBeforeFlush(Runnable task);

  /**
   * Runs {@code task} once, after this iteration's messages have been flushed. It is for work that
   * no message waits for.
   */
  default void runAfterFlush(Runnable task) {
    execute(task);
  }
}
