package dev.tenure.benchmarks.attribution;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.tenure.benchmarks.harness.RunClock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * Polls the scheduler's statistics of the threads that requests pass through. The kernel adds a
 * wait when it ends, so a stall's length is exact, and its end is known to within one sampling
 * period.
 */
final class SchedulerSampler {
  private static final Pattern CRITICAL_THREAD =
      Pattern.compile("tenure-(loop|log|client).*|load-sender.*");
  private static final long PERIOD_US = 2_000;
  private static final long MIN_STALL_US = 1_000;
  private static final double MIN_BUSY_SHARE = 0.9;

  /** The stalls of one thread. */
  private final class ThreadMonitor {
    private final String process;
    private final ThreadStatistics thread;
    private int lastBusyIndex = -1;

    ThreadMonitor(String process, ThreadStatistics thread) {
      this.process = process;
      this.thread = thread;
    }

    void sampleThread(long nowUs, long elapsedUs) {
      long runUs = -thread.getRunUs();
      long waitUs = -thread.getWaitUs();
      thread.refreshTimes();
      runUs += thread.getRunUs();
      waitUs += thread.getWaitUs();
      if (waitUs >= MIN_STALL_US) {
        long endUs = nowUs - Math.max(0, elapsedUs - waitUs) / 2;
        stalls.add(new Stall(Cause.CORE_WAIT, process, endUs - waitUs, endUs));
      }
      if (runUs >= MIN_BUSY_SHARE * elapsedUs) {
        addBusyInterval(nowUs - runUs, nowUs);
      }
    }

    /** A running thread's time advances at the kernel's ticks, so adjacent intervals are merged. */
    private void addBusyInterval(long startUs, long endUs) {
      if (lastBusyIndex >= 0 && startUs - stalls.get(lastBusyIndex).endUs() < MIN_STALL_US) {
        long firstStartUs = stalls.get(lastBusyIndex).startUs();
        stalls.set(lastBusyIndex, new Stall(Cause.BUSY_LOOP, process, firstStartUs, endUs));
      } else {
        lastBusyIndex = stalls.size();
        stalls.add(new Stall(Cause.BUSY_LOOP, process, startUs, endUs));
      }
    }
  }

  private final List<Stall> stalls = new ArrayList<>();
  private final List<ThreadMonitor> monitors = new ArrayList<>();

  private SchedulerSampler() {}

  /** Blocks until the last request is due, and returns the stalls of the named processes. */
  static List<Stall> sampleStalls(Map<String, Long> pidsByName, RunClock clock) throws IOException {
    SchedulerSampler sampler = new SchedulerSampler();
    try (ThreadStatistics self = new ThreadStatistics(Path.of("/proc/thread-self"))) {
      for (Map.Entry<String, Long> process : pidsByName.entrySet()) {
        for (ThreadStatistics thread :
            ThreadStatistics.openThreads(process.getValue(), CRITICAL_THREAD.asMatchPredicate())) {
          sampler.monitors.add(sampler.new ThreadMonitor(process.getKey(), thread));
        }
      }
      sampler.sampleUntilEnd(self, clock);
    } finally {
      for (ThreadMonitor monitor : sampler.monitors) {
        monitor.thread.close();
      }
    }
    return sampler.stalls;
  }

  private void sampleUntilEnd(ThreadStatistics self, RunClock clock) {
    monitors.forEach(monitor -> monitor.thread.refreshTimes());
    for (long previousUs = clock.getNowUs(); previousUs < clock.getEndUs(); ) {
      self.refreshTimes();
      long initialWaitUs = self.getWaitUs();
      long dueUs = Math.max(previousUs + PERIOD_US, clock.getNowUs());
      LockSupport.parkNanos(MICROSECONDS.toNanos(dueUs - clock.getNowUs()));
      long nowUs = clock.getNowUs();
      self.refreshTimes();
      long pauseUs = nowUs - dueUs - (self.getWaitUs() - initialWaitUs);
      if (pauseUs >= MIN_STALL_US) {
        stalls.add(new Stall(Cause.MACHINE_PAUSE, "machine", dueUs, dueUs + pauseUs));
      }
      for (ThreadMonitor monitor : monitors) {
        monitor.sampleThread(nowUs, Math.max(PERIOD_US, nowUs - previousUs));
      }
      previousUs = nowUs;
    }
  }
}
