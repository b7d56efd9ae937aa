package dev.tenure.load;

import static dev.tenure.load.OpenLoopDriver.SECOND_US;

import dev.tenure.load.Summary.Latency;
import dev.tenure.load.Summary.OperationFigures;
import dev.tenure.load.Summary.SecondFigures;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Computes the {@link Summary} of one recording. */
final class SummaryBuilder {
  /** The statistics of a set of requests. */
  private final class RequestGroup {
    final Histogram latenciesUs = new Histogram(3);
    final IntSummaryStatistics shardCounts = new IntSummaryStatistics();
    final long[] outcomeCounts = new long[OutcomeKind.values().length];

    void addRequest(int index) {
      latenciesUs.recordValue(recording.getLatencyUs(index));
      outcomeCounts[recording.getReportedKind(index).ordinal()]++;
      if (recording.getShardCount(index) > 0) {
        shardCounts.accept(recording.getShardCount(index));
      }
    }

    long getOutcomeCount(OutcomeKind kind) {
      return outcomeCounts[kind.ordinal()];
    }

    Map<String, Long> getOutcomeCounts() {
      Map<String, Long> counts = new LinkedHashMap<>();
      for (OutcomeKind kind : OutcomeKind.values()) {
        counts.put(kind.toString(), getOutcomeCount(kind));
      }
      return counts;
    }

    OperationFigures toOperationFigures() {
      return new OperationFigures(
          latenciesUs.getTotalCount(),
          toLatency(latenciesUs),
          shardCounts.getAverage(),
          Math.max(0, shardCounts.getMax()));
    }

    SecondFigures toSecondFigures(long second) {
      return new SecondFigures(second, getOutcomeCounts(), toLatency(latenciesUs));
    }
  }

  private final RunRecord recording;
  private final Workload workload;
  private final RequestGroup total = new RequestGroup();
  private final Map<String, RequestGroup> groupsByOperation = new TreeMap<>();
  private final NavigableMap<Long, RequestGroup> groupsBySecond = new TreeMap<>();
  private final Map<String, Long> reasonCounts = new TreeMap<>();
  private final Histogram sendDelaysUs = new Histogram(3);

  private long lastScheduledUs = 1;
  private long lastCompletedUs = 1;

  SummaryBuilder(RunRecord recording) {
    this.recording = recording;
    this.workload = recording.getWorkload();
  }

  Summary buildSummary() {
    for (int index = 0; index < workload.getRequestCount(); index++) {
      groupsBySecond
          .computeIfAbsent(
              Math.floorDiv(workload.getScheduledUs(index), SECOND_US), _ -> new RequestGroup())
          .addRequest(index);
      if (workload.getScheduledUs(index) >= 0) {
        addRequest(index);
      }
    }
    Map<String, OperationFigures> operations = new TreeMap<>();
    groupsByOperation.forEach((name, group) -> operations.put(name, group.toOperationFigures()));
    List<SecondFigures> seconds = toSecondFigures(groupsBySecond.tailMap(0L));
    Optional<SecondFigures> worstSecond =
        seconds.stream().max(Comparator.comparingDouble(second -> second.latency().p99Ms()));
    long requestCount = total.latenciesUs.getTotalCount();
    long answeredCount =
        total.getOutcomeCount(OutcomeKind.COMMITTED) + total.getOutcomeCount(OutcomeKind.REJECTED);
    return new Summary(
        requestCount,
        (double) requestCount * SECOND_US / lastScheduledUs,
        (double) answeredCount * SECOND_US / lastCompletedUs,
        total.getOutcomeCounts(),
        toLatency(total.latenciesUs),
        worstSecond.map(second -> second.latency().p99Ms()).orElse(0.0),
        worstSecond.map(SecondFigures::second).orElse(0L),
        toLatency(sendDelaysUs),
        reasonCounts,
        operations,
        seconds,
        toSecondFigures(groupsBySecond.headMap(0L)));
  }

  private static List<SecondFigures> toSecondFigures(Map<Long, RequestGroup> groups) {
    return groups.entrySet().stream()
        .map(entry -> entry.getValue().toSecondFigures(entry.getKey()))
        .toList();
  }

  private void addRequest(int index) {
    long scheduledUs = workload.getScheduledUs(index);
    total.addRequest(index);
    groupsByOperation
        .computeIfAbsent(workload.getOperationName(index), _ -> new RequestGroup())
        .addRequest(index);
    sendDelaysUs.recordValue(recording.getSentUs(index) - scheduledUs);
    lastScheduledUs = Math.max(lastScheduledUs, scheduledUs);
    lastCompletedUs = Math.max(lastCompletedUs, recording.getCompletedUs(index));
    if (recording.getResolvedKind(index) != OutcomeKind.COMMITTED) {
      reasonCounts.merge(
          recording.getReason(index).split(":", 2)[0].split(",", 2)[0], 1L, Long::sum);
    }
  }

  private static Latency toLatency(Histogram durationsUs) {
    return new Latency(
        durationsUs.getValueAtPercentile(50) / 1e3,
        durationsUs.getValueAtPercentile(99) / 1e3,
        durationsUs.getMaxValue() / 1e3);
  }
}
