package dev.tenure.transport;

import dev.tenure.core.environment.FailureDetector;
import dev.tenure.core.environment.Scheduler;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
  private final Queue<Runnable> afterFlushTasks = new ArrayDeque<>();
  private final Queue<Runnable> inputTasks = new ConcurrentLinkedQueue<>();
  private final List<Runnable> flushers = new ArrayList<>();
  private final IterationPacer pacer = new IterationPacer();
  private final ProgressMonitor progress = new ProgressMonitor();
  private final boolean isPaced;
  private final NettyLoop nettyLoop;
  private @Nullable StallProbe stallProbe;

  /** Whether the input tasks are the output of other loops. */
  private boolean isIoLoop;

  /** When the current slice of this iteration's input ends, once it has had any. */
  private long inputSliceEndNs;

  /** When this iteration's input, if it has had any, next runs {@link #longInputListener}. */
  private long longInputNs;

  private Runnable longInputListener = () -> {};

  /** When the input that is being handled was posted by another loop, or found in a socket. */
  private long inputArrivalNs;

  private boolean hasInput;
  private boolean isRunningInputTasks;
  private volatile @Nullable EventLoop ioLoop;
  private volatile boolean isStopped;

  /**
   * Creates a loop on a daemon thread.
   *
   * @param failureHandler called on the loop with the first exception that leaves a task
   */
  public EventLoop(String threadName, Consumer<Throwable> failureHandler) {
    this(threadName, /* isPaced= */ false, failureHandler);
  }

  private EventLoop(String threadName, boolean isPaced, Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    this.isPaced = isPaced;
    this.nettyLoop = new NettyLoop(threadName);
  }

  /** Creates the loop of a node, which batches its writes; see {@link IterationPacer}. */
  public static EventLoop createPaced(String threadName, Consumer<Throwable> failureHandler) {
    return new EventLoop(threadName, /* isPaced= */ true, failureHandler);
  }

  @Override
  public long getNowNs() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockUs() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
  }

  @Override
  public long getCpuTimeNs() {
    return CpuClock.THREADS.getCurrentThreadCpuTime();
  }

  @Override
  public void execute(Runnable task) {
    try {
      nettyLoop.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException unused) {
      // The loop is closed, and a closed loop discards its tasks.
    }
    pacer.wakeLoop();
  }

  /** Runs {@code task} when the loop next reads its sockets. Thread-safe. */
  void executeAsInput(Runnable task) {
    if (!isStopped) {
      long postedNs = System.nanoTime();
      inputTasks.add(() -> {
        inputArrivalNs = postedNs;
        task.run();
      });
      nettyLoop.interruptPoll();
    }
  }

  @Override
  public Cancellable schedule(long delayNs, Runnable task) {
    Future<?> timer = nettyLoop.schedule(() -> runGuarded(task), delayNs, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public void scheduleProbe(long delayNs, LongConsumer task) {
    StallProbe probe = new StallProbe(getNowNs() + delayNs, this::getCpuTimeNs);
    stallProbe = probe;
    // A loop that sleeps samples its wait for a core far more often than the probe does.
    schedule(
        delayNs,
        () -> task.accept(Math.max(probe.computeStallNs(getNowNs()), pacer.getMeanCoreWaitNs())));
  }

  @Override
  public void runBeforeFlush(Runnable task) {
    beforeFlushTasks.add(task);
  }

  @Override
  public void runAfterFlush(Runnable task) {
    afterFlushTasks.add(task);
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
    EventLoop closedLoop = ioLoop;
    if (closedLoop != null) {
      closedLoop.close();
    }
  }

  /**
   * Creates the I/O loop of this loop's process. It is closed with this loop, and its failure stops
   * both.
   */
  EventLoop createIoLoop(String threadName) {
    EventLoop created = new EventLoop(threadName, this::reportFailure);
    created.isIoLoop = true;
    ioLoop = created;
    return created;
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

  /** Returns whether the loop has failed or is closed. */
  public boolean isStopped() {
    return isStopped;
  }

  /** Returns whether the loop has stopped, or does not get past one task. Thread-safe. */
  boolean isStuck() {
    return isStopped || progress.isStuck(System.nanoTime());
  }

  /** Sets the task that runs periodically while one iteration's input keeps sockets unread. */
  void setLongInputListener(Runnable listener) {
    longInputListener = listener;
  }

  /** Precedes each batch of input, and ends the current slice if it has lasted long enough. */
  void beginInput() {
    progress.recordTaskStart();
    long nowNs = System.nanoTime();
    if (!hasInput) {
      longInputNs = nowNs + KeepaliveExchange.MIN_INTERVAL_NS;
    } else if (nowNs - longInputNs >= 0) {
      longInputNs = nowNs + FailureDetector.KEEPALIVE_INTERVAL_NS;
      runGuarded(longInputListener);
    }
    if (!hasInput) {
      inputArrivalNs = nowNs;
    } else if (nowNs - inputSliceEndNs < 0) {
      return;
    }
    if (hasInput) {
      if (isIoLoop) {
        runInputTasks();
      }
      flushOutput();
    }
    hasInput = true;
    inputSliceEndNs = nowNs + MAX_INPUT_SLICE_NS;
  }

  /** See {@link dev.tenure.core.environment.Network#getInputDelayNs}. */
  long getInputDelayNs() {
    return hasInput ? System.nanoTime() - inputArrivalNs : 0;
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
    progress.recordTaskStart();
    try {
      task.run();
    } catch (Throwable failure) {
      reportFailure(failure);
    }
  }

  private void runInputTasks() {
    if (isRunningInputTasks) {
      return;
    }
    isRunningInputTasks = true;
    // Input that arrives meanwhile belongs to the next iteration.
    for (int remaining = inputTasks.size(); remaining > 0; remaining--) {
      beginInput();
      runGuarded(inputTasks.remove());
    }
    isRunningInputTasks = false;
  }

  private void finishIteration() {
    flushOutput();
    for (Runnable task = afterFlushTasks.poll(); task != null; task = afterFlushTasks.poll()) {
      runGuarded(task);
      flushOutput();
    }
    progress.recordIdle();
  }

  private void flushOutput() {
    for (Runnable task = beforeFlushTasks.poll(); task != null; task = beforeFlushTasks.poll()) {
      runGuarded(task);
    }
    for (int index = 0; index < flushers.size(); index++) {
      runGuarded(flushers.get(index));
    }
  }

  /** Looking the bean up is slow, and a client, which never needs it, should not load it. */
  private static final class CpuClock {
    static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  }

  private final class NettyLoop extends SingleThreadIoEventLoop implements IterationPacer.Loop {
    NettyLoop(String threadName) {
      super(
          null,
          new DefaultThreadFactory(threadName, true),
          Sockets.createIoHandlerFactory(),
          Integer.MAX_VALUE,
          RejectedExecutionHandlers.reject(),
          TASK_QUANTUM_MS);
    }

    void interruptPoll() {
      wakeup(false);
    }

    @Override
    public boolean hasQueuedTasks() {
      return super.hasTasks();
    }

    @Override
    public void runQueuedTasks() {
      long endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TASK_QUANTUM_MS);
      for (Runnable task = pollTask(); task != null; task = pollTask()) {
        safeExecute(task);
        if (System.nanoTime() - endNs >= 0) {
          break;
        }
      }
      finishIteration();
    }

    @Override
    protected boolean hasTasks() {
      return super.hasTasks() || !inputTasks.isEmpty();
    }

    @Override
    protected int runIo() {
      hasInput = false;
      int eventCount = super.runIo();
      runInputTasks();
      hasInput = false;
      return eventCount;
    }

    @Override
    protected void afterRunningAllTasks() {
      finishIteration();
      if (stallProbe != null) {
        stallProbe.recordIterationEnd(System.nanoTime(), isPaced ? pacer.getRemainingNs() : 0);
      }
      if (isPaced) {
        pacer.awaitNextIteration(this);
      } else {
        pacer.awaitNextPoll();
      }
    }
  }
}
