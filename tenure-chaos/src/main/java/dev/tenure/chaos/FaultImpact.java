package dev.tenure.chaos;

import dev.tenure.load.OutcomeKind;
import dev.tenure.server.cli.TextTable;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** The figures of the requests that were in flight during one fault or the recovery from it. */
final class FaultImpact {
  /** A request that takes longer counts as disrupted. */
  private static final long SLOW_REQUEST_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_LISTED_NODES = 3;

  private final FaultRecord fault;
  private final long endNs;
  private final Histogram unaffectedLatenciesNs = new Histogram(3);
  private long requestCount;
  private long refusedCount;
  private long unknownCount;
  private long lastUnknownNs;
  private long maxLatencyNs;
  private long disruptionNs;

  /**
   * Covers the time from the fault's start until the cluster has been healthy for {@code interval}.
   */
  FaultImpact(FaultRecord fault, Duration interval) {
    this.fault = fault;
    endNs = fault.healthyNs() + interval.toNanos();
  }

  static String formatTable(List<FaultImpact> impacts) {
    TextTable table =
        new TextTable(
            "fault",
            "nodes",
            "requests",
            "refused",
            "unknown",
            "last unknown s",
            "slowest ms",
            "unaffected p99 ms",
            "recovery s",
            "repair s",
            "other elections");
    impacts.forEach(impact -> impact.addRow(table));
    return table.toString();
  }

  void recordSample(RequestSample sample) {
    if (sample.completedNs() - fault.startNs() < 0 || sample.scheduledNs() - endNs >= 0) {
      return;
    }
    requestCount++;
    boolean isRefused = sample.outcome() == OutcomeKind.REFUSED;
    boolean isUnknown = sample.outcome() == OutcomeKind.UNKNOWN;
    refusedCount += isRefused ? 1 : 0;
    if (isUnknown) {
      unknownCount++;
      lastUnknownNs = Math.max(lastUnknownNs, sample.scheduledNs() - fault.startNs());
    }
    maxLatencyNs = Math.max(maxLatencyNs, sample.getLatencyNs());
    if (isRefused || isUnknown || sample.getLatencyNs() > SLOW_REQUEST_NS) {
      disruptionNs = Math.max(disruptionNs, sample.completedNs() - fault.startNs());
    }
    if (!fault.nodeIds().isEmpty()
        && Collections.disjoint(fault.affectedShards(), sample.shards())) {
      unaffectedLatenciesNs.recordValue(sample.getLatencyNs());
    }
  }

  private void addRow(TextTable table) {
    table.addRow(
        fault.spec(),
        fault.nodeIds().size() > MAX_LISTED_NODES
            ? fault.nodeIds().size() + " nodes"
            : fault.nodeIds(),
        requestCount,
        refusedCount,
        unknownCount,
        unknownCount == 0 ? "-" : formatNumber(lastUnknownNs / 1e9),
        formatNumber(maxLatencyNs / 1e6),
        unaffectedLatenciesNs.getTotalCount() == 0
            ? "-"
            : formatNumber(unaffectedLatenciesNs.getValueAtPercentile(99) / 1e6),
        formatNumber(disruptionNs / 1e9),
        formatNumber((fault.healthyNs() - fault.removedNs()) / 1e9),
        fault.otherElectionCount());
  }

  private static String formatNumber(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }
}
