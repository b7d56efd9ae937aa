package dev.tenure.core.shard;

import dev.tenure.core.cache.Census;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.Envelope;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ShardMessage.FetchPage;
import dev.tenure.core.commit.ShardMessage.FetchedPage;
import dev.tenure.core.commit.ShardMessage.WarmingPlan;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Urgency;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Fills an idle node's cache with the summaries of the least numerous classes, so that the first
 * events need no fetch. Event loop only.
 *
 * <p>One timer runs the node's {@link CensusPublisher}s and then fetches one page at a time from
 * each shard that the {@link CensusRegistry}'s plan offers anew. That includes its own shards,
 * which it may hand over under load. Any request, message or write suspends both. With nothing left
 * to do there is no timer. A lost message only leaves contexts uncached.
 */
final class CacheWarmer {
  private static final long IDLE_INTERVAL_NS = 250_000_000;
  private static final long STEP_INTERVAL_NS = 1_000_000;
  private static final long PAGE_TIMEOUT_NS = 3_000_000_000L;

  /** The next page of {@code shard}, or the one that is awaited. */
  private record Page(int shard, FetchPage request) {}

  private final ShardHost host;
  private final Scheduler scheduler;
  private final UnitCache cache;

  /** The memory for the keys that the censuses of this loop's leaders retain. */
  private final long maxInventoryBytes;

  private final Counters.Counter contextCounter;

  /** The offers of the latest plan, by shard. */
  private SortedMap<Integer, Census> offers = new TreeMap<>();

  /** By shard, the offered classes that have not been requested since its latest census. */
  private final NavigableMap<Integer, SortedSet<Integer>> unfetchedClasses = new TreeMap<>();

  /** The shards whose last page was not answered. */
  private final Set<Integer> silentShards = new HashSet<>();

  private long registryTerm;
  private @Nullable Page page;
  private boolean isPageAwaited;
  private Scheduler.@Nullable Cancellable timer;
  private long lastActivityCount;

  private long lastFetchId;

  CacheWarmer(ShardHost host) {
    this.host = host;
    this.scheduler = host.environment.scheduler();
    this.cache = host.nodeState.getCache();
    this.maxInventoryBytes =
        host.options.computeCacheBytes(host.environment.process().getLoopCount()) / 2;

    this.contextCounter = host.environment.counters().getCounter("cache.warmed_contexts");
  }

  /** Looks for work once the node has been idle for a while. */
  void requestCheck() {
    if (timer == null) {
      scheduleStep(IDLE_INTERVAL_NS);
    }
  }

  void handlePlan(WarmingPlan plan) {
    if (plan.term() != registryTerm) {
      registryTerm = plan.term();
      repeatReports();
    }
    unfetchedClasses.keySet().retainAll(plan.offers().keySet());
    plan.offers()
        .forEach((shard, offer) -> {
          Census previous = offers.get(shard);
          SortedSet<Integer> classIds = listClasses(offer);
          if (previous != null && !offer.isNewerThan(previous)) {
            SortedSet<Integer> fetchedIds = listClasses(previous);
            fetchedIds.removeAll(unfetchedClasses.getOrDefault(shard, new TreeSet<>()));
            classIds.removeAll(fetchedIds);
          } else if (previous != null && previous.term() != offer.term()) {
            host.router.suspectLeader(shard);
          }
          unfetchedClasses.put(shard, classIds);
        });
    offers = plan.offers();
    requestCheck();
  }

  /** Repeats what the former leader of {@code shard} may have lost. */
  void onLeaderChanged(int shard) {
    if (shard == CensusRegistry.SHARD) {
      repeatReports();
    }
    boolean isPageLost = page != null && page.shard() == shard;
    if (isPageLost) {
      page = null;
      isPageAwaited = false;
      Objects.requireNonNull(timer).cancel();
      scheduleStep(STEP_INTERVAL_NS);
    }
    Census offer = offers.get(shard);
    if ((silentShards.remove(shard) || isPageLost) && offer != null) {
      unfetchedClasses.put(shard, listClasses(offer));
      requestCheck();
    }
  }

  void handlePage(int shard, FetchedPage answer) {
    if (page == null || page.shard() != shard || page.request().fetchId() != answer.fetchId()) {
      return;
    }
    List<Slice> summaries = new ByteReader(answer.summaries()).readList(Slice::readFrom);
    cache.putSummaries(shard, summaries);
    contextCounter.add(summaries.size());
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
      int shard = Objects.requireNonNull(page).shard();
      silentShards.add(shard);
      host.router.suspectLeader(shard);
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

    } else {
      requestPage(leaders.getFirst().getLeaderTerm().getShard());
    }
  }

  /** Returns a number that changes with each request, message and write of this node's leaders. */
  private long countActivity() {
    long count = 0;
    for (ShardLeader shardLeader : host.getLeaders()) {
      LeaderTerm leader = shardLeader.getLeaderTerm();
      count += host.getMessageCount(leader.getShard()) + leader.getLog().getContextWriteCount();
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
    for (Map<Integer, SortedSet<Integer>> shards :
        List.of(unfetchedClasses.tailMap(ownShard), unfetchedClasses.headMap(ownShard))) {
      for (Map.Entry<Integer, SortedSet<Integer>> shard : shards.entrySet()) {
        List<Integer> classIds = List.copyOf(shard.getValue());
        if (!classIds.isEmpty()) {
          shard.getValue().clear();
          return new Page(shard.getKey(), new FetchPage(++lastFetchId, classIds, 0));
        }
      }
    }
    return null;
  }

  private void repeatReports() {
    host.getLeaders().forEach(leader -> leader.censusPublisher.repeatReport());
    requestCheck();
  }

  private static SortedSet<Integer> listClasses(Census census) {
    SortedSet<Integer> classIds = new TreeSet<>();
    census.classCounts().forEach(count -> classIds.add(count.classId()));
    return classIds;
  }
}
