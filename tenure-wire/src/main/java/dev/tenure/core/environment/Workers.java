package dev.tenure.core.environment;

import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Threads for work that must not delay the event loop. */
public interface Workers {
  /**
   * Runs {@code task}, which must not throw, on a worker, and then {@code callback} on the loop.
   */
  <T> void submit(Supplier<T> task, Consumer<T> callback);

  /** Like {@link #submit}, for work that has had its turn already and precedes the queued tasks. */
  default <T> void resubmit(Supplier<T> task, Consumer<T> callback) {
    submit(task, callback);
  }

  /**
   * Like {@link #submit}, for the runtime's own work. It never waits behind application code, so a
   * correction can be deployed while that code occupies every other thread.
   */
  default <T> void submitUrgent(Supplier<T> task, Consumer<T> callback) {
    submit(task, callback);
  }

  /**
   * Returns a thread-safe supplier of the CPU nanoseconds that the calling task uses from now on,
   * or of {@link Long#MAX_VALUE} if they cannot be measured.
   */
  default LongSupplier startCpuTimer() {
    return () -> Long.MAX_VALUE;
  }

  /**
   * Keeps a thread runnable for a few time slices, and then passes {@code callback}, on the loop,
   * the share of that time for which it ran. The share is 1 if it cannot be measured.
   */
  default void measureCpuShare(Consumer<Double> callback) {
    callback.accept(1.0);
  }

  /**
   * Reports that {@code task} has been told to abort. A real task polls for that itself, but a
   * simulated one has already run, and only its remaining duration can end.
   */
  default void onTaskAbandoned(Supplier<?> task) {}

  /**
   * Returns the largest step budget of a run. On real threads, its deadline normally ends it first.
   */
  default long getMaxStepBudget() {
    return 1L << 36;
  }
}
