package dev.tenure.benchmarks.harness;

import dev.tenure.load.Summary;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;

/**
 * The figures of one timed run.
 *
 * @param details what the system reports about itself, such as its counters
 * @param report lines that are printed before the figures, such as the attribution
 */
public record Measurement(
    String name,
    Summary summary,
    ServerUsage usage,
    Map<String, Object> details,
    List<String> report) {
  public Measurement(String name, Summary summary, ServerUsage usage, Map<String, Object> details) {
    this(name, summary, usage, details, List.of());
  }

  /** Returns a writer to standard error. Standard output has the results and nothing else. */
  public static PrintWriter createProgressWriter() {
    return new PrintWriter(System.err, true, System.err.charset());
  }
}
