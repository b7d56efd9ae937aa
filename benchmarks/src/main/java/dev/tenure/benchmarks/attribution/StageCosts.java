package dev.tenure.benchmarks.attribution;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import jdk.jfr.consumer.RecordedFrame;
import jdk.jfr.consumer.RecordedStackTrace;
import org.jspecify.annotations.Nullable;

/**
 * Totals of one resource by stage. The stage of a stack is the package of its innermost Tenure
 * frame, without the packages of data types that all stages use.
 */
final class StageCosts {
  private static final Set<String> SHARED_PACKAGES =
      Set.of("codec", "environment", "unit", "run", "request");

  /** Stages with a smaller share of the total are not listed. */
  private static final double MIN_LISTED_SHARE = 0.02;

  private final Map<String, Long> totals = new TreeMap<>();

  void addCost(String stage, long amount) {
    totals.merge(stage, amount, Long::sum);
  }

  void addSample(@Nullable RecordedStackTrace stack, long amount) {
    addCost(stack == null ? "no stack" : findStage(stack.getFrames()), amount);
  }

  /** Returns the total and the largest stages, each divided by {@code requestCount}. */
  String formatPerRequest(long requestCount) {
    long total = totals.values().stream().mapToLong(Long::longValue).sum();
    double divisor = (double) Math.max(1, requestCount);
    return totals.entrySet().stream()
        .filter(entry -> entry.getValue() >= MIN_LISTED_SHARE * total)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(entry ->
            String.format(Locale.ROOT, "%s %.0f", entry.getKey(), entry.getValue() / divisor))
        .collect(
            Collectors.joining(", ", String.format(Locale.ROOT, "%.0f = ", total / divisor), ""));
  }

  private static String findStage(List<RecordedFrame> frames) {
    for (RecordedFrame frame : frames) {
      String className = frame.getMethod().getType().getName();
      if (className.startsWith("dev.tenure.")) {
        String[] parts = className.split("\\.", -1);
        String stage = parts[2].equals("examples") ? "application" : parts[parts.length - 2];
        if (parts.length > 3
            && !className.contains("$$Lambda")
            && !SHARED_PACKAGES.contains(stage)) {
          return stage;
        }
      }
    }
    return frames.stream()
            .anyMatch(frame -> frame.getMethod().getType().getName().startsWith("io.netty."))
        ? "netty"
        : "other";
  }
}
