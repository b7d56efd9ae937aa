package dev.tenure.benchmarks.harness;

import dev.tenure.load.OutcomeKind;
import dev.tenure.load.Summary;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** A measurement with the verdict on its correctness. */
public record Result(Measurement measurement, Verdict verdict) {
  private static final double MAX_SUSTAINED_P99_MS = 50;

  /**
   * Returns whether every request, in the warm-up too, was answered correctly, with p99 within 50
   * ms.
   */
  public boolean isSustained() {
    Summary summary = measurement.summary();
    return verdict.passed()
        && summary.latency().p99Ms() <= MAX_SUSTAINED_P99_MS
        && List.of(summary.outcomes(), summary.countWarmUpOutcomes()).stream()
            .allMatch(outcomes ->
                getCount(outcomes, OutcomeKind.REFUSED) + getCount(outcomes, OutcomeKind.UNKNOWN)
                    == 0);
  }

  String formatSeconds() {
    Summary summary = measurement.summary();
    return "p99 by second, in ms: "
        + (summary.warmUpSeconds().isEmpty()
            ? ""
            : "(warm-up " + formatP99s(summary.warmUpSeconds()) + ") ")
        + formatP99s(summary.seconds());
  }

  String formatFigures() {
    Summary summary = measurement.summary();
    ServerUsage usage = measurement.usage();
    Map<String, Long> warmUp = summary.countWarmUpOutcomes();
    long requestCount =
        summary.requestCount() + warmUp.values().stream().mapToLong(Long::longValue).sum();
    return String.format(
        Locale.ROOT,
        "offered=%.0f/s answered=%.0f/s p50=%.1fms p99=%.1fms worst=%.1fms@%ds max=%.0fms refused=%d+%d unknown=%d+%d sync=%s cpu=%dus snapshots=%d %s check=%s",
        summary.offeredPerSecond(),
        summary.answeredPerSecond(),
        summary.latency().p50Ms(),
        summary.latency().p99Ms(),
        summary.worstSecondP99Ms(),
        summary.worstSecond(),
        summary.latency().maxMs(),
        getCount(summary.outcomes(), OutcomeKind.REFUSED),
        getCount(warmUp, OutcomeKind.REFUSED),
        getCount(summary.outcomes(), OutcomeKind.UNKNOWN),
        getCount(warmUp, OutcomeKind.UNKNOWN),
        usage.meanSyncMs() == null
            ? "n/a"
            : String.format(Locale.ROOT, "%.2fms", usage.meanSyncMs()),
        usage.cpuMs() * 1000 / Math.max(1, requestCount),
        usage.snapshotCount(),
        isSustained() ? "sustained" : "not-sustained",
        verdict.passed() ? "passed" : "FAILED (" + verdict.report() + ")");
  }

  private static long getCount(Map<String, Long> outcomes, OutcomeKind kind) {
    return outcomes.getOrDefault(kind.toString(), 0L);
  }

  private static String formatP99s(List<Summary.SecondFigures> seconds) {
    return seconds.stream()
        .map(second -> second.latency().p99Ms())
        .map(p99Ms -> String.format(Locale.ROOT, p99Ms < 10 ? "%.1f" : "%.0f", p99Ms))
        .collect(Collectors.joining(" "));
  }
}
