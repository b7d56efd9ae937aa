package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Stops a node that was started on the data directory of another cluster than its seeds'. It never
 * stops a node that has heard from its own cluster, and a minority of the seeds stops none.
 */
final class SeedCheck {
  /** The rounds of queries in which the node's own cluster can answer first. */
  private static final int MIN_ROUND_COUNT = 3;

  private final List<Address> seeds;
  private final SortedMap<Address, String> foreignIdsBySeed = new TreeMap<>();
  private int roundCount;
  private boolean isPassed;

  SeedCheck(List<Address> seeds) {
    this.seeds = seeds;
  }

  boolean isPassed() {
    return isPassed;
  }

  /** Records a message of another node, whose cluster has the id {@code clusterId}. */
  void recordMessage(ClusterMap map, Address sender, long clusterId) {
    if (clusterId == map.clusterId()) {
      isPassed = true;
    } else if (clusterId != ClusterMap.NO_CLUSTER && seeds.contains(sender)) {
      foreignIdsBySeed.put(sender, ClusterMap.formatClusterId(clusterId));
    }
  }

  /** Counts a round of queries, and throws if most seeds belong to another cluster. */
  void startRound(ClusterMap map) {
    if (++roundCount > MIN_ROUND_COUNT && 2 * foreignIdsBySeed.size() > seeds.size()) {
      throw new IllegalStateException(
          "the data directory belongs to cluster %s, but the seeds %s belong to cluster %s; correct --data or --seeds"
              .formatted(
                  ClusterMap.formatClusterId(map.clusterId()),
                  foreignIdsBySeed.keySet(),
                  String.join(" and ", new TreeSet<>(foreignIdsBySeed.values()))));
    }
  }
}
