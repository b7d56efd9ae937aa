package dev.tenure.core.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.placement.HealthReport.StallWindow;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Samples the <em>stalls</em> of a loop: the time for which a timer is due while the loop is not
 * running. The cause may be a hypervisor, a CPU quota, other processes or a pause. A loop that is
 * merely busy has none.
 */
final class StallMeter {
  /** A tick this late, for any reason, shows that the loop has not been answering. */
  private static final long MIN_PAUSE_NS = MILLISECONDS.toNanos(50);

  private static final long BUSY_MEMORY_NS = SECONDS.toNanos(2);

  /** A tick with a shorter stall is not late. */
  private static final int MIN_STALL_US = 10_000;

  /** Limits the weight of one long pause in a mean. */
  private static final int MAX_STALL_US = 50_000;

  /** The stalls are sustained if {@code minLateCount} of the last {@code tickCount} are late. */
  private record Window(int tickCount, int minLateCount) {}

  /** The first finds a severe fault within a second, and the second a mild one within ten. */
  private static final List<Window> WINDOWS = List.of(new Window(12, 8), new Window(200, 30));

  static final int WINDOW_COUNT = WINDOWS.size();

  /** The ticks of about two seconds, which {@link #computeMedianStallUs} covers. */
  private static final int CORE_WAIT_TICK_COUNT = 40;

  private final Scheduler scheduler;

  /** A ring of the latest stalls. */
  private final int[] stallsUs = new int[WINDOWS.getLast().tickCount()];

  private int nextIndex;
  private long startNs;
  private long startCpuNs;
  private long dueNs;
  private long pausedNs;
  private long lastBusyNs;

  StallMeter(Scheduler scheduler) {
    this.scheduler = scheduler;
    lastBusyNs = scheduler.getNowNs();
    dueNs = lastBusyNs;
  }

  /** Runs {@code task} after {@code intervalNs}, and records the stall of that tick first. */
  void scheduleTick(long intervalNs, Runnable task) {
    startNs = scheduler.getNowNs();
    startCpuNs = scheduler.getCpuTimeNs();
    dueNs = startNs + intervalNs;
    scheduler.scheduleProbe(
        intervalNs,
        stallNs -> {
          recordTick(stallNs);
          task.run();
        });
  }

  /** Returns the total time in which the loop has not been answering, busy or not. */
  long getPausedNs() {
    long latenessNs = scheduler.getNowNs() - dueNs;
    return pausedNs + (latenessNs >= MIN_PAUSE_NS ? latenessNs : 0);
  }

  /** Returns whether the loop has recently started, paused or been saturated. */
  boolean wasRecentlyBusy() {
    return getPausedNs() > pausedNs || scheduler.getNowNs() - lastBusyNs < BUSY_MEMORY_NS;
  }

  /** Returns one summary for each window, or none if the stalls are too rare to compare with. */
  List<StallWindow> summarizeWindows() {
    boolean isNotable =
        WINDOWS.stream()
            .anyMatch(window ->
                streamLateStallsUs(window).count() >= Math.ceilDiv(window.minLateCount(), 6));
    return isNotable ? WINDOWS.stream().map(this::summarizeWindow).toList() : List.of();
  }

  /** A median is unaffected by collections and other pauses, which the windows cover. */
  int computeMedianStallUs() {
    return streamStallsUs(CORE_WAIT_TICK_COUNT).sorted().toArray()[CORE_WAIT_TICK_COUNT / 2];
  }

  private void recordTick(long stallNs) {
    long nowNs = scheduler.getNowNs();
    long cpuNs = scheduler.getCpuTimeNs() - startCpuNs;
    // A backlog lengthens a tick's stall with its lateness, and would do so on the next leader too.
    // So a late tick counts only by how much longer the loop stood still than it worked.
    long latenessNs = nowNs - dueNs;
    long workNs = latenessNs / 1000 < MIN_STALL_US ? 0 : Math.max(0, latenessNs - stallNs);
    stallsUs[nextIndex] = Math.clamp((stallNs - workNs) / 1000, 0, MAX_STALL_US);
    nextIndex = (nextIndex + 1) % stallsUs.length;
    if (latenessNs >= MIN_PAUSE_NS || 4 * cpuNs > 3 * (nowNs - startNs)) {
      lastBusyNs = nowNs;
    }
    pausedNs = getPausedNs();
    dueNs = nowNs;
  }

  private StallWindow summarizeWindow(Window window) {
    return new StallWindow(
        streamLateStallsUs(window).sum() / window.tickCount(),
        streamLateStallsUs(window).count() >= window.minLateCount());
  }

  private IntStream streamLateStallsUs(Window window) {
    return streamStallsUs(window.tickCount()).filter(stallUs -> stallUs >= MIN_STALL_US);
  }

  private IntStream streamStallsUs(int tickCount) {
    return IntStream.rangeClosed(1, tickCount)
        .map(age -> stallsUs[Math.floorMod(nextIndex - age, stallsUs.length)]);
  }
}
