package dev.tenure.core.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.placement.HealthReport.StallWindow;
import java.util.List;

/**
 * Measures how late one timer fires. The <em>stall</em> of a tick is its lateness less the CPU time
 * that the loop has used since the previous tick, so a loop that is merely busy has none.
 */
final class StallMeter {
  /** A tick with a shorter stall is not late. */
  private static final long MIN_STALL_NS = MILLISECONDS.toNanos(10);

  /** Limits the weight of one long pause in a mean. */
  private static final long MAX_STALL_NS = MILLISECONDS.toNanos(50);

  /** A tick this late, for any reason, shows that the loop has not been answering. */
  private static final long MIN_PAUSE_NS = MILLISECONDS.toNanos(50);

  private static final long BUSY_MEMORY_NS = SECONDS.toNanos(2);

  /** The stalls are sustained if {@code minLateCount} of the last {@code tickCount} are late. */
  private record Window(int tickCount, int minLateCount) {}

  /** The first finds a severe fault within a second, and the second a mild one within ten. */
  private static final List<Window> WINDOWS = List.of(new Window(12, 8), new Window(200, 30));

  static final int WINDOW_COUNT = WINDOWS.size();

  private final Scheduler scheduler;

  /** A ring of the latest stalls, with 0 for a tick that was not late. */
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

  /** Records that the timer has been set to fire after {@code intervalNs}. */
  void startInterval(long intervalNs) {
    startNs = scheduler.getNowNs();
    startCpuNs = scheduler.getCpuTimeNs();
    dueNs = startNs + intervalNs;
  }

  /** Records that the timer has fired. */
  void endInterval() {
    long nowNs = scheduler.getNowNs();
    long cpuNs = scheduler.getCpuTimeNs() - startCpuNs;
    long stallNs = nowNs - dueNs - cpuNs;
    stallsUs[nextIndex] =
        stallNs < MIN_STALL_NS ? 0 : (int) (Math.min(stallNs, MAX_STALL_NS) / 1000);
    nextIndex = (nextIndex + 1) % stallsUs.length;
    if (nowNs - dueNs >= MIN_PAUSE_NS || 4 * cpuNs > 3 * (nowNs - startNs)) {
      lastBusyNs = nowNs;
    }
    pausedNs = getPausedNs();
    dueNs = nowNs;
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
            .anyMatch(window -> countLateTicks(window) >= Math.ceilDiv(window.minLateCount(), 6));
    return isNotable ? WINDOWS.stream().map(this::summarizeWindow).toList() : List.of();
  }

  private StallWindow summarizeWindow(Window window) {
    int sumUs = 0;
    for (int age = 0; age < window.tickCount(); age++) {
      sumUs += getStallUs(age);
    }
    return new StallWindow(
        sumUs / window.tickCount(), countLateTicks(window) >= window.minLateCount());
  }

  private int countLateTicks(Window window) {
    int lateCount = 0;
    for (int age = 0; age < window.tickCount(); age++) {
      lateCount += getStallUs(age) > 0 ? 1 : 0;
    }
    return lateCount;
  }

  private int getStallUs(int age) {
    return stallsUs[Math.floorMod(nextIndex - 1 - age, stallsUs.length)];
  }
}
