package dev.tenure.core.event;

import dev.tenure.core.environment.Environment;
import java.util.function.LongSupplier;

/** Measures one event's long runs on workers. Event loop only, except for {@link #startRun}. */
final class WorkerTimer {
  static final long SAMPLE_INTERVAL_NS = 250_000_000;

  /** A run that is in a library call for this long after its time limit yields no footprint. */
  private static final long ABORT_TIMEOUT_NS = EventSpec.MAX_TIMEOUT_NS;

  /** A run that gets less than one in this many CPU cycles, or blocks, still reaches its limit. */
  private static final int MAX_CPU_SLOWDOWN = 16;

  /** A shorter run gets enough time from the doubling of an attempt's stuck timeout. */
  private static final long MIN_LONG_RUN_NS = 200_000_000;

  /** Leaves the events that wait for a repeated run's access time to meet their deadlines. */
  private static final long MAX_REPETITION_NS = 4_500_000_000L;

  private final Environment environment;
  private final boolean isLongFollowUp;
  private boolean hasTask;
  private volatile boolean isOnWorker;
  private long runTimeNs;
  private long totalTimeNs;

  // The worker writes these before isOnWorker.
  private long startNs;
  private LongSupplier cpuTimer = () -> 0;

  /** The duration of the last long run that yielded a plan, or 0. */
  private long plannedRunNs;

  private long plannedRunEndNs;

  WorkerTimer(Environment environment, boolean isLongFollowUp) {
    this.environment = environment;
    this.isLongFollowUp = isLongFollowUp;
  }

  void recordSubmission() {
    hasTask = true;
    runTimeNs = 0;
  }

  /** Called by the worker. */
  void startRun() {
    startNs = environment.scheduler().getNowNs();
    if (isLongFollowUp) {
      cpuTimer = environment.workers().startCpuTimer();
    }
    isOnWorker = true;
  }

  /** Records the end of the submitted run, and returns its duration in nanoseconds. */
  long finishRun(boolean hasPlan) {
    long nowNs = environment.scheduler().getNowNs();
    long durationNs = nowNs - startNs;
    if (hasPlan) {
      plannedRunEndNs = nowNs;
      plannedRunNs = durationNs < MIN_LONG_RUN_NS ? 0 : durationNs;
    }
    hasTask = false;
    isOnWorker = false;
    return durationNs;
  }

  /**
   * Charges one {@link #SAMPLE_INTERVAL_NS}, and returns whether the run must be aborted. Summing
   * scheduled intervals excludes a pause of this process, and a wait for a worker.
   */
  boolean addSample() {
    long sampleNs = isOnWorker ? SAMPLE_INTERVAL_NS : 0;
    runTimeNs += sampleNs;
    totalTimeNs += sampleNs;
    return isOnWorker && isLongFollowUp && getChargedTimeNs() >= EventSpec.MAX_TIMEOUT_NS;
  }

  /**
   * Returns whether the runs of a follow-up's short try have together taken half its timeout, so
   * that it needs a long try. A run of a long try must have reached the time limit and then failed
   * to abort, since its reads are validated otherwise.
   */
  boolean hasReachedTimeLimit() {
    return isLongFollowUp
        ? isOnWorker && getChargedTimeNs() >= EventSpec.MAX_TIMEOUT_NS + ABORT_TIMEOUT_NS
        : totalTimeNs >= EventSpec.MAX_TIMEOUT_NS / 2;
  }

  /**
   * Returns whether a worker repeats a long run that has time to finish, for less than twice its
   * last duration. It would starve if it gave up its access meanwhile.
   */
  boolean isRepetitionOnTime(long deadlineNs) {
    long availableNs = Math.min(deadlineNs - plannedRunEndNs, MAX_REPETITION_NS);
    long elapsedNs = environment.scheduler().getNowNs() - plannedRunEndNs;
    return hasTask
        && plannedRunNs > 0
        && plannedRunNs < availableNs
        && elapsedNs < Math.min(2 * plannedRunNs, availableNs);
  }

  boolean hasTask() {
    return hasTask;
  }

  boolean isWaitingForWorker() {
    return hasTask && !isOnWorker;
  }

  /** A long follow-up is not charged for the CPU time that other threads take from it. */
  private long getChargedTimeNs() {
    return Math.clamp(cpuTimer.getAsLong(), runTimeNs / MAX_CPU_SLOWDOWN, runTimeNs);
  }
}
