package dev.tenure.core.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.TimeUnit;

/**
 * Estimates the sustained event rate of one shard as the median over its last few windows. A burst
 * or a dip that is shorter than half of them does not change the estimate, however large it is.
 */
final class RateEstimator {
  private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(5);
  private static final int MIN_WINDOW_COUNT = 4;
  private static final int MAX_WINDOW_COUNT = 7;

  private final Deque<Double> windowRates = new ArrayDeque<>();
  private long windowTerm;
  private long windowStartCount;
  private long windowStartNs;

  /**
   * Records the {@code eventCount} of the leader of {@code term}. Each leader has its own count.
   */
  void recordCount(long term, long eventCount, long nowNs) {
    long elapsedNs = nowNs - windowStartNs;
    if (term == windowTerm) {
      if (elapsedNs < WINDOW_NS) {
        return;
      }
      windowRates.addLast(Math.max(0, eventCount - windowStartCount) * 1e9 / elapsedNs);
      if (windowRates.size() > MAX_WINDOW_COUNT) {
        windowRates.removeFirst();
      }
    }
    windowTerm = term;
    windowStartCount = eventCount;
    windowStartNs = nowNs;
  }

  /** Returns events per second, or nothing without enough windows. */
  OptionalDouble getRate() {
    if (windowRates.size() < MIN_WINDOW_COUNT) {
      return OptionalDouble.empty();
    }
    List<Double> rates = new ArrayList<>(windowRates);
    Collections.sort(rates);
    return OptionalDouble.of(rates.get((rates.size() - 1) / 2));
  }
}
