package dev.tenure.benchmarks.attribution;

/** An interval on the workload's clock in which {@code process} delayed requests. */
record Stall(Cause cause, String process, long startUs, long endUs) {
  long getDurationUs() {
    return endUs - startUs;
  }

  long computeOverlapUs(long otherStartUs, long otherEndUs) {
    return Math.min(endUs, otherEndUs) - Math.max(startUs, otherStartUs);
  }
}
