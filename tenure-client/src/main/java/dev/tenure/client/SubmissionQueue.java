package dev.tenure.client;

import dev.tenure.core.environment.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Passes tasks from any thread to the client's loop, in order and in bounded batches. The loop
 * reads replies and runs timers between two batches, so a backlog delays no timeout of a sent
 * request and does not make leaders look silent.
 */
final class SubmissionQueue {
  static final int MAX_BATCH_SIZE = 1024;

  private final Scheduler scheduler;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  SubmissionQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  synchronized void addTask(Runnable task) {
    if (tasks.isEmpty()) {
      scheduler.execute(this::runBatch);
    }
    tasks.add(task);
  }

  /** Runs every queued task now. Call it on the loop. */
  void runAllTasks() {
    takeTasks(Integer.MAX_VALUE).forEach(Runnable::run);
  }

  private void runBatch() {
    takeTasks(MAX_BATCH_SIZE).forEach(Runnable::run);
  }

  private synchronized List<Runnable> takeTasks(int maxCount) {
    List<Runnable> batch = new ArrayList<>(Math.min(maxCount, tasks.size()));
    while (batch.size() < maxCount && !tasks.isEmpty()) {
      batch.add(tasks.remove());
    }
    if (!tasks.isEmpty()) {
      // Unlike a task, a timer waits for the loop's next iteration.
      scheduler.schedule(0, this::runBatch);
    }
    return batch;
  }
}
