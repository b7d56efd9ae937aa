package dev.tenure.core.placement;

/**
 * Raises the reported load of a loop that refuses events for overload. A loop that waits for its
 * core or its network is saturated at a third of a core, which its CPU time does not show.
 */
final class RefusalPressure {
  /** Each sample with a refusal denies the loop further shards for this many samples. */
  private static final int SAMPLES_PER_REFUSAL = 10;

  /**
   * From this pressure on, the loop sheds. By then its peers have reported too, if the cause is a
   * shard that they all wait for.
   */
  private static final int MIN_SATURATED_PRESSURE = 2 * SAMPLES_PER_REFUSAL;

  private static final int MAX_PRESSURE = 6 * SAMPLES_PER_REFUSAL;

  /** Refusals come in bursts, and a handover needs consecutive samples. */
  private static final int SATURATED_SAMPLE_COUNT = 3;

  private long refusalCount;
  private int remainingSaturatedSamples;
  private int pressure;

  /** Records one sample's total {@code newRefusalCount}, and returns the least busy percent. */
  int recordSample(long newRefusalCount) {
    boolean hasRefused = newRefusalCount > refusalCount;
    refusalCount = newRefusalCount;
    pressure = Math.clamp(pressure + (hasRefused ? SAMPLES_PER_REFUSAL : -1), 0, MAX_PRESSURE);
    if (hasRefused && pressure >= MIN_SATURATED_PRESSURE) {
      remainingSaturatedSamples = SATURATED_SAMPLE_COUNT;
    }
    if (remainingSaturatedSamples > 0) {
      remainingSaturatedSamples--;
      return 100;
    }
    return pressure > 0 ? LoadRules.MIN_BUSY_PERCENT : 0;
  }
}
