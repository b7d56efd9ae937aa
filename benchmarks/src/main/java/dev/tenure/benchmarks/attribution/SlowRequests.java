package dev.tenure.benchmarks.attribution;

import dev.tenure.load.RunRecord;
import dev.tenure.load.Summary;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Attributes each slow request to a stall that covers half of its latency above the median. A
 * history does not say which nodes a request used, so any process's stall qualifies. To show how
 * often one does by chance, the same rule is applied to the request's interval at a slightly later
 * time.
 */
final class SlowRequests {
  /** Longer than most stalls, short enough for the same conditions, and no multiple of a timer. */
  private static final long CONTROL_SHIFT_US = 137_000;

  private static final int LISTED_STALL_COUNT = 4;
  private static final String NO_CAUSE = "no single stall";

  private record SlowRequest(
      int index,
      long second,
      long latencyUs,
      Optional<Stall> stall,
      Optional<Stall> controlStall) {}

  private final Map<Cause, StallIndex> indexes = new EnumMap<>(Cause.class);
  private final List<SlowRequest> requests = new ArrayList<>();
  private final Summary summary;
  private final double thresholdMs;

  /** A request is slow above {@code maxThresholdMs}, or above the run's p99 if that is lower. */
  SlowRequests(RunRecord run, Summary summary, List<Stall> stalls, double maxThresholdMs) {
    this.summary = summary;
    this.thresholdMs = Math.min(maxThresholdMs, summary.latency().p99Ms());
    stalls.stream()
        .collect(Collectors.groupingBy(Stall::cause))
        .forEach((cause, group) -> indexes.put(cause, new StallIndex(group)));
    long medianUs = (long) (Math.min(thresholdMs, summary.latency().p50Ms()) * 1000);
    for (int index = 0; index < run.getWorkload().getRequestCount(); index++) {
      long startUs = run.getWorkload().getScheduledUs(index);
      long endUs = run.getCompletedUs(index);
      if (startUs >= 0 && endUs - startUs > thresholdMs * 1000) {
        long minOverlapUs = (endUs - startUs - medianUs) / 2;
        requests.add(
            new SlowRequest(
                index,
                startUs / 1_000_000,
                endUs - startUs,
                findStall(startUs, endUs, minOverlapUs),
                findStall(startUs + CONTROL_SHIFT_US, endUs + CONTROL_SHIFT_US, minOverlapUs)));
      }
    }
  }

  List<String> formatReport() {
    List<SlowRequest> worst =
        requests.stream().filter(request -> request.second() == summary.worstSecond()).toList();
    return List.of(
        String.format(
            Locale.ROOT,
            "%d requests over %.1f ms, %% by cause (by chance): %s",
            requests.size(),
            thresholdMs,
            formatShares(requests)),
        "%d in the worst second: %s".formatted(worst.size(), formatShares(worst)),
        "stalls of the worst second: " + formatLargestStalls(worst));
  }

  void writeCsv(Path file) throws IOException {
    try (BufferedWriter output = Files.newBufferedWriter(file)) {
      output.write("index,second,latency_us,cause,process,stall_start_us,stall_end_us\n");
      for (SlowRequest request : requests) {
        output.write(request.index() + "," + request.second() + "," + request.latencyUs() + ",");
        output.write(
            request
                .stall()
                .map(stall ->
                    stall.cause()
                        + ","
                        + stall.process()
                        + ","
                        + stall.startUs()
                        + ","
                        + stall.endUs())
                .orElse(",,,"));
        output.write('\n');
      }
    }
  }

  private Optional<Stall> findStall(long startUs, long endUs, long minOverlapUs) {
    return indexes.values().stream()
        .flatMap(index -> index.findStall(startUs, endUs, minOverlapUs).stream())
        .findFirst();
  }

  private static String formatShares(List<SlowRequest> group) {
    Map<String, Long> counts = countCauses(group.stream().map(SlowRequest::stall));
    Map<String, Long> controlCounts = countCauses(group.stream().map(SlowRequest::controlStall));
    return counts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(entry ->
            String.format(
                Locale.ROOT,
                "%s %.0f (%.0f)",
                entry.getKey(),
                100.0 * entry.getValue() / group.size(),
                100.0 * controlCounts.getOrDefault(entry.getKey(), 0L) / group.size()))
        .collect(Collectors.joining(", "));
  }

  private static Map<String, Long> countCauses(Stream<Optional<Stall>> stalls) {
    return stalls.collect(
        Collectors.groupingBy(
            stall -> stall.map(found -> found.cause().toString()).orElse(NO_CAUSE),
            Collectors.counting()));
  }

  private static String formatLargestStalls(List<SlowRequest> group) {
    return group.stream()
        .flatMap(request -> request.stall().stream())
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<Stall, Long>comparingByValue().reversed())
        .limit(LISTED_STALL_COUNT)
        .map(entry ->
            String.format(
                Locale.ROOT,
                "%s %.1f ms on %s at %.3f s (%d requests)",
                entry.getKey().cause(),
                entry.getKey().getDurationUs() / 1e3,
                entry.getKey().process(),
                entry.getKey().startUs() / 1e6,
                entry.getValue()))
        .collect(Collectors.joining(", "));
  }
}
