package dev.tenure.core.shard;

import dev.tenure.core.cache.Census;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ShardMessage.WarmingPlan;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Urgency;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Collects the censuses of all shards on the leader of one, selects the classes to cache, and tells
 * each node that leads a shard where they live. So a node opens no connection to a shard that has
 * none of them. Event loop only.
 */
final class CensusRegistry {
  static final int SHARD = 0;

  /** Shards become idle at about the same time, and a class seems small until all have reported. */
  private static final long PLAN_DELAY_NS = 500_000_000;

  private final LeaderTerm leader;
  private final long maxContextCount;
  private final Map<Integer, Census> censuses = new TreeMap<>();
  private final Set<Address> informedNodes = new HashSet<>();
  private SortedMap<Integer, Census> offers = new TreeMap<>();
  private long lastCensusNs;
  private boolean isPlanScheduled;

  CensusRegistry(LeaderTerm leader, long maxContextCount) {
    this.leader = leader;
    this.maxContextCount = maxContextCount;
  }

  void handleCensus(Address sender, int shard, Census census) {
    Census previous = censuses.get(shard);
    if (previous != null && !census.isNewerThan(previous)) {
      return;
    }
    censuses.put(shard, census);
    lastCensusNs = leader.getNowNs();
    if (previous == null || previous.term() != census.term()) {
      informedNodes.remove(sender);
    }
    schedulePlan(PLAN_DELAY_NS);
  }

  /** Has the plan sent to the new leader of {@code shard}, because it may have restarted. */
  void onLeaderChanged(int shard) {
    if (!censuses.isEmpty()) {
      informedNodes.remove(leader.getLinks().getLeader(shard));
      schedulePlan(PLAN_DELAY_NS);
    }
  }

  private void schedulePlan(long delayNs) {
    if (!isPlanScheduled) {
      isPlanScheduled = true;
      leader.scheduleTask(delayNs, this::sendPlan);
    }
  }

  private void sendPlan() {
    isPlanScheduled = false;
    long remainingNs = lastCensusNs + PLAN_DELAY_NS - leader.getNowNs();
    if (remainingNs > 0) {
      schedulePlan(remainingNs);
      return;
    }
    SortedMap<Integer, Census> newOffers = selectOffers();
    if (!newOffers.equals(offers)) {
      offers = newOffers;
      informedNodes.clear();
    }
    WarmingPlan plan = new WarmingPlan(leader.getTerm(), offers);
    for (int shard = 0; shard < leader.getLinks().getShardCount(); shard++) {
      if (informedNodes.add(leader.getLinks().getLeader(shard))) {
        leader.sendMessage(shard, plan, Urgency.BACKGROUND);
      }
    }
  }

  private SortedMap<Integer, Census> selectOffers() {
    List<Integer> classIds = Census.selectClasses(censuses.values(), maxContextCount);
    SortedMap<Integer, Census> selected = new TreeMap<>();
    censuses.forEach((shard, census) -> {
      List<Census.ClassCount> counts =
          census.classCounts().stream()
              .filter(count -> classIds.contains(count.classId()))
              .toList();
      if (!counts.isEmpty()) {
        selected.put(shard, new Census(census.term(), census.writeCount(), counts));
      }
    });
    return selected;
  }
}
