package dev.tenure.core.environment;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/** One event loop for every node of a scripted cluster, on virtual time. */
public class VirtualClock implements Scheduler {
  private record Task(long dueNs, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNs).thenComparingLong(Task::order));
  private long nowNs;
  private long taskCount;

  public VirtualClock(long startNs) {
    nowNs = startNs;
  }

  public boolean hasScheduledTasks() {
    return !tasks.isEmpty();
  }

  /** Advances the clock without running a task, as a pause of the process does. */
  public void pauseFor(long millis) {
    nowNs += TimeUnit.MILLISECONDS.toNanos(millis);
  }

  public void runFor(long millis) {
    long endNs = nowNs + TimeUnit.MILLISECONDS.toNanos(millis);
    while (!tasks.isEmpty() && tasks.peek().dueNs() <= endNs) {
      Task task = tasks.poll();
      nowNs += Math.max(0, task.dueNs() - nowNs);
      task.action().run();
    }
    nowNs = endNs;
  }

  @Override
  public long getNowNs() {
    return nowNs;
  }

  @Override
  public long getWallClockUs() {
    return TimeUnit.NANOSECONDS.toMicros(nowNs);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Cancellable schedule(long delayNs, Runnable action) {
    Task task = new Task(nowNs + delayNs, taskCount++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public void runBeforeFlush(Runnable task) {
    execute(task);
  }
}
