package dev.tenure.benchmarks.registration;

import dev.tenure.load.RunRecord;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The throughput of a run that keeps a fixed number of requests in flight. */
final class Saturation {
  private Saturation() {}

  /**
   * Describes the interval in which the second half of the requests was sent. The first half warms
   * the nodes up. A refused or unknown request does not count toward the rate.
   */
  static String describeRun(RunRecord run) {
    int requestCount = run.getWorkload().getRequestCount();
    long startUs = run.getSentUs(requestCount / 2);
    long endUs = run.getSentUs(requestCount - 1);
    Histogram answersUs = new Histogram(3);
    for (int index = 0; index < requestCount; index++) {
      long completedUs = run.getCompletedUs(index);
      if (completedUs >= startUs && completedUs < endUs && run.getReportedKind(index).isAnswer()) {
        answersUs.recordValue(completedUs - run.getSentUs(index));
      }
    }
    return String.format(
        Locale.ROOT,
        "saturation: answered=%.0f/s over %.1f s; from the actual send: p50=%.1fms p99=%.1fms",
        answersUs.getTotalCount() * 1e6 / Math.max(1, endUs - startUs),
        (endUs - startUs) / 1e6,
        answersUs.getValueAtPercentile(50) / 1e3,
        answersUs.getValueAtPercentile(99) / 1e3);
  }
}
