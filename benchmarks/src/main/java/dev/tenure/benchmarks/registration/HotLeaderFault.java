package dev.tenure.benchmarks.registration;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.benchmarks.fault.FaultInjector;
import dev.tenure.benchmarks.fault.FaultKind;
import dev.tenure.benchmarks.harness.NodeProcess;
import dev.tenure.benchmarks.harness.RunClock;
import dev.tenure.benchmarks.harness.TenureCluster;
import dev.tenure.load.RunRecord;
import dev.tenure.load.Workload;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** A fault on the node that leads the busiest department's quota. It lasts until the trace ends. */
public final class HotLeaderFault implements Disruption {
  private static final long SECOND_US = SECONDS.toMicros(1);
  private static final int RECOVERY_SECONDS = 3;

  /** Finding the leader takes two commands and a profile of one second. */
  private static final int SEARCH_SECONDS = 8;

  private final FaultKind kind;
  private final int startSecond;

  /** The actual onset, which is later than {@link #startSecond} if the search was slow. */
  private volatile long onsetUs;

  public HotLeaderFault(FaultKind kind, int startSecond) {
    this.kind = kind;
    this.startSecond = startSecond;
  }

  @Override
  public int startSecond() {
    return startSecond;
  }

  @Override
  public void validateNodeCount(int nodeCount) {
    if (nodeCount < 3) {
      throw new IllegalArgumentException("--fault needs at least 3 nodes, got " + nodeCount);
    }
  }

  @Override
  public void applyTo(TenureCluster cluster, RunClock clock)
      throws IOException, InterruptedException {
    clock.sleepUntil(SECONDS.toMicros(startSecond - SEARCH_SECONDS));
    List<NodeProcess> replicas = cluster.findHottestReplicas("Quota");
    clock.sleepUntil(SECONDS.toMicros(startSecond));
    try (Closeable _ = FaultInjector.startFault(kind, replicas.get(0), replicas.get(1))) {
      onsetUs = clock.getNowUs();
      System.err.printf(
          "Injected %s on %s, whose follower is %s.%n",
          kind, replicas.get(0).address(), replicas.get(1).address());
      if (!clock.isMeasured(onsetUs + SECONDS.toMicros(RECOVERY_SECONDS + 1))) {
        throw new IllegalArgumentException(
            "the trace must last %d s beyond the fault's onset at %.1f s"
                .formatted(RECOVERY_SECONDS + 1, onsetUs / 1e6));
      }
      clock.sleepUntil(clock.getEndUs());
    }
  }

  @Override
  public List<String> describeEffect(RunRecord run) {
    Workload workload = run.getWorkload();
    long recoveryUs = onsetUs + SECONDS.toMicros(RECOVERY_SECONDS);
    // Seconds are counted from recoveryUs. The last one includes the remaining fraction.
    long lastSecond =
        (workload.getScheduledUs(workload.getRequestCount() - 1) - recoveryUs) / SECOND_US - 1;
    long slowestEarlyUs = 0;
    Histogram lateUs = new Histogram(3);
    Map<Long, Histogram> lateUsBySecond = new HashMap<>();
    for (int index = 0; index < workload.getRequestCount(); index++) {
      long sinceRecoveryUs = workload.getScheduledUs(index) - recoveryUs;
      long latencyUs = run.getLatencyUs(index);
      if (sinceRecoveryUs >= 0) {
        lateUs.recordValue(latencyUs);
        lateUsBySecond
            .computeIfAbsent(
                Math.min(lastSecond, sinceRecoveryUs / SECOND_US), _ -> new Histogram(3))
            .recordValue(latencyUs);
      } else if (run.getCompletedUs(index) >= onsetUs) {
        slowestEarlyUs = Math.max(slowestEarlyUs, latencyUs);
      }
    }
    long worstUs =
        lateUsBySecond.values().stream()
            .mapToLong(second -> second.getValueAtPercentile(99))
            .max()
            .orElseThrow();
    return List.of(
        String.format(
            Locale.ROOT,
            "%s at %.1f s: slowest_in_first_%ds=%.0fms later_p99=%.1fms later_worst_second=%.1fms",
            kind,
            onsetUs / 1e6,
            RECOVERY_SECONDS,
            slowestEarlyUs / 1e3,
            lateUs.getValueAtPercentile(99) / 1e3,
            worstUs / 1e3));
  }

  @Override
  public String toString() {
    return kind + " at " + startSecond + " s";
  }
}
