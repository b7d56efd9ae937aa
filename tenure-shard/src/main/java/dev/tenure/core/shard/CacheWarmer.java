package dev.tenure.core.shard;

import dev.tenure.core.cache.Census;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.commit.Envelope;
import dev.tenure.core.commit.ShardMessage.FetchPage;
import dev.tenure.core.commit.ShardMessage.FetchedPage;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Urgency;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Fills an idle node's cache with the summaries of the least numerous classes, so that the first
 * events need no fetch. Event loop only.
 *
 * <p>One timer runs the node's {@link CensusPublisher}s and then fetches one page at a time from
 * each shard with a new census. That includes its own shards, which it may hand over under load.
 * Any request, message or write suspends both. With nothing left to do there is no timer. A lost
 * message only leaves contexts uncached.
 */
final class CacheWarmer {
  private static final long IDLE_INTERVAL_NS = 250_000_000;
  private static final long STEP_INTERVAL_NS = 1_000_000;
  private static final long PAGE_TIMEOUT_NS = 3_000_000_000L;

  /** Shards become idle at about the same time, and a class seems small until all have reported. */
  private static final long CENSUS_DELAY_NS = 2 * IDLE_INTERVAL_NS;

  /** The next page of {@code shard}, or the one that is awaited. */
  private record Page(int shard, FetchPage request) {}

  private final ShardHost host;
  private final Scheduler scheduler;
  private final UnitCache cache;

  /** The memory for the keys that the censuses of this loop's leaders retain. */
  private final long maxInventoryBytes;

  private final Counters.Counter contextCounter;
  private final Map<Integer, Census> censuses = new HashMap<>();

  /** By shard, the classes that have not been requested since its latest census. */
  private final NavigableMap<Integer, Set<Integer>> unfetchedClasses = new TreeMap<>();

  private @Nullable List<Integer> selectedClasses;
  private @Nullable Page page;
  private boolean isPageAwaited;
  private Scheduler.@Nullable Cancellable timer;
  private long lastActivityCount;
  private long lastCensusNs;
  private long lastFetchId;

  CacheWarmer(ShardHost host) {
    this.host = host;
    this.scheduler = host.environment.scheduler();
    this.cache = host.nodeState.getCache();
    this.maxInventoryBytes =
        host.options.computeCacheBytes(host.environment.process().getLoopCount()) / 2;
    this.lastCensusNs = scheduler.getNowNs() - CENSUS_DELAY_NS;
    this.contextCounter = host.environment.counters().getCounter("cache.warmed_contexts");
  }

  /** Looks for work once the node has been idle for a while. */
  void requestCheck() {
    if (timer == null) {
      scheduleStep(IDLE_INTERVAL_NS);
    }
  }

  void handleCensus(Address sender, int shard, Census census) {
    Census previous = censuses.get(shard);
    if (previous != null && !census.isNewerThan(previous)) {
      return;
    }
    if (previous == null || previous.term() != census.term()) {
      reportCensusesTo(sender);
    }
    censuses.put(shard, census);
    Set<Integer> classIds = new HashSet<>();
    census.classCounts().forEach(count -> classIds.add(count.classId()));
    unfetchedClasses.put(shard, classIds);
    selectedClasses = null;
    lastCensusNs = scheduler.getNowNs();
    requestCheck();
  }

  /** Has the censuses of this node's shards reported to {@code node}, which has started to lead. */
  void reportCensusesTo(Address node) {
    host.getLeaders().forEach(leader -> leader.censusPublisher.forgetNode(node));
    requestCheck();
  }

  void handlePage(int shard, FetchedPage answer) {
    if (page == null || page.shard() != shard || page.request().fetchId() != answer.fetchId()) {
      return;
    }
    cache.putSummaries(shard, answer.summaries());
    contextCounter.add(answer.summaries().size());
    page =
        answer.nextStart() == 0
            ? null
            : new Page(
                shard, new FetchPage(++lastFetchId, page.request().classIds(), answer.nextStart()));
    isPageAwaited = false;
    Objects.requireNonNull(timer).cancel();
    scheduleStep(STEP_INTERVAL_NS);
  }

  private void scheduleStep(long delayNs) {
    timer = scheduler.schedule(delayNs, this::runStep);
  }

  private void runStep() {
    timer = null;
    if (isPageAwaited) {
      isPageAwaited = false;
      page = null;
    }
    long activityCount = countActivity();
    if (activityCount != lastActivityCount) {
      lastActivityCount = activityCount;
      scheduleStep(IDLE_INTERVAL_NS);
    } else {
      runIdleStep(host.getLeaders());
    }
  }

  private void runIdleStep(List<ShardLeader> leaders) {
    if (leaders.isEmpty()) {
      page = null;
    } else if (leaders.stream()
        .anyMatch(leader -> leader.censusPublisher.runStep(maxInventoryBytes / leaders.size()))) {
      scheduleStep(STEP_INTERVAL_NS);
    } else if (scheduler.getNowNs() - lastCensusNs < CENSUS_DELAY_NS) {
      scheduleStep(IDLE_INTERVAL_NS);
    } else {
      requestPage(leaders.getFirst().getLeaderTerm().getShard());
    }
  }

  /** Returns a number that changes with each request, message and write of this node's leaders. */
  private long countActivity() {
    long count = 0;
    for (int shard = 0; shard < host.links.getShardCount(); shard++) {
      ShardLeader leader = host.getLeader(shard);
      if (leader != null) {
        count +=
            host.getMessageCount(shard) + leader.getLeaderTerm().getLog().getContextWriteCount();
      }
    }
    return count;
  }

  private void requestPage(int ownShard) {
    if (!cache.hasRoomForWarming()) {
      page = null;
      return;
    }
    if (page == null) {
      page = takeFirstPage(ownShard);
    }
    if (page != null) {
      host.links.sendToLeader(
          new Envelope(ownShard, page.shard(), page.request()), Urgency.IMMEDIATE);
      isPageAwaited = true;
      scheduleStep(PAGE_TIMEOUT_NS);
    }
  }

  /** Starts after {@code ownShard}, so that the nodes do not all ask one shard at once. */
  private @Nullable Page takeFirstPage(int ownShard) {
    if (selectedClasses == null) {
      selectedClasses = Census.selectClasses(censuses.values(), cache.getMaxWarmContextCount());
    }
    for (Map<Integer, Set<Integer>> shards :
        List.of(unfetchedClasses.tailMap(ownShard), unfetchedClasses.headMap(ownShard))) {
      for (Map.Entry<Integer, Set<Integer>> shard : shards.entrySet()) {
        List<Integer> classIds =
            selectedClasses.stream().filter(shard.getValue()::contains).toList();
        if (!classIds.isEmpty()) {
          classIds.forEach(shard.getValue()::remove);
          return new Page(shard.getKey(), new FetchPage(++lastFetchId, classIds, 0));
        }
      }
    }
    return null;
  }
}
