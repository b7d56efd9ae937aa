package dev.tenure.transport;

import dev.tenure.core.environment.Scheduler;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The thread that runs all protocol state machines and socket I/O of a node or a client.
 *
 * <p>One iteration reads every ready socket, runs due timers and queued tasks, runs the
 * before-flush tasks, and then writes once to each peer that has urgent output. Input precedes
 * timers, so a process that resumes from a pause reads heartbeats before it evaluates timeouts.
 *
 * <p>An exception that leaves a task or a message handler is a broken invariant. The loop reports
 * it once and then runs no task, delivers no message and flushes no output.
 */
public final class EventLoop implements Scheduler, AutoCloseable {
  /** Queued tasks yield to socket I/O after this long. */
  private static final long TASK_QUANTUM_MS = 2;

  private final Consumer<Throwable> failureHandler;
  private final Queue<Runnable> beforeFlushTasks = new ArrayDeque<>();
  private final List<Runnable> flushers = new ArrayList<>();
  private final IterationPacer pacer;
  private final NettyLoop nettyLoop;
  private volatile boolean isStopped;

  /** Creates a loop on a daemon thread, without a batching delay. */
  public EventLoop(String threadName, Consumer<Throwable> failureHandler) {
    this(threadName, 0, () -> 0, failureHandler);
  }

  /**
   * Creates a loop on a daemon thread.
   *
   * @param batchingDelayNs the minimum duration of an iteration under load; 0 for none
   * @param startedRequestCount a monotonic count, whose rate is the load; called on the loop
   * @param failureHandler called on the loop with the first exception that leaves a task
   */
  public EventLoop(
      String threadName,
      long batchingDelayNs,
      LongSupplier startedRequestCount,
      Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    this.pacer = new IterationPacer(batchingDelayNs, startedRequestCount);
    this.nettyLoop = new NettyLoop(threadName);
  }

  @Override
  public long getNowNs() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMs() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    try {
      nettyLoop.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException _) {
      // The loop is closed, and a closed loop discards its tasks.
    }
  }

  @Override
  public Cancellable schedule(long delayNs, Runnable task) {
    Future<?> timer = nettyLoop.schedule(() -> runGuarded(task), delayNs, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public void runBeforeFlush(Runnable task) {
    beforeFlushTasks.add(task);
  }

  public boolean isCurrentThread() {
    return nettyLoop.inEventLoop();
  }

  /**
   * Runs {@code task} on the loop and waits for its result. An exception of the task is thrown to
   * the caller and does not stop the loop.
   *
   * @throws RejectedExecutionException if the loop is closed
   */
  public <T> T callAndWait(Supplier<T> task) {
    if (isCurrentThread()) {
      return task.get();
    }
    try {
      return CompletableFuture.supplyAsync(task, nettyLoop).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Closes every socket of this loop and ends its thread. Pending tasks are discarded. */
  @Override
  public void close() {
    isStopped = true;
    Future<?> termination = nettyLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    if (!isCurrentThread()) {
      termination.awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }

  SingleThreadIoEventLoop getNettyLoop() {
    return nettyLoop;
  }

  IterationPacer getPacer() {
    return pacer;
  }

  /** Registers {@code flusher} to run last in every iteration. */
  void addFlusher(Runnable flusher) {
    flushers.add(flusher);
  }

  boolean isStopped() {
    return isStopped;
  }

  void reportFailure(Throwable failure) {
    if (!isStopped) {
      isStopped = true;
      failureHandler.accept(failure);
    }
  }

  private void runGuarded(Runnable task) {
    if (isStopped) {
      return;
    }
    try {
      task.run();
    } catch (Throwable failure) {
      reportFailure(failure);
    }
  }

  private void finishIteration() {
    for (Runnable task = beforeFlushTasks.poll(); task != null; task = beforeFlushTasks.poll()) {
      runGuarded(task);
    }
    for (int index = 0; index < flushers.size(); index++) {
      runGuarded(flushers.get(index));
    }
  }

  private final class NettyLoop extends SingleThreadIoEventLoop {
    NettyLoop(String threadName) {
      super(
          null,
          new DefaultThreadFactory(threadName, true),
          Sockets.createIoHandlerFactory(),
          Integer.MAX_VALUE,
          RejectedExecutionHandlers.reject(),
          TASK_QUANTUM_MS);
    }

    @Override
    protected void afterRunningAllTasks() {
      finishIteration();
      pacer.awaitNextIteration();
    }
  }
}
