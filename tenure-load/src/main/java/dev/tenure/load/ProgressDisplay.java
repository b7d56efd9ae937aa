package dev.tenure.load;

import java.io.PrintWriter;
import java.util.concurrent.atomic.AtomicLongArray;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Prints the completions of each second of a run. Any thread records, and one thread prints. */
final class ProgressDisplay {
  private static final int BAR_WIDTH = 20;

  private final PrintWriter output;
  private final int requestCount;
  private final Recorder latenciesUs = new Recorder(2);
  private final AtomicLongArray outcomeCounts = new AtomicLongArray(OutcomeKind.values().length);

  private long completedCount;

  ProgressDisplay(PrintWriter output, int requestCount) {
    this.output = output;
    this.requestCount = requestCount;
    output.printf(
        "%6s %-22s %10s %9s %8s %8s %8s %8s%n",
        "second", "", "committed", "rejected", "refused", "unknown", "p50 ms", "p99 ms");
  }

  void recordCompletion(OutcomeKind kind, long latencyUs) {
    outcomeCounts.incrementAndGet(kind.ordinal());
    latenciesUs.recordValue(latencyUs);
  }

  /** Prints what has completed since the previous line. */
  void printLine(long second) {
    Histogram interval = latenciesUs.getIntervalHistogram();
    completedCount += interval.getTotalCount();
    int filledWidth = (int) (BAR_WIDTH * completedCount / requestCount);
    output.printf(
        "%6d [%s] %,10d %,9d %,8d %,8d %8.1f %8.1f%n",
        second,
        "#".repeat(filledWidth) + " ".repeat(BAR_WIDTH - filledWidth),
        resetCount(OutcomeKind.COMMITTED),
        resetCount(OutcomeKind.REJECTED),
        resetCount(OutcomeKind.REFUSED),
        resetCount(OutcomeKind.UNKNOWN),
        interval.getValueAtPercentile(50) / 1e3,
        interval.getValueAtPercentile(99) / 1e3);
  }

  private long resetCount(OutcomeKind kind) {
    return outcomeCounts.getAndSet(kind.ordinal(), 0);
  }
}
