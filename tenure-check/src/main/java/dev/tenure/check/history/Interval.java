package dev.tenure.check.history;

import java.util.Locale;

/** A span of real time, in microseconds of one monotonic clock. */
public record Interval(long startUs, long endUs) {
  private static final long ORIGIN_NS = System.nanoTime();

  public static long getNowUs() {
    return (System.nanoTime() - ORIGIN_NS) / 1000;
  }

  public static Interval measureSince(long startUs) {
    return new Interval(startUs, getNowUs());
  }

  public long getDurationUs() {
    return endUs - startUs;
  }

  public boolean overlaps(Interval other) {
    return startUs <= other.endUs && other.startUs <= endUs;
  }

  public long computeOverlapUs(Interval other) {
    return Math.max(0, Math.min(endUs, other.endUs) - Math.max(startUs, other.startUs));
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%.3f..%.3f s", startUs / 1e6, endUs / 1e6);
  }
}
