package dev.tenure.core.placement;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the <em>hot</em> shards among those that this node leads: the ones whose load a newly
 * started JVM cannot serve without a backlog. See journal/rolling-restart.md.
 */
final class HotShardDetector {
  private static final int MIN_HOT_EVENTS_PER_SECOND = 2000;

  private record Sample(long timeNs, long eventCount, boolean isHot) {}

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
        boolean isHot =
            previous != null
                && (eventCount - previous.eventCount()) * 1e9 / (nowNs - previous.timeNs())
                    >= MIN_HOT_EVENTS_PER_SECOND;
        samples.put(shard, new Sample(nowNs, eventCount, isHot));
      }
    }
  }

  boolean isHot(int shard) {
    Sample sample = samples.get(shard);
    return sample != null && sample.isHot();
  }
}
