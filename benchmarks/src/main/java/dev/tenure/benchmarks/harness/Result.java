package dev.tenure.benchmarks.harness;

/** A measurement with the verdict on its correctness. */
public record Result(Measurement measurement, Verdict verdict) {
  private static final double MAX_SUSTAINED_P99_MS = 50;

  /** Returns whether every request was answered correctly, with p99 within 50 ms. */
  public boolean isSustained() {
    return verdict.passed()
        && measurement.getFigure("/latency/p99_ms") <= MAX_SUSTAINED_P99_MS
        && measurement.getFigure("/outcomes/refused") == 0
        && measurement.getFigure("/outcomes/unknown") == 0;
  }

  String formatFigures() {
    return "%,.0f/s offered, %,.0f/s answered, p50 %.1f ms, p99 %.1f ms, worst second %.1f ms, max %.0f ms, %,.0f refused, %,.0f unknown, check %s, %s"
        .formatted(
            measurement.getOfferedRate(),
            measurement.getFigure("/answered_per_second"),
            measurement.getFigure("/latency/p50_ms"),
            measurement.getFigure("/latency/p99_ms"),
            measurement.getFigure("/worst_second_p99_ms"),
            measurement.getFigure("/latency/max_ms"),
            measurement.getFigure("/outcomes/refused"),
            measurement.getFigure("/outcomes/unknown"),
            verdict.passed() ? "passed" : "FAILED (" + verdict.report() + ")",
            isSustained() ? "sustained" : "not sustained");
  }
}
