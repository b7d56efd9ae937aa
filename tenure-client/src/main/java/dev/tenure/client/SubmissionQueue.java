package dev.tenure.client;

import static java.util.Objects.requireNonNull;

import dev.tenure.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Passes tasks from any thread to the client's loop, in order and in bounded batches. The loop
 * reads replies and runs timers between two batches, so a backlog delays no timeout of a sent
 * request and does not make leaders look silent. It takes no lock, for which many submitting
 * threads could make the loop, or each other, wait beyond the deadline's margin.
 *
 * <p>Submitters push onto a stack, which the loop takes whole. So the two sides share one cache
 * line once per batch, and only the submitter that finds the loop idle wakes it.
 */
@SuppressWarnings("ReferenceEquality")
final class SubmissionQueue {
  static final int MAX_BATCH_SIZE = 4096;

  /** The length from which submitters are slowed, so that no task waits for seconds. */
  static final int MAX_TASK_COUNT = 1 << 16;

  /** One pause, and no wait for room, since a callback on the loop may need a submitter's lock. */
  static final long BACKPRESSURE_PAUSE_NS = 500_000;

  /** The size from which tasks of other threads than the loop's are declined. */
  static final long MAX_BYTES = 256L << 20;

  /** What each task counts beside its payload, which limits their number to 262,144. */
  private static final int TASK_OVERHEAD_BYTES = 1024;

  /** What became of a task. Only one that is added ever runs. */
  enum Result {
    ADDED,
    FULL,
    CLOSED
  }

  private record Task(Runnable action, int byteCount) {}

  /** {@code depth} and {@code totalBytes} count this node and those below it. */
  private record Node(@Nullable Task task, @Nullable Node previous, int depth, long totalBytes) {}

  // The three empty stacks, which are compared by identity.
  private static final Node IDLE = new Node(null, null, 0, 0);
  private static final Node RUNNING = new Node(null, null, 0, 0);
  private static final Node CLOSED = new Node(null, null, 0, 0);

  private final EventLoop loop;
  private final AtomicReference<Node> top = new AtomicReference<>(IDLE);

  // The loop's own: the tasks that it has taken from the stack, oldest first.
  private final Queue<Task> backlog = new ArrayDeque<>();
  private volatile int backlogSize;
  private final AtomicLong backlogBytes = new AtomicLong();

  SubmissionQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Adds {@code action}, which holds {@code payloadBytes} until it runs. */
  Result tryAddTask(Runnable action, int payloadBytes) {
    Task task = new Task(action, payloadBytes + TASK_OVERHEAD_BYTES);
    Node previous = requireNonNull(top.get());
    if (previous.depth + backlogSize >= MAX_TASK_COUNT && !loop.isCurrentThread()) {
      LockSupport.parkNanos(BACKPRESSURE_PAUSE_NS);
    }
    do {
      previous = requireNonNull(top.get());
      if (previous == CLOSED) {
        return Result.CLOSED;
      } else if (previous.totalBytes + backlogBytes.get() >= MAX_BYTES && !loop.isCurrentThread()) {
        return Result.FULL;
      }
    } while (!top.compareAndSet(
        previous,
        new Node(task, previous, previous.depth + 1, previous.totalBytes + task.byteCount)));
    if (previous == IDLE) {
      loop.execute(this::runBatch);
    }
    return Result.ADDED;
  }

  /** Runs every queued task now, and accepts no more. Call it on the loop. */
  void close() {
    takeTasks(CLOSED);
    runTasks(Integer.MAX_VALUE);
  }

  private void runBatch() {
    if (top.get() != CLOSED) {
      takeTasks(RUNNING);
      runTasks(MAX_BATCH_SIZE);
      loop.runAfterFlush(this::finishBatch);
    }
  }

  private void finishBatch() {
    if (!backlog.isEmpty() || !top.compareAndSet(RUNNING, IDLE)) {
      // Unlike a task, a timer waits for the loop's next iteration.
      loop.schedule(0, this::runBatch);
    }
  }

  private void takeTasks(Node replacement) {
    Node node = top.getAndSet(replacement);
    backlogBytes.addAndGet(node.totalBytes);
    Task[] tasks = new Task[node.depth];
    for (; node.previous != null; node = node.previous) {
      tasks[node.depth - 1] = requireNonNull(node.task);
    }
    Collections.addAll(backlog, tasks);
    backlogSize = backlog.size();
  }

  private void runTasks(int maxCount) {
    long releasedBytes = 0;
    for (int count = 0; count < maxCount && !backlog.isEmpty(); count++) {
      Task task = backlog.remove();
      releasedBytes += task.byteCount;
      task.action.run();
    }
    backlogSize = backlog.size();
    backlogBytes.addAndGet(-releasedBytes);
  }
}
