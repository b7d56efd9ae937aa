package dev.tenure.benchmarks.harness;

import dev.tenure.load.Recording;
import dev.tenure.load.Summary;
import java.io.PrintWriter;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The figures of one timed run.
 *
 * @param summary the JSON form of a {@link dev.tenure.load.Summary}
 * @param details what the system reports about itself, such as its counters
 */
public record Measurement(String name, JsonNode summary, Map<String, Object> details) {
  public static Measurement of(String name, Recording recording, Map<String, Object> details) {
    Summary summary = Summary.of(recording);
    summary.printTo(createProgressWriter());
    return new Measurement(name, JsonMapper.shared().readTree(summary.toJson()), details);
  }

  /** Returns a writer to standard error. Standard output has one line per run and nothing else. */
  public static PrintWriter createProgressWriter() {
    return new PrintWriter(System.err, true, System.err.charset());
  }

  public double getOfferedRate() {
    return getFigure("/offered_per_second");
  }

  double getFigure(String jsonPointer) {
    return summary.requiredAt(jsonPointer).asDouble();
  }
}
