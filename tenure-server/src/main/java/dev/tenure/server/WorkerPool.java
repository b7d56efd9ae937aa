package dev.tenure.server;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Workers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The {@link Workers} of a real node. Threads start on demand and end when idle.
 *
 * <p>A task that has run for {@link #SLOW_TASK_NS} stops counting against the parallelism: the pool
 * grows by one thread for as long as it runs, so stuck application code cannot starve other events.
 * Urgent tasks have their own threads. The queue is bounded by its callers, since admission limits
 * the events in flight.
 */
final class WorkerPool implements Workers, AutoCloseable {
  private static final long SLOW_TASK_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long CPU_TEST_NS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final int MAX_SLOW_TASKS = 256;
  private static final long IDLE_TIMEOUT_SECONDS = 30;

  /** More threads that compute would starve the event loops, and delay every safepoint. */
  static final int MAX_RUNNABLE_SLOW_TASKS = 8;

  /** The JVM's usual 1 MiB for an event's recursion, and as much again for the run's headroom. */
  private static final long STACK_BYTES = 2 << 20;

  private record QueuedTask(boolean isFirstRun, long submittedNs, Runnable task)
      implements Runnable, Comparable<QueuedTask> {
    @Override
    public void run() {
      task.run();
    }

    @Override
    public int compareTo(QueuedTask other) {
      return isFirstRun == other.isFirstRun
          ? Long.signum(submittedNs - other.submittedNs)
          : Boolean.compare(isFirstRun, other.isFirstRun);
    }
  }

  private final Scheduler scheduler;
  private final int parallelism;
  private final ThreadPoolExecutor executor;
  private final ThreadPoolExecutor urgentExecutor;
  private final Map<Thread, Long> taskStartTimesNs;
  private int pendingTaskCount;
  private boolean isResizeScheduled;

  WorkerPool(Scheduler scheduler, int parallelism) {
    this.scheduler = scheduler;
    this.parallelism = parallelism;
    executor = createExecutor("tenure-worker-", new PriorityBlockingQueue<>());
    urgentExecutor = createExecutor("tenure-urgent-worker-", new LinkedBlockingQueue<>());
    taskStartTimesNs = new ConcurrentHashMap<>();
  }

  /** Creates the pool of another loop, which shares the threads of {@code sibling}. */
  WorkerPool(Scheduler scheduler, WorkerPool sibling) {
    this.scheduler = scheduler;
    parallelism = sibling.parallelism;
    executor = sibling.executor;
    urgentExecutor = sibling.urgentExecutor;
    taskStartTimesNs = sibling.taskStartTimesNs;
  }

  /** {@inheritDoc} Call it on the loop, where an exception of {@code task} is rethrown. */
  @Override
  public <T> void submit(Supplier<T> task, Consumer<T> callback) {
    enqueueTask(/* isFirstRun= */ true, () -> runTask(task, callback));
  }

  @Override
  public <T> void resubmit(Supplier<T> task, Consumer<T> callback) {
    enqueueTask(/* isFirstRun= */ false, () -> runTask(task, callback));
  }

  @Override
  public <T> void submitUrgent(Supplier<T> task, Consumer<T> callback) {
    pendingTaskCount++;
    urgentExecutor.execute(() -> runTask(task, callback));
  }

  @Override
  public LongSupplier startCpuTimer() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    if (!threads.isThreadCpuTimeSupported() || !threads.isThreadCpuTimeEnabled()) {
      return Workers.super.startCpuTimer();
    }
    long threadId = Thread.currentThread().threadId();
    long startNs = threads.getThreadCpuTime(threadId);
    return () -> threads.getThreadCpuTime(threadId) - startNs;
  }

  @Override
  public void measureCpuShare(Consumer<Double> callback) {
    submitUrgent(
        () -> {
          LongSupplier cpuTimer = startCpuTimer();
          long startNs = System.nanoTime();
          while (System.nanoTime() - startNs < CPU_TEST_NS) {
            Thread.onSpinWait();
          }
          return Math.min(1, (double) cpuTimer.getAsLong() / (System.nanoTime() - startNs));
        },
        callback);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    urgentExecutor.shutdownNow();
  }

  private void enqueueTask(boolean isFirstRun, Runnable task) {
    pendingTaskCount++;
    executor.execute(new QueuedTask(isFirstRun, System.nanoTime(), task));
    scheduleResize();
  }

  private ThreadPoolExecutor createExecutor(String namePrefix, BlockingQueue<Runnable> queue) {
    ThreadPoolExecutor created =
        new ThreadPoolExecutor(
            parallelism,
            parallelism + MAX_SLOW_TASKS,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            queue,
            Thread.ofPlatform().name(namePrefix, 0).daemon().stackSize(STACK_BYTES).factory());
    created.allowCoreThreadTimeOut(true);
    return created;
  }

  private <T> void runTask(Supplier<T> task, Consumer<T> callback) {
    taskStartTimesNs.put(Thread.currentThread(), System.nanoTime());
    try {
      T result = task.get();
      scheduler.execute(() -> {
        pendingTaskCount--;
        callback.accept(result);
      });
    } catch (Throwable failure) {
      scheduler.execute(() -> {
        throw new IllegalStateException("a worker task threw " + failure, failure);
      });
    } finally {
      taskStartTimesNs.remove(Thread.currentThread());
    }
  }

  private void scheduleResize() {
    if (!isResizeScheduled && pendingTaskCount > 0) {
      isResizeScheduled = true;
      scheduler.schedule(SLOW_TASK_NS / 2, this::resizePool);
    }
  }

  private void resizePool() {
    long nowNs = System.nanoTime();
    List<Thread> slowThreads =
        taskStartTimesNs.entrySet().stream()
            .filter(entry -> nowNs - entry.getValue() >= SLOW_TASK_NS)
            .map(Map.Entry::getKey)
            .toList();
    long runnableCount =
        slowThreads.stream().filter(thread -> thread.getState() == Thread.State.RUNNABLE).count();
    long slowTaskCount = slowThreads.size() - Math.max(0, runnableCount - MAX_RUNNABLE_SLOW_TASKS);
    executor.setCorePoolSize(parallelism + (int) Math.min(slowTaskCount, MAX_SLOW_TASKS));
    isResizeScheduled = false;
    scheduleResize();
  }
}
