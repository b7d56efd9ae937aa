package dev.tenure.core.environment;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Durations in fixed buckets, so that the histograms of nodes can be added. Event loop only. */
public final class LatencyHistogram {
  private static final long[] UPPER_BOUNDS_US = {
    100,
    250,
    500,
    750,
    1_000,
    1_500,
    2_000,
    3_000,
    5_000,
    7_500,
    10_000,
    15_000,
    20_000,
    30_000,
    50_000,
    75_000,
    100_000,
    250_000,
    500_000,
    1_000_000,
    2_500_000,
    5_000_000,
    10_000_000
  };

  /**
   * The count of each bucket, not cumulated, and the sum of all durations. The last bucket has no
   * upper bound.
   */
  public record Snapshot(List<Long> bucketCounts, long sumUs) {
    public Snapshot addSnapshot(Snapshot other) {
      return new Snapshot(
          IntStream.range(0, bucketCounts.size())
              .mapToObj(index -> bucketCounts.get(index) + other.bucketCounts.get(index))
              .toList(),
          sumUs + other.sumUs);
    }
  }

  private final long[] bucketCounts = new long[UPPER_BOUNDS_US.length + 1];
  private long sumUs;

  /** Returns the inclusive upper bound of each bucket but the last. */
  public static List<Double> getUpperBoundsSeconds() {
    return Arrays.stream(UPPER_BOUNDS_US).mapToObj(boundUs -> boundUs / 1e6).toList();
  }

  public void recordDuration(long durationNs) {
    long durationUs = Math.ceilDiv(durationNs, 1_000);
    int index = Arrays.binarySearch(UPPER_BOUNDS_US, durationUs);
    bucketCounts[index < 0 ? -index - 1 : index]++;
    sumUs += durationUs;
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(Arrays.stream(bucketCounts).boxed().toList(), sumUs);
  }
}
