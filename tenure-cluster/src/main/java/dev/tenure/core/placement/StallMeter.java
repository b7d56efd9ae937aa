package dev.tenure.core.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.placement.HealthReport.CoreWait;
import dev.tenure.core.placement.HealthReport.StallWindow;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

  /** The ticks of about two seconds, which {@link #summarizeCoreWait} covers. */
  private static final int CORE_WAIT_TICK_COUNT = 40;

  /** A loop that uses less of a core than this serves too few events to suffer from short waits. */
  private static final double MIN_LOADED_CPU_SHARE = 0.05;

  private record Tick(int stallUs, long durationNs, long cpuNs) {}

  private final Scheduler scheduler;

  /** A ring of the latest ticks. */
  private final Tick[] ticks = new Tick[WINDOWS.getLast().tickCount()];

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
    Arrays.fill(ticks, new Tick(0, 0, 0));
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
  CoreWait summarizeCoreWait() {
    int[] stallsUs = streamTicks(CORE_WAIT_TICK_COUNT).mapToInt(Tick::stallUs).sorted().toArray();
    long cpuNs = streamTicks(CORE_WAIT_TICK_COUNT).mapToLong(Tick::cpuNs).sum();
    long durationNs = streamTicks(CORE_WAIT_TICK_COUNT).mapToLong(Tick::durationNs).sum();
    return new CoreWait(stallsUs[stallsUs.length / 2], cpuNs > MIN_LOADED_CPU_SHARE * durationNs);
  }

  private void recordTick(long stallNs) {
    long nowNs = scheduler.getNowNs();
    Tick tick =
        new Tick(
            (int) Math.min(stallNs / 1000, MAX_STALL_US),
            nowNs - startNs,
            scheduler.getCpuTimeNs() - startCpuNs);
    ticks[nextIndex] = tick;
    nextIndex = (nextIndex + 1) % ticks.length;
    if (nowNs - dueNs >= MIN_PAUSE_NS || 4 * tick.cpuNs() > 3 * tick.durationNs()) {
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
    return streamTicks(window.tickCount())
        .mapToInt(Tick::stallUs)
        .filter(stallUs -> stallUs >= MIN_STALL_US);
  }

  private Stream<Tick> streamTicks(int tickCount) {
    return IntStream.rangeClosed(1, tickCount)
        .mapToObj(age -> ticks[Math.floorMod(nextIndex - age, ticks.length)]);
  }
}
