package dev.tenure.benchmarks.registration;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.Ref;
import dev.tenure.benchmarks.harness.RunClock;
import dev.tenure.benchmarks.harness.TenureCluster;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.examples.registration.University;
import dev.tenure.load.RunRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sends a report over all students at a fixed interval, without awaiting the previous one. */
public final class PeriodicReports implements Disruption {
  private static final Ref<University> UNIVERSITY = Ref.of(University.class, "gullwing");

  private final int intervalSeconds;
  private volatile List<String> lines = List.of();

  public PeriodicReports(int intervalSeconds) {
    if (intervalSeconds < 1) {
      throw new IllegalArgumentException(
          "--report-every must be at least 1, got " + intervalSeconds);
    }
    this.intervalSeconds = intervalSeconds;
  }

  @Override
  public int startSecond() {
    return 0;
  }

  @Override
  public void validateNodeCount(int nodeCount) {}

  @Override
  public void applyTo(TenureCluster cluster, RunClock clock)
      throws IOException, InterruptedException {
    try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
      List<CompletableFuture<String>> reports = new ArrayList<>();
      for (long dueUs = 0; clock.isMeasured(dueUs); dueUs += SECONDS.toMicros(intervalSeconds)) {
        clock.sleepUntil(dueUs);
        reports.add(submitReport(client, clock, dueUs));
      }
      lines = reports.stream().map(CompletableFuture::join).toList();
    }
  }

  @Override
  public List<String> describeEffect(RunRecord run) {
    return lines;
  }

  @Override
  public String toString() {
    return "a report every " + intervalSeconds + " s";
  }

  private static CompletableFuture<String> submitReport(
      TenureClient client, RunClock clock, long dueUs) {
    return client
        .submit(UNIVERSITY, University::countStudentsBySectionCount)
        .thenApply(outcome ->
            String.format(
                Locale.ROOT,
                "report at %.0f s, after %.1f s: %s",
                dueUs / 1e6,
                (clock.getNowUs() - dueUs) / 1e6,
                outcome instanceof Outcome.Committed<Map<Integer, Integer>> committed
                    ? committed.result().values().stream().mapToInt(Integer::intValue).sum()
                        + " students"
                    : outcome));
  }
}
