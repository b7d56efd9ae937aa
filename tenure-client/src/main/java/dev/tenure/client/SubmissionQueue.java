package dev.tenure.client;

import dev.tenure.transport.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Passes tasks from any thread to the client's loop, in order and in bounded batches. The loop
 * reads replies and runs timers between two batches, so a backlog delays no timeout of a sent
 * request and does not make leaders look silent. It takes no lock, for which many submitting
 * threads could make the loop, or each other, wait beyond the deadline's margin.
 */
final class SubmissionQueue {
  static final int MAX_BATCH_SIZE = 1024;

  /** The length from which submitters are slowed, so that no task waits for seconds. */
  static final int MAX_TASK_COUNT = 1 << 16;

  /** One pause, and no wait for room, since a callback on the loop may need a submitter's lock. */
  static final long BACKPRESSURE_PAUSE_NS = 500_000;

  private final EventLoop loop;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();
  private final AtomicBoolean isBatchScheduled = new AtomicBoolean();
  private volatile boolean isClosed;

  SubmissionQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns false, and never runs {@code task}, if the queue is closed. */
  boolean tryAddTask(Runnable task) {
    if (taskCount.incrementAndGet() > MAX_TASK_COUNT && !loop.isCurrentThread()) {
      LockSupport.parkNanos(BACKPRESSURE_PAUSE_NS);
    }
    tasks.add(task);
    if (isClosed) {
      // Closing runs whatever it takes from the queue.
      return !tasks.remove(task);
    }
    if (isBatchScheduled.compareAndSet(false, true)) {
      loop.execute(this::runBatch);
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
      loop.schedule(0, this::runBatch);
    }
  }

  private void runTasks(int maxCount) {
    for (int count = 0; count < maxCount; count++) {
      Runnable task = tasks.poll();
      if (task == null) {
        return;
      }
      taskCount.decrementAndGet();
      task.run();
    }
  }
}
