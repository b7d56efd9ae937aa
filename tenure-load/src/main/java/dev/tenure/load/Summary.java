package dev.tenure.load;

import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * The figures of a run, without its warm-up. A request belongs to the second in which it was
 * scheduled, and its latency is that of {@link RunRecord#getLatencyUs}.
 *
 * @param offeredPerSecond requests divided by the time to the last scheduled one
 * @param answeredPerSecond committed and rejected requests divided by the time to the last
 *     completion
 * @param sendDelay how late the driver sent the last attempt of each request; this is part of their
 *     latency
 * @param reasons the number of requests that did not commit, by reason up to its first colon or
 *     comma
 * @param worstSecond the first second with the highest p99
 * @param warmUpSeconds the seconds before 0, which no other component includes
 */
public record Summary(
    long requestCount,
    double offeredPerSecond,
    double answeredPerSecond,
    Map<String, Long> outcomes,
    Latency latency,
    double worstSecondP99Ms,
    long worstSecond,
    Latency sendDelay,
    Map<String, Long> reasons,
    Map<String, OperationFigures> operations,
    List<SecondFigures> seconds,
    List<SecondFigures> warmUpSeconds) {
  /** Percentiles of a duration, to three significant digits. */
  public record Latency(double p50Ms, double p99Ms, double maxMs) {}

  /** The requests of one operation, and how many shards those that report it touched. */
  public record OperationFigures(
      long requestCount, Latency latency, double meanShardCount, int maxShardCount) {}

  /** The requests that were scheduled in one second, counted from 0. */
  public record SecondFigures(long second, Map<String, Long> outcomes, Latency latency) {}

  public static Summary of(RunRecord run) {
    return new SummaryBuilder(run).buildSummary();
  }

  /** Returns the number of requests of the warm-up, by outcome. */
  public Map<String, Long> countWarmUpOutcomes() {
    Map<String, Long> counts = new LinkedHashMap<>();
    for (OutcomeKind kind : OutcomeKind.values()) {
      counts.put(kind.toString(), 0L);
    }
    for (SecondFigures second : warmUpSeconds) {
      second.outcomes().forEach((outcome, count) -> counts.merge(outcome, count, Long::sum));
    }
    return counts;
  }

  /** Returns every figure as JSON, with the component names in snake case. */
  public String toJson() {
    return JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .build()
        .writerWithDefaultPrettyPrinter()
        .writeValueAsString(this);
  }

  public void printTo(PrintWriter output) {
    output.printf(
        "requests    %,d (%,.0f/s offered, %,.0f/s answered)%n",
        requestCount, offeredPerSecond, answeredPerSecond);
    output.printf("outcomes    %s%n", formatCounts(outcomes));
    if (!warmUpSeconds.isEmpty()) {
      output.printf("warm-up     %s%n", formatCounts(countWarmUpOutcomes()));
    }
    if (!reasons.isEmpty()) {
      output.printf("reasons     %s%n", formatCounts(reasons));
    }
    output.printf(
        "latency     p50 %.2f ms, p99 %.2f ms, p99 in the worst second %.2f ms, max %.2f ms%n",
        latency.p50Ms(), latency.p99Ms(), worstSecondP99Ms, latency.maxMs());
    output.printf(
        "send delay  p50 %.2f ms, p99 %.2f ms (included in latency)%n",
        sendDelay.p50Ms(), sendDelay.p99Ms());
    output.printf(
        "%-18s %10s %8s %8s %12s %11s%n",
        "operation", "requests", "p50 ms", "p99 ms", "mean shards", "max shards");
    operations.forEach((name, figures) ->
        output.printf(
            "%-18s %,10d %8.2f %8.2f %12.2f %11d%n",
            name,
            figures.requestCount(),
            figures.latency().p50Ms(),
            figures.latency().p99Ms(),
            figures.meanShardCount(),
            figures.maxShardCount()));
  }

  private static String formatCounts(Map<String, Long> counts) {
    return counts.entrySet().stream()
        .map(entry -> "%,d %s".formatted(entry.getValue(), entry.getKey()))
        .collect(Collectors.joining(", "));
  }
}
