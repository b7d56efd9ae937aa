package dev.tenure.client;

import dev.tenure.core.environment.Scheduler;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Passes tasks from any thread to the client's loop, in order and in bounded batches. The loop
 * reads replies and runs timers between two batches, so a backlog delays no timeout of a sent
 * request and does not make leaders look silent. It takes no lock, for which many submitting
 * threads could make the loop, or each other, wait beyond the deadline's margin.
 */
final class SubmissionQueue {
  static final int MAX_BATCH_SIZE = 1024;

  private final Scheduler scheduler;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isBatchScheduled = new AtomicBoolean();
  private volatile boolean isClosed;

  SubmissionQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns false, and never runs {@code task}, if the queue is closed. */
  boolean tryAddTask(Runnable task) {
    tasks.add(task);
    if (isClosed) {
      // Closing runs whatever it takes from the queue.
      return !tasks.remove(task);
    }
    if (isBatchScheduled.compareAndSet(false, true)) {
      scheduler.execute(this::runBatch);
    }
    return true;
  }

  /** Runs every queued task now, and accepts no more. Call it on the loop. */
  void close() {
    isClosed = true;
    runTasks(Integer.MAX_VALUE);
  }

  private void runBatch() {
    if (isClosed) {
      return;
    }
    runTasks(MAX_BATCH_SIZE);
    isBatchScheduled.set(false);
    if (!tasks.isEmpty() && isBatchScheduled.compareAndSet(false, true)) {
      // Unlike a task, a timer waits for the loop's next iteration.
      scheduler.schedule(0, this::runBatch);
    }
  }

  private void runTasks(int maxCount) {
    for (int count = 0; count < maxCount; count++) {
      Runnable task = tasks.poll();
      if (task == null) {
        return;
      }
      task.run();
    }
  }
}
