package dev.tenure.benchmarks.harness;

import dev.tenure.load.Recording;
import dev.tenure.load.Summary;
import java.util.Map;

/** One run of a workload on a system other than Tenure. */
public record PeerRun(Recording recording, ServerUsage usage) {
  /** Prints the summary as progress, and returns it as a measurement. */
  public Measurement toMeasurement(String name, Map<String, Object> details) {
    Summary summary = Summary.of(recording);
    summary.printTo(Measurement.createProgressWriter());
    return new Measurement(name, summary, usage, details);
  }
}
