package dev.tenure.core.environment;

/** The event loop and clocks of one process. Only {@link #execute} may be called off the loop. */
public interface Scheduler {
  /** A scheduled task. Cancelling it after it has run has no effect. */
  interface Cancellable {
    void cancel();
  }

  /** Returns monotonic time, which is comparable only within this process. */
  long getNowNs();

  /** Returns wall-clock time since the Unix epoch. It may jump, so safety never depends on it. */
  long getWallClockMs();

  /** Runs {@code task} on the loop, after the current task. Thread-safe. */
  void execute(Runnable task);

  Cancellable schedule(long delayNs, Runnable task);

  /**
   * Runs {@code task} once, after this iteration's input has been handled and before its messages
   * are flushed. Tasks that it registers run before the same flush. Batches are closed here.
   */
  void runBeforeFlush(Runnable task);
}
