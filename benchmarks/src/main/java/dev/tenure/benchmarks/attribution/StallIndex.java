package dev.tenure.benchmarks.attribution;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Finds the stall that overlaps an interval most. */
final class StallIndex {
  private final List<Stall> stalls;

  /** The latest end among the stalls up to each index. */
  private final long[] maxEndsUs;

  StallIndex(List<Stall> unsorted) {
    stalls = unsorted.stream().sorted(Comparator.comparingLong(Stall::startUs)).toList();
    maxEndsUs = stalls.stream().mapToLong(Stall::endUs).toArray();
    Arrays.parallelPrefix(maxEndsUs, Math::max);
  }

  /** Returns the stall with the longest overlap, if that is at least {@code minOverlapUs}. */
  Optional<Stall> findStall(long startUs, long endUs, long minOverlapUs) {
    Stall longest = null;
    long requiredUs = minOverlapUs;
    for (int index = countStartsUpTo(endUs - minOverlapUs) - 1;
        index >= 0 && maxEndsUs[index] >= startUs + requiredUs;
        index--) {
      long overlapUs = stalls.get(index).computeOverlapUs(startUs, endUs);
      if (overlapUs >= requiredUs) {
        longest = stalls.get(index);
        requiredUs = overlapUs + 1;
      }
    }
    return Optional.ofNullable(longest);
  }

  private int countStartsUpTo(long timeUs) {
    int low = 0;
    int high = stalls.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (stalls.get(middle).startUs() <= timeUs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
