package dev.tenure.core.placement;

import dev.tenure.core.map.ClusterMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * Finds the <em>hot</em> shards among those that this node leads: the ones whose load a newly
 * started JVM cannot serve without a backlog. See journal/rolling-restart.md.
 */
final class HotShardDetector {
  private static final int MIN_HOT_EVENTS_PER_SECOND = 2000;

  /**
   * A shard dominates its loop with this many times the rate of the loop's other shards together.
   */
  private static final int MIN_DOMINANCE_RATIO = 3;

  private record Sample(
      long timeNs, long eventCount, double eventsPerSecond, double previousEventsPerSecond) {}

  private final LocalShards shards;
  private final Map<Integer, Sample> samples = new HashMap<>();

  HotShardDetector(LocalShards shards) {
    this.shards = shards;
  }

  /** Measures the rate of each of {@code hostedShards} since the previous call. */
  void sampleRates(Collection<Integer> hostedShards, long nowNs) {
    samples.keySet().retainAll(hostedShards);
    for (int shard : hostedShards) {
      if (shard != ClusterMap.METADATA_SHARD) {
        long eventCount = shards.getEventCount(shard);
        Sample previous = samples.get(shard);
        double eventsPerSecond =
            previous == null
                ? 0
                : (eventCount - previous.eventCount()) * 1e9 / (nowNs - previous.timeNs());
        samples.put(
            shard,
            new Sample(
                nowNs,
                eventCount,
                eventsPerSecond,
                previous == null ? 0 : previous.eventsPerSecond()));
      }
    }
  }

  boolean isHot(int shard) {
    Sample sample = samples.get(shard);
    return sample != null && sample.eventsPerSecond() >= MIN_HOT_EVENTS_PER_SECOND;
  }

  /**
   * Returns the rate of {@code shard} if it has been hot for two samples and dominates this loop.
   */
  OptionalDouble findDominantRate(int shard) {
    Sample sample = samples.get(shard);
    if (sample == null) {
      return OptionalDouble.empty();
    }
    double rate = Math.min(sample.eventsPerSecond(), sample.previousEventsPerSecond());
    double otherRate =
        samples.values().stream().mapToDouble(Sample::eventsPerSecond).sum()
            - sample.eventsPerSecond();
    return rate >= Math.max(MIN_HOT_EVENTS_PER_SECOND, MIN_DOMINANCE_RATIO * otherRate)
        ? OptionalDouble.of(rate)
        : OptionalDouble.empty();
  }

  boolean hasHotShard() {
    return samples.keySet().stream().anyMatch(this::isHot);
  }

  boolean hasEvents() {
    return samples.values().stream().anyMatch(sample -> sample.eventsPerSecond() > 0);
  }
}
